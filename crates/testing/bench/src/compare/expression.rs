//! Random expressions of a given kind, from the forms in `forms.txt`.

use std::sync::LazyLock;

use super::author::Author;

/// The types whose values can stand for one another. `forms.txt` calls each by its letter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind(pub char);

/// The columns that an expression may name.
pub type Scope = Vec<(String, Kind)>;

impl Kind {
    pub const INTEGER: Kind = Kind('i');
    pub const BOOLEAN: Kind = Kind('b');
    pub const TEXT: Kind = Kind('t');

    pub fn of(ty: &str) -> Kind {
        Kind(match ty {
            "smallint" | "integer" | "bigint" => 'i',
            "numeric" => 'n',
            "double precision" | "real" => 'f',
            "boolean" => 'b',
            "date" => 'd',
            "timestamp without time zone" => 'm',
            "integer[]" => 'a',
            "jsonb" => 'j',
            _ => 't',
        })
    }

    /// The types that a column of this kind may have. Constants have the first.
    pub fn types(self) -> &'static [&'static str] {
        match self.0 {
            'i' => &["int", "int", "bigint", "smallint"],
            'n' => &["numeric", "numeric(12, 2)"],
            'f' => &["float8"],
            'b' => &["boolean"],
            'd' => &["date"],
            'm' => &["timestamp"],
            'a' => &["int[]"],
            'j' => &["jsonb"],
            _ => &["text", "text", "varchar(20)", "char(8)"],
        }
    }
}

static FORMS: LazyLock<Vec<(&str, &str)>> = LazyLock::new(|| {
    let lines = include_str!("forms.txt").lines().filter(|line| !line.starts_with('#'));
    lines.filter_map(|line| line.split_once(' ')).collect()
});

impl Author {
    pub fn kind(&mut self) -> Kind {
        if self.features.collations && self.chance(0.4) {
            return Kind::TEXT;
        }
        Kind(*self.pick(b"iiiiiiiitttnnfbdmaj") as char)
    }

    pub fn comparison(&mut self) -> &'static str {
        self.pick::<&str>(&["=", "=", "<", "<=", ">", ">=", "<>"])
    }

    /// Values are drawn from few, so that they often meet.
    pub fn constant(&mut self, kind: Kind) -> String {
        if self.chance(0.08) {
            return format!("null::{}", kind.types()[0]);
        }
        let small = if self.chance(0.7) { self.below(8) } else { self.below(40) };
        match kind.0 {
            'i' if self.chance(0.05) => format!("(-{small})"),
            'i' => small.to_string(),
            'n' => format!("{small}.{}", self.pick(&["0", "00", "5", "25"])),
            'f' => format!("{}::float8", small as f64 / 2.0),
            'b' => self.chance(0.5).to_string(),
            'd' => format!("date '2024-0{}-{}'", 2 + small / 20, 29 - small % 20),
            'm' => format!("timestamp '2024-02-{} {}:00'", 29 - small % 20, self.below(2) * 12),
            'a' => {
                format!("'{}'::int[]", self.pick(&["{}", "{1}", "{1,2}", "{2,null,3}", "{5,1}"]))
            }
            'j' => {
                let texts =
                    ["1", "null", "[1]", r#""a""#, "{}", r#"{"k": "a"}"#, r#"{"k": {"k": 1}}"#];
                format!("'{}'::jsonb", self.pick(&texts))
            }
            _ => {
                let texts = ["", "a", "a ", "A", "ab", "abc", "b", "Ba", "c", "zb1", "1", "a%"];
                format!("'{}'::text", self.pick(&texts))
            }
        }
    }

    /// A column of this kind, or a constant if there is none.
    pub fn column(&mut self, kind: Kind, scope: &Scope) -> String {
        let fitting: Vec<_> = scope.iter().filter(|column| column.1 == kind).collect();
        let column =
            if fitting.is_empty() { self.constant(kind) } else { self.pick(&fitting).0.clone() };
        self.collated(column, kind)
    }

    /// Now and then with a COLLATE.
    pub fn collated(&mut self, value: String, kind: Kind) -> String {
        match self.collation(kind, 0.15) {
            "" => value,
            clause => format!("({value}{clause})"),
        }
    }

    pub fn collation(&mut self, kind: Kind, share: f64) -> &'static str {
        const CLAUSES: [&str; 3] =
            [r#" collate "C""#, r#" collate "en-x-icu""#, r#" collate "en-x-icu""#];
        let is_due = self.features.collations && kind == Kind::TEXT && self.chance(share);
        if is_due { self.pick::<&str>(&CLAUSES) } else { "" }
    }

    /// Mostly one that is at hand.
    pub fn kind_in(&mut self, scope: &Scope) -> Kind {
        if scope.is_empty() || self.chance(0.15) { self.kind() } else { self.pick(scope).1 }
    }

    pub fn expression(&mut self, kind: Kind, scope: &Scope, depth: usize) -> String {
        if depth == 0 || (kind != Kind::BOOLEAN && self.chance(0.45)) {
            return if self.chance(0.8) { self.column(kind, scope) } else { self.constant(kind) };
        }
        if self.may_nest() && self.chance(if kind == Kind::BOOLEAN { 0.2 } else { 0.1 }) {
            return self.subquery(kind, scope);
        }
        let letter = if self.chance(0.1) { '*' } else { kind.0 };
        let forms: Vec<_> = FORMS.iter().filter(|form| form.0.starts_with(letter)).collect();
        let form = self.pick(&forms).1;
        self.fill(form, kind, scope, depth - 1)
    }

    pub fn condition(&mut self, scope: &Scope) -> String {
        let terms = 1 + self.below(5) / 3;
        self.list(terms, " and ", |author| {
            let depth = 1 + author.below(2);
            author.expression(Kind::BOOLEAN, scope, depth)
        })
    }

    /// Fills the holes of a form.
    pub fn fill(&mut self, form: &str, own: Kind, scope: &Scope, depth: usize) -> String {
        let (drawn, mut text) = (self.kind_in(scope), String::new());
        let mut symbols = form.chars().peekable();
        while let Some(symbol) = symbols.next() {
            let letter = symbols.next_if(|it| "#@!".contains(symbol) && it.is_ascii_lowercase());
            let kind = match letter {
                None => {
                    text.push(symbol);
                    continue;
                }
                Some('o') => {
                    text += self.comparison();
                    continue;
                }
                Some('r') => own,
                Some('x') => drawn,
                Some(letter) => Kind(letter),
            };
            let filling = match symbol {
                '#' => self.expression(kind, scope, depth),
                '@' => self.column(kind, scope),
                _ => self.constant(kind),
            };
            text += &filling;
        }
        text
    }
}
