//! Random queries that have one right answer: whatever depends on an order is given a total one.

use super::author::{Author, scope_of};
use super::expression::{Kind, Scope};
use super::reference::GROUPED;

const JOINS: [&str; 6] = ["join", "join", "left join", "left join", "right join", "full join"];
pub const SET_OPERATIONS: [&str; 6] =
    ["union", "union all", "intersect", "intersect all", "except", "except all"];
const GROUPINGS: [&str; 8] = ["#", "#", "#", "#", "#", "#", "rollup (#)", "cube (#)"];
pub const DIRECTIONS: [&str; 6] = ["", "", " desc", " desc", " nulls first", " desc nulls last"];
const FRAMES: [&str; 7] = [
    "",
    "rows between 1 preceding and 1 following",
    "rows between unbounded preceding and 2 preceding",
    "rows between current row and unbounded following",
    "rows between 2 following and 3 following",
    "groups between 1 preceding and current row",
    "range between current row and unbounded following",
];

impl Author {
    /// A whole statement, and whether its rows are in a total order.
    pub fn query(&mut self) -> (String, bool) {
        if self.chance(0.3) {
            return (self.listing(), true);
        }
        let (views, kinds) = (self.views.len(), self.kinds());
        let with = self.maybe(if self.may_nest() { 0.25 } else { 0.0 }, Author::with);
        let body = self.body(&kinds, &Scope::new());
        self.views.truncate(views);
        let order = self.maybe(0.5, |author| author.ending(kinds.len()));
        (format!("{with}{body}{order}"), !order.is_empty())
    }

    /// A page as applications ask for it: of plain columns, so that indexes can give its order and its groups.
    fn listing(&mut self) -> String {
        let (from, own) = self.from(&Scope::new());
        let mut filter = self.maybe(0.3, |author| format!("{} and ", author.condition(&own)));
        while self.chance(0.4) {
            let ((item, inner), not) = (self.item(&Scope::new()), self.pick(&["", "", "not "]));
            let (links, limit) = (1 + self.below(3) / 2, self.pick(&["", " limit 1"]));
            let link = self.list(links, " and ", |author| author.link(&own, &inner));
            let test = self.maybe(0.5, |author| format!(" and {}", author.condition(&inner)));
            filter += &match link.split_once(" = ").filter(|_| links == 1 && self.chance(0.4)) {
                Some((tested, shown)) => {
                    format!("{tested} {not}in (select {shown} from {item} where true{test}) and ")
                }
                None => format!("{not}exists (select from {item} where {link}{test}{limit}) and "),
            };
        }
        let keys = self.some(&own, 3);
        let (list, mut count) = (self.each(&keys, |_, key| key.0.clone()), keys.len());
        let (mut outputs, mut tail) = (list.clone(), String::new());
        if self.chance(0.4) {
            outputs = format!("{list}, {}", self.aggregate(Kind::INTEGER, &own, ""));
            (tail, count) = (format!(" group by {list}"), count + self.below(2));
        }
        format!("select {outputs} from {from} where {filter}true{tail}{}", self.ending(count))
    }

    /// A query that locks its rows, which nobody else wants.
    pub fn locking_query(&mut self) -> String {
        let table = self.table();
        self.afford(&table.name);
        let (filter, count) = (self.condition(&scope_of(&table, "locked.")), table.columns.len());
        let (mut ending, how) = (self.ending(count), *self.pick(&["", " nowait", " skip locked"]));
        let strength = *self.pick(&["update", "no key update", "share", "key share"]);
        let (name, scope) = (&table.name, scope_of(&table, "locked."));
        let source = match self.below(6) {
            0 => format!("(select * from {name}{})", self.order(count)),
            1 => format!(
                "(select *, {} as computed from {name} locked)",
                self.expression(Kind::INTEGER, &scope, 2)
            ),
            _ => name.clone(),
        };
        if source.contains(" as computed ") {
            ending = ending.replacen("order by ", "order by computed, ", 1);
        } else if self.chance(0.4) {
            let key = self.expression(Kind::INTEGER, &scope, 1);
            ending = ending.replacen("order by ", &format!("order by (select {key}), "), 1);
        }
        format!("select * from {source} locked where {filter}{ending} for {strength}{how}")
    }

