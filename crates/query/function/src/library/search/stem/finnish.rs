//! Snowball's Finnish, in which a foreign letter is neither a vowel nor a consonant.

use super::Word;

const PARTICLES: &str = "kin kaan kään ko kö han hän pa pä sti";
const POSSESSIVES: &str = "si ni nsa nsä mme nne an än en";
const CASES: &str =
    "han hen hin hon hän hön n a ä tta ttä ta tä ssa ssä sta stä lla llä lta ltä lle na nä ksi ine";
const DEGREES: &str = "mpi mpa mpä mmi mma mmä impi impa impä immi imma immä eja ejä";
const LONG_VOWELS: &str = "aa ee ii oo uu ää öö";
const VOWELS_AND_I: &str = "ai ei ii oi ui äi öi";

fn is_vowel(letter: char) -> bool {
    "aeiouyäö".contains(letter)
}

fn is_consonant(letter: char) -> bool {
    letter.is_ascii_lowercase() && !is_vowel(letter)
}

pub fn is_native(letter: char) -> bool {
    is_vowel(letter) || is_consonant(letter)
}

pub fn stem(word: &str) -> String {
    let mut word = Word(word.to_owned());
    let (r1, r2) = word.regions(is_vowel);
    _ = match word.ending(r1, PARTICLES) {
        None => false,
        Some("sti") => word.cut(r2, "sti"),
        Some(it) => word.follows(0, it, |it| is_vowel(it) || "nt".contains(it)) && word.cut(0, it),
    };
    possessive(&mut word, r1);
    let had_case = case_ending(&mut word, r1);
    degree(&mut word, r2, DEGREES);
    if had_case {
        _ = word.cut(r1, "i") || word.cut(r1, "j");
    } else if word.follows(r1, "t", is_vowel) {
        word.0.pop();
        degree(&mut word, r2, "mma imma");
    }
    if word.0.len() >= r1 {
        tidy(&mut word, r1);
    }
    word.0
}

fn possessive(word: &mut Word, r1: usize) {
    let Some(ending) = word.ending(r1, POSSESSIVES) else { return };
    let is_one = match ending {
        "si" => !word.follows_any(0, ending, "k"),
        "an" => word.follows_any(0, ending, "ta ssa sta lla lta na"),
        "än" => word.follows_any(0, ending, "tä ssä stä llä ltä nä"),
        "en" => word.follows_any(0, ending, "lle ine"),
        _ => true,
    };
    if is_one && word.cut(0, ending) && ending == "ni" {
        word.replace(0, "kse", "ksi");
    }
}

fn case_ending(word: &mut Word, r1: usize) -> bool {
    let plurals = [
        ("siin", VOWELS_AND_I),
        ("seen", LONG_VOWELS),
        ("den", VOWELS_AND_I),
        ("tten", VOWELS_AND_I),
    ];
    if let Some((ending, _)) = plurals.into_iter().find(|it| word.follows_any(r1, it.0, it.1)) {
        return word.cut(0, ending);
    }
    let Some(ending) = word.ending(r1, CASES) else { return false };
    let is_one = match ending {
        "a" | "ä" => (word.before(0, ending).and_then(|it| it.strip_suffix(is_vowel)))
            .is_some_and(|it| it.ends_with(is_consonant)),
        "tta" | "ttä" => word.follows_any(0, ending, "e"),
        _ if ending.starts_with('h') => word.follows(0, ending, |it| ending[1..].starts_with(it)),
        _ => true,
    };
    if is_one
        && word.cut(0, ending)
        && ending == "n"
        && (word.ending(0, LONG_VOWELS).is_some() || word.0.ends_with("ie"))
    {
        word.0.pop();
    }
    is_one
}

fn degree(word: &mut Word, r2: usize, list: &str) {
    if let Some(ending) = word.ending(r2, list)
        && !(ending.starts_with('m') && word.follows_any(0, ending, "po"))
    {
        word.cut(0, ending);
    }
}

fn tidy(word: &mut Word, r1: usize) {
    if word.ending(r1, LONG_VOWELS).is_some() {
        word.0.pop();
    }
    if word.ending(r1, "a ä e i").is_some_and(|it| word.follows(r1, it, is_consonant)) {
        word.0.pop();
    }
    for (ending, after) in [("j", "o u"), ("o", "j")] {
        _ = word.follows_any(r1, ending, after) && word.cut(0, ending);
    }
    let rest = word.0.trim_end_matches(is_vowel);
    if let [.., one, other] = *rest.as_bytes()
        && one == other
        && is_consonant(other.into())
    {
        word.0.remove(rest.len() - 1);
    }
}
