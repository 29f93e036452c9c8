//! What every text that matches a pattern begins with, as in PostgreSQL's `like_support.c`.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pattern {
    Like,
    Regex,
    Prefix,
}

impl Pattern {
    pub(super) fn of_operator(name: &str) -> Option<Pattern> {
        match name.trim_start_matches("_pg_ascii_") {
            "~~" => Some(Pattern::Like),
            "~" => Some(Pattern::Regex),
            "^@" | "starts_with" => Some(Pattern::Prefix),
            _ => None,
        }
    }

    /// It may be shorter than it could be.
    pub fn fixed_prefix(self, pattern: &str) -> String {
        let mut rest = pattern.chars();
        match self {
            Pattern::Prefix => pattern.to_owned(),
            Pattern::Regex => regex_prefix(pattern).unwrap_or_default(),
            Pattern::Like => String::from_iter(std::iter::from_fn(|| match rest.next()? {
                '%' | '_' => None,
                '\\' => rest.next(),
                plain => Some(plain),
            })),
        }
    }
}

fn regex_prefix(pattern: &str) -> Option<String> {
    let anchored = pattern.strip_prefix('^').filter(|it| !it.contains('|'))?;
    // SIMILAR TO and psql put one group around it all.
    let group = anchored.strip_prefix("(?:").or(anchored.strip_prefix('('));
    let group = group.and_then(|it| it.strip_suffix(")$")).filter(|it| !it.contains(')'));
    let (mut rest, mut prefix) = (group.unwrap_or(anchored).chars(), String::new());
    while let Some(symbol) = rest.next() {
        match symbol {
            // Some dialects take `\<` and `\>` for the ends of a word.
            '\\' => match rest.next().filter(|it| it.is_ascii_punctuation() && !"<>".contains(*it))
            {
                Some(escaped) => prefix.push(escaped),
                None => break,
            },
            '.' | '[' | '^' | '$' => break,
            // A parenthesis may hold a comment, and a quantifier follow that.
            '*' | '+' | '?' | '{' | '(' | ')' => {
                prefix.pop();
                break;
            }
            plain => prefix.push(plain),
        }
    }
    Some(prefix)
}

#[test]
fn the_prefix_of_a_regular_expression_has_nothing_that_is_optional() {
    for (pattern, prefix) in [
        ("^abc", "abc"),
        ("abc", ""),
        ("^abé?", "ab"),
        ("^ab{0,2}", "a"),
        (r"^a\.b\d+", "a.b"),
        (r"^a\.*", "a"),
        ("^ab|c", ""),
        ("^ab[cd].*", "ab"),
        ("^ab(?#c)*", "a"),
        ("^(?:ab.*)$", "ab"),
        ("^(ab)$", "ab"),
        ("^(ab)?(c)$", ""),
        ("^(?!ab)$", ""),
        ("(?i)^ab", ""),
    ] {
        assert_eq!(Pattern::Regex.fixed_prefix(pattern), prefix, "{pattern}");
    }
}