    /// A query of one row, which is the same however ties fall and whatever is drawn at random.
    pub fn law(&mut self) -> String {
        let table = self.table();
        self.afford(&table.name);
        let (name, scope) = (&table.name, scope_of(&table, "own."));
        let (filter, one, other) =
            (self.condition(&scope), self.pick(&scope).0.clone(), self.pick(&scope).0.clone());
        let (rows, fresh) = (format!("{name} own where {filter}"), "gen_random_uuid()");
        match self.below(6) {
            0 => {
                let direction = self.pick(&DIRECTIONS);
                format!(
                    "with w as (select own.tableoid as home, own.ctid as id, {one} as key, \
                    row_number() over (partition by {one} order by {other}{direction}) as n from {name} own) \
                    select count(*) from w a join w b on a.key = b.key and a.n = 1 and b.n > 1 where a.home = b.home and a.id = b.id"
                )
            }
            1 => {
                let not = self.pick(&["", "not "]);
                format!(
                    "select count(*) from {name} whole where whole {not}in (select own from {rows})"
                )
            }
            2 => format!(
                "select count(distinct (select min(x::text) from (select {fresh} as x from generate_series(1, 2)) v \
                where {one} is null or {one} = {one})) from {rows}"
            ),
            3 => format!(
                "select count(distinct (with w as (select {fresh} as x, {one}) select x from w)) from {rows}"
            ),
            4 => format!(
                "select count(*) from (select distinct {fresh} as a, {fresh} as b, {one} as c from {rows}) s where a = b"
            ),
            _ => {
                let key = format!("(select {one} is null)");
                format!("select count(*) from (select not {key} from {rows} group by {key}) s")
            }
        }
    }

    pub fn kinds(&mut self) -> Vec<Kind> {
        let count = 1 + self.below(3);
        (0..count).map(|_| self.kind()).collect()
    }

    fn with(&mut self) -> String {
        let (name, mut kinds) = (self.name("w"), self.kinds());
        let body = self.nested(&kinds, &Scope::new());
        let text = if self.chance(0.25) {
            let scope = numbered(&name, &kinds);
            let step = self.each(&scope, |author, it| author.column(it.1, &vec![it.clone()]));
            let (all, depth) = (self.pick(&["", " all"]), kinds.len());
            kinds.push(Kind::INTEGER);
            format!(
                "with recursive {name} as (select *, 0 as c{depth} from ({body}) s union{all} \
                select {step}, c{depth} + 1 from {name} where c{depth} < 2) "
            )
        } else {
            let how = self.pick(&["", "materialized ", "not materialized "]);
            format!("with {name} as {how}({body}) ")
        };
        self.views.push((name, kinds));
        text
    }

    /// A query within another, whose columns are called `c0`, `c1` and so on.
    pub fn nested(&mut self, kinds: &[Kind], outer: &Scope) -> String {
        self.count_subquery();
        self.body(kinds, outer) + &self.maybe(0.25, |author| author.ending(kinds.len()))
    }

    pub fn subquery(&mut self, kind: Kind, scope: &Scope) -> String {
        self.count_subquery();
        let compared = self.kind_in(scope);
        let tested = self.column(compared, scope);
        let not = self.pick(&["", "not "]);
        match (kind.0, self.below(6)) {
            ('b', 0 | 1) => format!("({not}exists ({}))", self.nested(&[compared], scope)),
            ('b', 2) => format!("({tested} {not}in ({}))", self.nested(&[compared], scope)),
            ('b', 3) => {
                let (test, how) = (self.comparison(), self.pick(&["any", "all"]));
                format!("({tested} {test} {how} ({}))", self.nested(&[compared], scope))
            }
            ('b', 4) => {
                let (other, rows) = (
                    self.column(Kind::INTEGER, scope),
                    self.nested(&[compared, Kind::INTEGER], scope),
                );
                format!("(({tested}, {other}) {not}in ({rows}))")
            }
            ('a', 0..3) => {
                let rows = self.nested(&[Kind::INTEGER], scope);
                format!("array(select c0::int from ({rows}) s order by 1 limit 4)")
            }
            _ => {
                let (body, order) = (self.body(&[kind], scope), self.order(1));
                format!("({body}{order} limit 1)")
            }
        }
    }

