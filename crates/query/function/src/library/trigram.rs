//! `pg_trgm`, which compares texts by the runs of three letters in their words, and `unaccent`.

use rookery_budget::{Lazy, checkpoint};
use rookery_value::{Result, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::invalid_parameter;
use crate::argument::{pure, with};
use crate::registry::Registry;
use crate::{Call, Context, limit};

pub type Trigram = [char; 3];

/// The settings above which texts count as similar, with their defaults: as wholes, by a part, and by whole words.
const THRESHOLDS: [(&str, f64); 3] = [
    ("pg_trgm.similarity_threshold", 0.3),
    ("pg_trgm.word_similarity_threshold", 0.6),
    ("pg_trgm.strict_word_similarity_threshold", 0.5),
];

/// Each line is a character, and after a tab what takes its place, as in PostgreSQL 15.
static UNACCENTED: Lazy<FxHashMap<char, &str>> = Lazy::new(|| {
    let rule = |line: &'static str| {
        Some((line.chars().next()?, line.split_once('\t').map_or("", |it| it.1)))
    };
    include_str!("unaccent.txt").lines().filter_map(rule).collect()
});

pub fn register(r: &mut Registry) {
    r.function("similarity(text, text) -> float4", pure!(|a: &str, b: &str| similarity(a, b)));
    r.function(
        "word_similarity(text, text) -> float4",
        with!(_, cx, |a: &str, b: &str| best_part(a, b, false, cx)?),
    );
    r.function(
        "strict_word_similarity(text, text) -> float4",
        with!(_, cx, |a: &str, b: &str| best_part(a, b, true, cx)?),
    );
    for symbol in ["%", "<%", "%>", "<<%", "%>>"] {
        r.function(
            format!("{symbol}(text, text) -> bool"),
            with!(call, cx, |a: &str, b: &str| {
                let (kind, similarity) = measure(call, a, b, cx)?;
                f64::from(similarity) >= threshold(kind, cx)?
            }),
        )
        .stable();
        let distance = format!("{}(text, text) -> float4", symbol.replace('%', "<->"));
        r.function(distance, with!(call, cx, |a: &str, b: &str| 1.0 - measure(call, a, b, cx)?.1));
    }
    r.function(
        "show_trgm(text) -> text[]",
        pure!(|text: &str| {
            let sorted = std::collections::BTreeSet::from_iter(trigrams(text));
            Value::array(
                Type::Text,
                sorted.into_iter().map(|it| String::from_iter(it).into()).collect(),
            )
        }),
    );
    r.function(
        "show_limit() -> float4",
        |_, _, context| Ok((threshold(0, context)? as f32).into()),
    )
    .stable();
    r.function(
        "set_limit(float4) -> float4",
        with!(_, cx, |limit: f64| {
            cx.set_setting(THRESHOLDS[0].0, Some(&(limit as f32).to_string()), false)?;
            threshold(0, cx)? as f32
        }),
    )
    .volatile();
    r.function("unaccent(text) -> text", pure!(|text: &str| unaccent(text)?)).stable();
    r.function(
        "unaccent(text, text) -> text",
        pure!(|dictionary: &str, text: &str| match dictionary.rsplit('.').next() {
            Some("unaccent") => unaccent(text)?,
            _ =>
                return Err(rookery_value::Error::unsupported(format!(
                    "the dictionary {dictionary}"
                ))),
        }),
    )
    .stable();
}

fn unaccent(text: &str) -> Result<String> {
    let mut plain = String::new();
    for character in text.chars() {
        limit::push(
            &mut plain,
            UNACCENTED.get(&character).copied().unwrap_or(character.encode_utf8(&mut [0; 4])),
        )?;
    }
    Ok(plain)
}

fn threshold(kind: usize, context: &dyn Context) -> Result<f64> {
    let (name, default) = THRESHOLDS[kind];
    let Some(set) = context.setting(name).filter(|it| !it.is_empty()) else { return Ok(default) };
    let threshold = set.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    threshold.ok_or_else(|| {
        invalid_parameter(format!("invalid value for parameter \"{name}\": \"{set}\""))
    })
}

