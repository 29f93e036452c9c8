//! Snowball's French. A vowel that counts as none is written as a capital, and a diaeresis as an `H` before its letter.

use super::Word;

const STANDARD: &str = "ance iqUe isme able iste eux ances iqUes ismes ables istes \
    atrice ateur ation atrices ateurs ations logie logies usion ution usions utions ence ences \
    ement ements ité ités if ive ifs ives eaux aux euse euses issement issements amment emment ment ments";
const OF_VERBS_IN_I: &str = "îmes ît îtes i ie ies ir ira irai iraIent irais irait iras irent irez \
    iriez irions irons iront is issaIent issais issait issant issante issantes issants isse issent \
    isses issez issiez issions issons it";
const OF_OTHER_VERBS: &str = "ions é ée ées és èrent er era erai eraIent erais erait eras erez eriez \
    erions erons eront ez iez âmes ât âtes a ai aIent ais ait ant ante antes ants as asse assent \
    asses assiez assions";

fn is_vowel(letter: char) -> bool {
    "aeiouyâàëéêèïîôûù".contains(letter)
}

pub fn stem(word: &str) -> String {
    let mut word = Word(marked(word));
    let (rv, regions) = (vowel_region(&word), word.regions(is_vowel));
    if standard_ending(&mut word, rv, regions) || verb_ending(&mut word, rv, regions.1) {
        _ = word.replace(0, "Y", "i") || word.replace(0, "ç", "c");
    } else {
        residual_ending(&mut word, rv, regions.1);
    }
    if word.ending(0, "enn onn ett ell eill").is_some() {
        word.0.pop();
    }
    let end = word.0.trim_end_matches(|it| !is_vowel(it)).len();
    if end < word.0.len() && word.0[..end].ends_with(['é', 'è']) {
        word.0.replace_range(end - 'é'.len_utf8()..end, "e");
    }
    word.0.replace("He", "ë").replace("Hi", "ï").replace('H', "").to_ascii_lowercase()
}

fn marked(word: &str) -> String {
    let (mut letters, mut at) = (Vec::from_iter(word.chars()), 0);
    while at < letters.len() {
        match &mut letters[at..] {
            [a, b @ ('u' | 'i'), c, ..] if is_vowel(*a) && is_vowel(*c) => b.make_ascii_uppercase(),
            [a, b @ 'y', ..] if is_vowel(*a) => *b = 'Y',
            ['ë', ..] => _ = letters.splice(at..=at, ['H', 'e']),
            ['ï', ..] => _ = letters.splice(at..=at, ['H', 'i']),
            [a @ 'y', b, ..] if is_vowel(*b) => *a = 'Y',
            ['q', b @ 'u', ..] => *b = 'U',
            _ => at += 1,
        }
    }
    String::from_iter(letters)
}

/// Snowball's RV.
fn vowel_region(word: &Word) -> usize {
    let after = |count| word.0.char_indices().nth(count).map_or(word.0.len(), |it| it.0);
    let is_special = ["par", "col", "tap"].iter().any(|it| word.0.starts_with(it));
    if is_special || word.0.chars().take(2).all(is_vowel) {
        after(3)
    } else {
        word.past(after(1), is_vowel)
    }
}

/// An adverb loses its ending, and is then still tried as a verb.
fn standard_ending(word: &mut Word, rv: usize, (r1, r2): (usize, usize)) -> bool {
    let Some(ending) = word.ending(0, STANDARD) else { return false };
    let cut_ic = |word: &mut Word| word.cut(r2, "ic") || word.replace(0, "ic", "iqU");
    match ending.trim_end_matches('s') {
        "logie" => word.replace(r2, ending, "log"),
        "usion" | "ution" => word.replace(r2, ending, "u"),
        "ence" => word.replace(r2, ending, "ent"),
        "eaux" => word.replace(0, ending, "eau"),
        "aux" => word.replace(r1, ending, "al"),
        "euse" => word.cut(r2, ending) || word.replace(r1, ending, "eux"),
        "issement" => word.follows(0, ending, |it| !is_vowel(it)) && word.cut(r1, ending),
        adverb @ ("amment" | "emment" | "ment") => {
            _ = match adverb {
                "amment" => word.replace(rv, ending, "ant"),
                "emment" => word.replace(rv, ending, "ent"),
                _ => word.follows(rv, ending, is_vowel) && word.cut(rv, ending),
            };
            false
        }
        singular if !word.cut(if singular == "ement" { rv } else { r2 }, ending) => false,
        singular => {
            _ = match (singular, word.ending(0, "iv eus abl iqU ièr Ièr abil ic at")) {
                ("ement", Some("iv")) => word.cut(r2, "iv") && word.cut(r2, "at"),
                ("ement", Some("eus")) => word.cut(r2, "eus") || word.replace(r1, "eus", "eux"),
                ("ement", Some(next @ ("ièr" | "Ièr"))) => word.replace(rv, next, "i"),
                ("ement", Some(next @ ("abl" | "iqU"))) | ("ité", Some(next @ "iv")) => {
                    word.cut(r2, next)
                }
                ("ité", Some("abil")) => word.cut(r2, "abil") || word.replace(0, "abil", "abl"),
                ("ité" | "atrice" | "ateur" | "ation", _) => cut_ic(word),
                ("if" | "ive", _) => word.cut(r2, "at") && cut_ic(word),
                _ => false,
            };
            true
        }
    }
}

fn verb_ending(word: &mut Word, rv: usize, r2: usize) -> bool {
    if let Some(ending) = word.ending(rv, OF_VERBS_IN_I)
        && word.follows(rv, ending, |it| it != 'H' && !is_vowel(it))
    {
        return word.cut(rv, ending);
    }
    match word.ending(rv, OF_OTHER_VERBS) {
        None => false,
        Some("ions") => word.cut(r2, "ions"),
        Some(ending) => {
            word.cut(rv, ending);
            _ = ending.starts_with(['a', 'â']) && word.cut(rv, "e");
            true
        }
    }
}

fn residual_ending(word: &mut Word, rv: usize, r2: usize) {
    if word.0.ends_with("His") || word.follows(0, "s", |it| !"aiouès".contains(it)) {
        word.0.pop();
    }
    _ = match word.ending(rv, "ion ier ière Ier Ière e") {
        None => false,
        Some("ion") => word.follows_any(rv, "ion", "s t") && word.cut(r2, "ion"),
        Some("e") => word.cut(rv, "e"),
        Some(ending) => word.replace(rv, ending, "i"),
    };
}