    pub fn body(&mut self, kinds: &[Kind], outer: &Scope) -> String {
        if self.may_nest() && self.chance(0.12) {
            let (left, right) = (self.nested(kinds, outer), self.nested(kinds, outer));
            return format!("({left}) {} ({right})", self.pick(&SET_OPERATIONS));
        }
        let (from, own) = self.from(outer);
        let scope = [&own[..], &own, outer].concat();
        let mut filter = self.maybe(0.6, |author| format!(" where {}", author.condition(&scope)));
        if !outer.is_empty() && self.chance(0.5) {
            let link = self.link(&own, outer);
            filter = format!("{filter} {} {link}", if filter.is_empty() { "where" } else { "and" });
        }
        let (outputs, tail) = match self.below(10) {
            0..3 => self.grouped(kinds, &own),
            3 => self.windowed(kinds, &own),
            _ => (kinds.iter().map(|&it| self.expression(it, &scope, 2)).collect(), String::new()),
        };
        let outputs = self.each(outputs.iter().enumerate(), |_, (at, it)| format!("{it} as c{at}"));
        if kinds.len() > 1 && self.chance(0.05) {
            let order = self
                .each(0..kinds.len(), |author, at| format!("c{at}{}", author.pick(&DIRECTIONS)));
            let rows = format!("select distinct on (c0) {outputs} from {from}{filter}{tail}");
            return format!("select * from ({rows} order by {order}) s");
        }
        let distinct = if self.chance(0.12) { "distinct " } else { "" };
        format!("select {distinct}{outputs} from {from}{filter}{tail}")
    }

    /// An ORDER BY of all the outputs.
    pub fn order(&mut self, outputs: usize) -> String {
        let first = self.below(outputs);
        let positions = (0..outputs).map(|at| (first + at) % outputs + 1);
        format!(
            " order by {}",
            self.each(positions, |it, at| format!("{at}{}", it.pick(&DIRECTIONS)))
        )
    }

    pub fn ending(&mut self, outputs: usize) -> String {
        self.order(outputs)
            + &self.maybe(0.7, |author| format!(" limit {}", author.below(9)))
            + &self.maybe(0.2, |author| format!(" offset {}", author.below(5)))
    }

    fn grouped(&mut self, kinds: &[Kind], own: &Scope) -> (Vec<String>, String) {
        let mut keys = if self.chance(0.7) { self.some(own, 2) } else { Scope::new() };
        for (key, kind) in &mut keys {
            if *kind == Kind::INTEGER && self.chance(0.3) {
                *key = format!("({key} % 3)");
            }
        }
        let mut output = |kind| match keys.iter().any(|key| key.1 == kind) && self.chance(0.5) {
            true => self.column(kind, &keys),
            false => self.aggregate(kind, own, ""),
        };
        let mut outputs = Vec::from_iter(kinds.iter().map(|&kind| output(kind)));
        let mut tail = String::new();
        if !keys.is_empty() {
            let list = self.each(&keys, |_, key| key.0.clone());
            let grouping = *self.pick(&GROUPINGS);
            tail = format!(" group by {}", grouping.replace('#', &list));
            if grouping != "#" {
                outputs.iter_mut().for_each(|it| *it = format!("{GROUPED}({it})"));
            }
        }
        let having = self.maybe(0.25, |author| {
            let (tested, test) = (author.aggregate(Kind::INTEGER, own, ""), author.comparison());
            format!(" having {tested} {test} {}", author.column(Kind::INTEGER, &keys))
        });
        (outputs, tail + &having)
    }

    /// `over` is empty, or makes it a window function.
    fn aggregate(&mut self, kind: Kind, own: &Scope, over: &str) -> String {
        // An aggregate that reads only outer columns would belong to the outer query.
        let forms: &[&str] = match kind.0 {
            'i' if over.is_empty() && self.chance(0.2) => &["count(distinct #x)|"],
            'i' => {
                &["count(*)|", "count(#x)|", "sum(#i::int)|", "min(@i)|", "max(@i)|", "bit_or(#i)|"]
            }
            'n' => &["sum(#n)|", "round(avg(#i)|, 4)", "max(#n)|", "round(var_samp(#n)|, 2)"],
            'f' => &["sum(#f)|", "min(#f)|"],
            'b' => &["bool_and(#b)|", "bool_or(#b)|"],
            't' if over.is_empty() && self.chance(0.4) => &["md5(string_agg(distinct #t, ',')|)"],
            'a' if over.is_empty() && self.chance(0.7) => &["(array_agg(distinct #i::int)|)[1:5]"],
            'j' => &["to_jsonb(count(#j)|)"],
            _ => &["min(#r)|", "max(@r)|"],
        };
        let (call, rest) = self.pick(forms).split_once('|').expect("a form marks its call's end");
        let filter = self.maybe(0.15, |it| it.fill(" filter (where #b)", kind, own, 1));
        format!("{}{filter}{over}{rest}", self.fill(call, kind, own, 1))
    }

