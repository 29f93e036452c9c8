//! Short random scripts about functions, triggers and stored definitions, which need several statements that fit together.

use std::str::Chars;

use super::author::Author;

const SKETCHES: &str = include_str!("sketches.txt");
const REPEATS_MAX: usize = 4;

impl Author {
    /// Its statements need an empty schema.
    pub fn sketch(&mut self) -> Vec<String> {
        let sketch = *self.pick(&Vec::from_iter(SKETCHES.split("\n\n").skip(1)));
        let mut statements = Vec::new();
        for line in sketch.lines().filter(|line| !line.starts_with('#')) {
            let (form, count) = match line.strip_prefix("* ") {
                Some(form) => (form, 1 + self.below(REPEATS_MAX)),
                None => (line, 1),
            };
            statements.extend((0..count).map(|_| self.choose(&mut form.chars())));
        }
        statements
    }

    /// One of the alternatives that stand before the next unmatched `>`, or the end.
    fn choose(&mut self, form: &mut Chars) -> String {
        let (mut alternatives, mut last) = (Vec::new(), String::new());
        while let Some(character) = form.next().filter(|it| *it != '>') {
            match character {
                '<' => last += &self.choose(form),
                '|' => alternatives.push(std::mem::take(&mut last)),
                _ => last.push(character),
            }
        }
        alternatives.push(last);
        self.pick(&alternatives).clone()
    }
}
