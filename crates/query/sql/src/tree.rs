//! Reading the parse tree, in which everything is optional and every child is any node.

use std::io;

use rookery_budget::checkpoint;
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::ddl::formula::as_json;

/// The nodes of one kind in a list.
macro_rules! each {
    ($kind:ident in $nodes:expr) => {
        $nodes.iter().filter_map(|node| match &node.node {
            Some(rookery_syntax::ast::NodeEnum::$kind(inner)) => Some(inner),
            _ => None,
        })
    };
}
pub(crate) use each;

/// A part that the grammar always fills in.
pub fn given<T>(part: Option<T>) -> Result<T> {
    part.ok_or_else(|| Error::internal("the parse tree lacks a part"))
}

pub fn inner(node: &Option<Box<Node>>) -> Option<&NodeEnum> {
    node.as_ref()?.node.as_ref()
}

pub fn select(node: &Option<Box<Node>>) -> Result<&ast::SelectStmt> {
    match inner(node) {
        Some(NodeEnum::SelectStmt(select)) => Ok(select),
        _ => Err(Error::unsupported("a statement other than SELECT in this place")),
    }
}

pub fn names(nodes: &[Node]) -> Vec<&str> {
    each!(String in nodes).map(|name| name.sval.as_str()).collect()
}

/// The parts of a dotted name.
pub fn dotted(node: &Node) -> Vec<&str> {
    match &node.node {
        Some(NodeEnum::List(list)) => names(&list.items),
        _ => names(std::slice::from_ref(node)),
    }
}

pub fn is_default(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::SetToDefault(_)))
}

/// An option's argument, however it was written. `None` if it has none.
pub fn option_text(option: &ast::DefElem) -> Option<String> {
    Some(match inner(&option.arg)? {
        NodeEnum::String(text) => text.sval.clone(),
        NodeEnum::Integer(integer) => integer.ival.to_string(),
        NodeEnum::Float(float) => float.fval.clone(),
        NodeEnum::Boolean(boolean) => boolean.boolval.to_string(),
        // The grammar takes a bare word for the name of a type, and a symbol for that of an operator.
        NodeEnum::TypeName(name) => names(&name.names).join("."),
        NodeEnum::List(path) => names(&path.items).join("."),
        NodeEnum::AStar(_) => "*".into(),
        _ => return None,
    })
}

pub fn option_flag(option: &ast::DefElem) -> Result<bool> {
    match option_text(option).map(|text| text.to_ascii_lowercase()).as_deref() {
        None | Some("true" | "on" | "1") => Ok(true),
        Some("false" | "off" | "0") => Ok(false),
        Some(_) => {
            let message = format!("{} requires a Boolean value", option.defname);
            Err(Error::new(SqlState::SYNTAX_ERROR, message))
        }
    }
}

/// The options in a list, none of which may repeat.
pub fn distinct_options(nodes: &[Node]) -> Result<Vec<&ast::DefElem>> {
    let options: Vec<&ast::DefElem> = each!(DefElem in nodes).map(|option| &**option).collect();
    let names: std::collections::BTreeSet<_> = options.iter().map(|o| &o.defname).collect();
    if names.len() < options.len() {
        return Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
    }
    Ok(options)
}

/// A tree as JSON without its positions, so the same for any two that were written alike.
pub fn outline(tree: &impl Serialize) -> Result<String> {
    struct Unplaced {
        at_position: bool,
    }
    impl serde_json::ser::Formatter for Unplaced {
        fn write_string_fragment<W>(&mut self, out: &mut W, text: &str) -> io::Result<()>
        where
            W: ?Sized + io::Write,
        {
            checkpoint();
            self.at_position =
                ["location", "list_start", "list_end"].iter().any(|field| text.ends_with(field));
            out.write_all(text.as_bytes())
        }

        fn write_i32<W: ?Sized + io::Write>(&mut self, out: &mut W, value: i32) -> io::Result<()> {
            write!(out, "{}", if self.at_position { 0 } else { value })
        }
    }
    let unplaced = Unplaced { at_position: false };
    let mut json = serde_json::Serializer::with_formatter(Vec::new(), unplaced);
    tree.serialize(&mut json).map_err(|error| Error::internal(error.to_string()))?;
    given(String::from_utf8(json.into_inner()).ok())
}