    fn windowed(&mut self, kinds: &[Kind], own: &Scope) -> (Vec<String>, String) {
        let partition = self.maybe(0.6, |author| format!("partition by {} ", author.pick(own).0));
        let (is_total, mut keys) = (self.chance(0.6), vec![self.pick(own).clone()]);
        let frame = match (is_total, keys[0].1.0) {
            (true, _) => *self.pick(&FRAMES),
            (false, 'i' | 'n') if self.chance(0.5) => "range between 2 preceding and 1 following",
            (false, _) => *self.pick(&[FRAMES[0], FRAMES[5], FRAMES[6]]),
        };
        if is_total {
            keys.extend_from_slice(own);
        }
        let order = self.each(&keys, |it, key| format!("{}{}", key.0, it.pick(&DIRECTIONS)));
        let mut output = |kind| {
            let forms: &[&str] = match (self.below(3), is_total, kind) {
                (0, true, Kind::INTEGER) => &["row_number()", "ntile(3)"],
                (0, false, Kind::INTEGER) => &["rank()", "dense_rank()"],
                (0 | 1, true, _) => &[
                    "lag(#r)",
                    "lead(@r, 2)",
                    "first_value(#r)",
                    "last_value(@r)",
                    "nth_value(#r, 2)",
                ],
                _ if self.chance(0.3) => return self.column(kind, own),
                _ => return self.aggregate(kind, own, " over w"),
            };
            let form = *self.pick(forms);
            self.fill(form, kind, own, 1) + " over w"
        };
        let outputs = kinds.iter().map(|&kind| output(kind)).collect();
        (outputs, format!(" window w as ({partition}order by {order} {frame})"))
    }

    fn from(&mut self, outer: &Scope) -> (String, Scope) {
        let (mut text, mut scope) = self.item(outer);
        while self.chance(0.4) && scope.len() < 18 {
            let join = *self.pick(&JOINS);
            let is_lateral = self.may_nest() && !join.starts_with(['r', 'f']) && self.chance(0.2);
            let (right, more) = match is_lateral {
                true => self.derived("lateral ", &[&scope[..], outer].concat()),
                false if self.chance(0.15) => match self.from(outer) {
                    (joined, more) if joined.ends_with(" ") => (format!("({joined})"), more),
                    item => item,
                },
                false => self.item(outer),
            };
            let link = self.link(&scope, &more);
            scope.extend(more);
            let on = match self.below(10) {
                0 if join != "full join" => self.condition(&scope),
                0..4 => format!("{link} and {}", self.condition(&[&scope[..], outer].concat())),
                _ => link,
            };
            text = format!("{text} {join} {right} on {on} ");
        }
        (text, scope)
    }

    /// An equality between a column of each side, if they have two of a kind.
    pub fn link(&mut self, left: &Scope, right: &Scope) -> String {
        let shared: Vec<_> =
            left.iter().filter(|it| right.iter().any(|other| other.1 == it.1)).collect();
        if shared.is_empty() {
            return "true".to_owned();
        }
        let (column, kind) = (*self.pick(&shared)).clone();
        format!("{column} = {}", self.column(kind, right))
    }

    pub fn item(&mut self, outer: &Scope) -> (String, Scope) {
        if self.may_nest() && self.chance(0.25) {
            return self.derived("", outer);
        }
        let (alias, table, views) = (self.name("r"), self.table(), self.views.clone());
        if !views.is_empty() && self.chance(0.25) {
            let (name, kinds) = self.pick(&views);
            if self.afford(name) {
                return (format!("{name} {alias}"), numbered(&alias, kinds));
            }
        }
        if self.afford(&table.name) {
            return (format!("{} {alias}", table.name), scope_of(&table, &format!("{alias}.")));
        }
        let kinds = [Kind::INTEGER, self.kind()];
        let rows = self.list(2, ", ", |it| format!("({})", it.each(kinds, Author::constant)));
        (format!("(values {rows}) {alias}(c0, c1)"), numbered(&alias, &kinds))
    }

    fn derived(&mut self, prefix: &str, outer: &Scope) -> (String, Scope) {
        let (alias, mut kinds) = (self.name("r"), self.kinds());
        kinds.push(Kind::INTEGER);
        (format!("{prefix}({}) {alias}", self.nested(&kinds, outer)), numbered(&alias, &kinds))
    }
}

fn numbered(alias: &str, kinds: &[Kind]) -> Scope {
    kinds.iter().enumerate().map(|(at, &kind)| (format!("{alias}.c{at}"), kind)).collect()
}
