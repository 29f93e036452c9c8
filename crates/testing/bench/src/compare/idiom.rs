//! Random queries of the forms that the planner has a rule for, which chance alone would seldom write.

use super::author::Author;
use super::expression::{Kind, Scope};
use super::query::{DIRECTIONS, SET_OPERATIONS};

const INDEXED_TESTS: [&str; 14] = [
    "@x = !x",
    "@x #o !x",
    "@x in (!x, !x)",
    "@x is null",
    "@x = !x and @i #o !i",
    "@t ~ ('^' || !t)",
    "@t ~ '^ab?'",
    "@t ~ '^a|b'",
    "@t ~ '^(ab)$'",
    "@t similar to 'a_*'",
    "@t like !t || '%'",
    "starts_with(@t, !t)",
    "@t ^@ !t",
    "true",
];

impl Author {
    /// Its rows are in a total order.
    pub fn idiom(&mut self) -> String {
        let (item, scope) = self.item(&Scope::new());
        let rows = format!("{item} where {}", self.indexed_test(&scope));
        let (column, kind) = self.pick(&scope).clone();
        let [shown, key] = [(); 2].map(|()| self.collated(column.clone(), kind));
        let (body, outputs) = match self.below(6) {
            0 | 1 => {
                let function = self.pick(&["row_number", "row_number", "rank", "dense_rank"]);
                let other = self.pick(&["rank()", "count(*)", "cume_dist()"]);
                let partition = self.maybe(0.2, |_| format!("partition by {key} "));
                let window = format!("{partition}order by {key}{}", self.pick(&DIRECTIONS));
                let form = *self.pick(&["n #o !i", "!i #o n", "n between !i and !i", "true"]);
                let bound = self.fill(form, kind, &scope, 0);
                let ranked = format!("{shown} as c, {function}() over w as n, {other} over w as m");
                (
                    format!(
                        "select * from (select {ranked} from {rows} window w as ({window})) s where {bound}"
                    ),
                    3,
                )
            }
            2 => (format!("select {shown} from {rows} and {}", self.nested_exists(&scope, 2)), 1),
            3 => {
                let ((other, more), how) = (self.item(&Scope::new()), self.pick(&SET_OPERATIONS));
                let right = format!("select {} from {other}", self.column(kind, &more));
                (format!("select {shown} from {rows} {how} {right}"), 1)
            }
            _ => (format!("select {shown}, {} from {rows}", self.pick(&scope).0), 2),
        };
        body + &self.ending(outputs)
    }

    fn indexed_test(&mut self, scope: &Scope) -> String {
        let form = *self.pick(&INDEXED_TESTS);
        self.fill(form, Kind::BOOLEAN, scope, 0)
    }

    fn nested_exists(&mut self, outer: &Scope, depth: usize) -> String {
        if depth == 0 {
            return self.indexed_test(outer);
        }
        let ((item, scope), not) = (self.item(&Scope::new()), self.pick(&["", "", "", "not "]));
        let (link, inner) = (self.link(outer, &scope), self.nested_exists(&scope, depth - 1));
        format!("{not}exists (select from {item} where {link} and {inner})")
    }
}
