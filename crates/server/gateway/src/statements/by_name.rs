//! A session's statements or portals. Nearly every message is about the unnamed one, which needs no look-up.

use rookery_budget::prefetch::Lines;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

const PREFETCHED_NAMES_MAX: usize = 14;

pub struct ByName<T> {
    unnamed: Option<T>,
    named: FxHashMap<SmolStr, T>,
}

impl<T> Default for ByName<T> {
    fn default() -> ByName<T> {
        ByName { unnamed: None, named: FxHashMap::default() }
    }
}

impl<T> ByName<T> {
    pub fn len(&self) -> usize {
        self.named.len() + usize::from(self.unnamed.is_some())
    }

    /// Roughly where a small table lies. Its tags come after its entries, and take less room than one more.
    pub fn lines(&self) -> Option<Lines> {
        let entries = Some(self.named.capacity()).filter(|&it| it <= PREFETCHED_NAMES_MAX)?;
        let first = self.named.keys().map(std::ptr::from_ref).min()?;
        Some(Lines::at(first, (entries + 3) * size_of::<(SmolStr, T)>()))
    }

    pub fn get(&self, name: &str) -> Option<&T> {
        if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) }
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut T> {
        if name.is_empty() { self.unnamed.as_mut() } else { self.named.get_mut(name) }
    }

    pub fn insert(&mut self, name: String, value: T) {
        if name.is_empty() {
            self.unnamed = Some(value)
        } else {
            drop(self.named.insert(name.into(), value))
        }
    }

    pub fn remove(&mut self, name: &str) -> Option<T> {
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &T)> {
        let named = self.named.iter().map(|(name, it)| (name.as_str(), it));
        self.unnamed.iter().map(|it| ("", it)).chain(named)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.unnamed.iter().chain(self.named.values())
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.unnamed.iter_mut().chain(self.named.values_mut())
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&mut T) -> bool) {
        self.unnamed.take_if(|it| !keeps(it));
        self.named.retain(|_, it| keeps(it));
    }
}
