//! `UPDATE pg_settings`, which by one of PostgreSQL's rules calls `set_config` for each row that it picks.

use rookery_syntax::ast::{Node, NodeEnum, SelectStmt, UpdateStmt};
use rookery_value::{Error, Result};

use super::Binder;
use crate::plan::Query;
use crate::tree;

impl Binder<'_> {
    /// The query that does it. `None` for an update of any other relation.
    pub fn update_of_settings(&mut self, update: &UpdateStmt) -> Result<Option<Query>> {
        let relation = tree::given(update.relation.as_ref())?;
        if relation.relname != "pg_settings" || self.system_table(relation).is_none() {
            return Ok(None);
        }
        let refusal =
            || Error::unsupported("an UPDATE of pg_settings that does more than set `setting`");
        let [target] = Vec::from_iter(tree::each!(ResTarget in update.target_list))[..] else {
            return Err(refusal());
        };
        if target.name != "setting"
            || !target.indirection.is_empty()
            || update.returning_clause.is_some()
        {
            return Err(refusal());
        }
        let alias = relation.alias.as_ref().map_or(&relation.relname, |alias| &alias.aliasname);
        let alias = rookery_function::quote_identifier(alias);
        let text = format!("pg_catalog.set_config({alias}.name, NULL::pg_catalog.text, false)");
        let mut call = crate::ddl::formula::parse_expression(&text)?;
        if let Some(NodeEnum::FuncCall(call)) = &mut call.node
            && let Some(NodeEnum::TypeCast(cast)) = &mut call.args[1].node
            && !matches!(tree::inner(&target.val), Some(NodeEnum::SetToDefault(_)))
        {
            cast.arg.clone_from(&target.val);
        }
        let settings = Node { node: Some(NodeEnum::RangeVar(relation.clone())) };
        let select = SelectStmt {
            from_clause: [settings].into_iter().chain(update.from_clause.clone()).collect(),
            where_clause: update.where_clause.clone(),
            with_clause: update.with_clause.clone(),
            ..tree::select_of([call])
        };
        self.query(&select, &[]).map(Some)
    }
}