/// An [`outline`] in which a reference to a column has, in place of its qualifier, what `meaning` says of
/// its location, if it says anything.
pub fn resolved_outline(
    tree: &impl Serialize,
    meaning: impl Fn(i32) -> Option<String>,
) -> Result<String> {
    const START: &str = r#""ColumnRef":{"fields":["#;
    const END: &str = r#"],"location":"#;
    let placed = serde_json::to_string(tree).map_err(|error| Error::internal(error.to_string()))?;
    let unplaced = outline(tree)?;
    let mut pieces = unplaced.split(START);
    let mut resolved = given(pieces.next())?.to_owned();
    for (piece, placed) in pieces.zip(placed.split(START).skip(1)) {
        let (fields, rest) = given(placed.split_once(END))?;
        let location = given(rest.split_once('}').and_then(|it| it.0.parse().ok()))?;
        resolved += START;
        match meaning(location) {
            Some(meaning) => {
                resolved.extend([&*meaning, &piece[given(fields.rfind(r#"{"node":"#))?..]])
            }
            None => resolved += piece,
        }
    }
    Ok(resolved)
}

/// Each mention of a relation by a name without a schema, other than as the target of a write, or of
/// a query of an inner WITH. `own_withs` is 1 for a statement that has a WITH itself, and else 0.
pub fn bare_names(tree: &impl Serialize, own_withs: usize) -> Result<Vec<String>> {
    let outline = outline(tree)?;
    // Scopes take a copy of the tree, which is many times the size of its outline.
    if outline.matches(r#""with_clause":{"#).count() > own_withs {
        return Ok(unhidden_names(&as_json(tree)?));
    }
    let name =
        |rest| given(String::deserialize(&mut serde_json::Deserializer::from_str(rest)).ok());
    let opening = r#""RangeVar":{"catalogname":"","schemaname":"","relname":"#;
    outline.split(opening).skip(1).map(name).collect()
}

fn unhidden_names(root: &Json) -> Vec<String> {
    fn parts(tree: &Json) -> impl Iterator<Item = &Json> {
        let fields = tree.as_object().into_iter().flat_map(|fields| fields.values());
        fields.chain(tree.as_array().into_iter().flatten())
    }
    // Each part sees the first so many of `hidden`. Those that see the most are taken first.
    let mut unseen = Vec::from_iter(parts(root).map(|part| (part, 0)));
    let (mut hidden, mut names) = (Vec::new(), Vec::new());
    while let Some((tree, in_sight)) = unseen.pop() {
        checkpoint();
        hidden.truncate(in_sight);
        let (with, relation) = (&tree["with_clause"], &tree["RangeVar"]);
        if relation["schemaname"] == "" && !hidden.contains(&&relation["relname"]) {
            names.extend(relation["relname"].as_str().map(String::from));
        }
        let queries = || parts(&with["ctes"]).map(|query| &query["node"]["CommonTableExpr"]);
        hidden.extend(queries().map(|query| &query["ctename"]));
        let sight = |earlier| if with["recursive"] == true { hidden.len() } else { earlier };
        unseen.extend(queries().zip((in_sight..).map(sight)));
        let others = parts(tree).filter(|&part| !std::ptr::eq(part, with));
        unseen.extend(others.map(|part| (part, hidden.len())));
    }
    names
}

pub fn column_ref(name: &str) -> Node {
    let fields = vec![Node { node: Some(NodeEnum::String(ast::String { sval: name.into() })) }];
    Node { node: Some(NodeEnum::ColumnRef(ast::ColumnRef { fields, location: -1 })) }
}

/// `SELECT` of these expressions, from nothing.
pub fn select_of(expressions: impl IntoIterator<Item = Node>) -> ast::SelectStmt {
    let target = |node| {
        let target =
            ast::ResTarget { val: Some(Box::new(node)), location: -1, ..Default::default() };
        Node { node: Some(NodeEnum::ResTarget(Box::new(target))) }
    };
    ast::SelectStmt {
        target_list: expressions.into_iter().map(target).collect(),
        op: ast::SetOperation::SetopNone.into(),
        limit_option: ast::LimitOption::Default.into(),
        ..Default::default()
    }
}

/// The relation that the parts of a dotted name stand for.
pub fn range_var(path: &[&str]) -> Result<ast::RangeVar> {
    let [database, schema, name] = match *path {
        [name] => ["", "", name],
        [schema, name] => ["", schema, name],
        [database, schema, name] => [database, schema, name],
        _ => {
            let message =
                format!("improper relation name (too many dotted names): {}", path.join("."));
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
    }
    .map(String::from);
    Ok(ast::RangeVar {
        catalogname: database,
        schemaname: schema,
        relname: name,
        ..Default::default()
    })
}
