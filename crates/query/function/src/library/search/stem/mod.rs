//! Stems as PostgreSQL 15's Snowball gives them. The library has an earlier Snowball, which agrees but for the words that are taken here.

mod finnish;
mod french;

use rust_stemmers::{Algorithm, Stemmer};

/// The languages in which releases before 0.3.1 gave the library's stems.
pub const CORRECTED_LANGUAGES: [&str; 3] = ["finnish", "french", "russian"];

/// `word` is in lower case.
pub fn stem(algorithm: Algorithm, word: &str) -> String {
    let by_library = |word: &str| Stemmer::create(algorithm).stem(word).into_owned();
    match algorithm {
        Algorithm::Finnish if !word.chars().all(finnish::is_native) => finnish::stem(word),
        Algorithm::French if word.contains(['ë', 'ï']) => french::stem(word),
        Algorithm::Russian if word.contains('ё') => by_library(&word.replace('ё', "е")),
        _ => by_library(word),
    }
}

/// A word that is losing its endings. A *region* is all from some byte on, and a list has spaces between its endings.
struct Word(String);

impl Word {
    fn within(&self, region: usize) -> &str {
        self.0.get(region..).unwrap_or_default()
    }

    /// The longest that lies in the region.
    fn ending<'l>(&self, region: usize, list: &'l str) -> Option<&'l str> {
        let found = list.split_whitespace().filter(|it| self.within(region).ends_with(it));
        found.max_by_key(|it| it.len())
    }

    /// What the region has before the ending, if it has that.
    fn before(&self, region: usize, ending: &str) -> Option<&str> {
        self.within(region).strip_suffix(ending)
    }

    fn follows(&self, region: usize, ending: &str, test: impl Fn(char) -> bool) -> bool {
        self.before(region, ending).is_some_and(|it| it.ends_with(test))
    }

    fn follows_any(&self, region: usize, ending: &str, list: &str) -> bool {
        let before = self.before(region, ending);
        before.is_some_and(|rest| list.split_whitespace().any(|it| rest.ends_with(it)))
    }

    /// Says whether the region had that ending.
    fn replace(&mut self, region: usize, ending: &str, new: &str) -> bool {
        let has_it = self.before(region, ending).is_some();
        if has_it {
            self.0.replace_range(self.0.len() - ending.len().., new);
        }
        has_it
    }

    fn cut(&mut self, region: usize, ending: &str) -> bool {
        self.replace(region, ending, "")
    }

    /// The region after the first letter from `start` on that passes the test.
    fn past(&self, start: usize, test: impl Fn(char) -> bool) -> usize {
        let found = self.within(start).char_indices().find(|it| test(it.1));
        found.map_or(self.0.len(), |(at, letter)| start + at + letter.len_utf8())
    }

    /// Snowball's R1 and R2. Each begins after a letter that follows a vowel, and is none.
    fn regions(&self, is_vowel: fn(char) -> bool) -> (usize, usize) {
        let next = |start| self.past(self.past(start, is_vowel), |it| !is_vowel(it));
        (next(0), next(next(0)))
    }
}
