//! A short way to write very long text. `«3×x#, »` is `x1, x2, x3, `, and `§` is one less than `#`.
//! Repetitions do not nest.

pub fn expand(form: &str) -> String {
    let mut text = String::new();
    for (count, part) in parts(form) {
        match count {
            Some(count) if part.contains('#') => text.extend((1..=count).map(|number| {
                part.replace('#', &number.to_string()).replace('§', &(number - 1).to_string())
            })),
            _ => text += &part.repeat(count.unwrap_or(1)),
        }
    }
    text
}

/// About the length of [`expand`]'s result.
pub fn expanded_bytes(form: &str) -> usize {
    parts(form).map(|(count, part)| count.unwrap_or(1) * part.len()).sum()
}

/// Each stretch of text, with its count if it is repeated.
fn parts(form: &str) -> impl Iterator<Item = (Option<usize>, &str)> {
    form.split(['«', '»']).enumerate().map(|(index, part)| {
        if index % 2 == 0 {
            return (None, part);
        }
        let (count, part) = part.split_once('×').expect("a repetition has a count");
        (Some(count.parse().expect("a count is a number")), part)
    })
}