/// The arrows of an operator say which similarity it means, and point at the text that is looked for.
fn measure(call: &Call, a: &str, b: &str, context: &mut dyn Context) -> Result<(usize, f32)> {
    let arrows = call.name().replace("<->", "").replace('%', "");
    let (a, b) = if arrows.contains('>') { (b, a) } else { (a, b) };
    Ok((
        arrows.len(),
        if arrows.is_empty() {
            similarity(a, b)
        } else {
            best_part(a, b, arrows.len() == 2, context)?
        },
    ))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// A word has two blanks before it, and one after.
fn of_word(word: &str, [starts, ends]: [bool; 2]) -> impl Iterator<Item = Trigram> {
    let letters =
        word.chars().map(|it| it.to_lowercase().next().unwrap_or(it)).chain(ends.then_some(' '));
    let windows = letters.scan([' '; 3], |window, letter| {
        checkpoint();
        *window = [window[1], window[2], letter];
        Some(*window)
    });
    windows.skip(if starts { 0 } else { 2 })
}

pub fn trigrams(text: &str) -> FxHashSet<Trigram> {
    words(text).flat_map(|word| of_word(word, [true; 2])).collect()
}

/// Those that every text has which is LIKE `pattern`, or ILIKE it.
pub fn trigrams_of_pattern(pattern: &str) -> FxHashSet<Trigram> {
    let (mut all, mut word, mut starts) = (FxHashSet::default(), String::new(), true);
    let mut characters = pattern.chars().chain([' ']);
    while let Some(character) = characters.next() {
        let is_wild = matches!(character, '%' | '_');
        let character =
            if character == '\\' { characters.next().unwrap_or(' ') } else { character };
        if character.is_alphanumeric() {
            word.push(character);
            continue;
        }
        if !word.is_empty() {
            all.extend(of_word(&word, [starts, !is_wild]));
        }
        word.clear();
        starts = !is_wild;
    }
    all
}

/// The Jaccard index of two sets of these sizes.
fn ratio(shared: usize, one: usize, other: usize) -> f32 {
    if shared == 0 { 0.0 } else { shared as f32 / (one + other - shared) as f32 }
}

fn similarity(a: &str, b: &str) -> f32 {
    let (a, b) = (trigrams(a), trigrams(b));
    ratio(a.intersection(&b).count(), a.len(), b.len())
}

/// The greatest similarity of `wanted` to a run of the trigrams of `text`. As in PostgreSQL the search is
/// greedy: the run's start only ever moves on.
fn best_part(
    wanted: &str,
    text: &str,
    whole_words: bool,
    context: &mut dyn Context,
) -> Result<f32> {
    let (wanted, run) =
        (trigrams(wanted), Vec::from_iter(words(text).flat_map(|word| of_word(word, [true; 2]))));
    let first =
        if whole_words { 0 } else { run.iter().take_while(|it| !wanted.contains(*it)).count() };
    // The last place of each trigram from `start` on, and how many of those are wanted.
    let (mut last, mut shared, mut start, mut best) = (FxHashMap::default(), 0, first, 0.0_f32);
    for (end, trigram) in run.iter().enumerate().skip(first) {
        shared += usize::from(last.insert(trigram, end).is_none() && wanted.contains(trigram));
        if !(if whole_words { trigram[2] == ' ' } else { wanted.contains(trigram) }) {
            continue;
        }
        context.effort().spend(8 * (end - start))?;
        let (mut left, mut distinct, former) = (shared, last.len(), start);
        let mut current = ratio(shared, wanted.len(), distinct);
        for (at, own) in run.iter().enumerate().take(end + 1).skip(former) {
            if (!whole_words || own[1] == ' ') && ratio(left, wanted.len(), distinct) > current {
                (current, start, shared) = (ratio(left, wanted.len(), distinct), at, left);
            }
            if last[own] == at {
                (left, distinct) = (left - usize::from(wanted.contains(own)), distinct - 1);
            }
        }
        for (at, own) in run.iter().enumerate().take(start).skip(former) {
            if last[own] == at {
                last.remove(own);
            }
        }
        best = best.max(current);
    }
    Ok(best)
}
