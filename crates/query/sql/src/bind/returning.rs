//! RETURNING, with its `old`, its `new` and `merge_action()`.

use rookery_syntax::ast::{ReturningClause, ReturningOptionKind};
use rookery_value::{Error, Result, SqlState, Type};

use super::scope::Item;
use super::{Binder, Clause, Target};
use crate::expr::{Expr, Slot, SlotSet};
use crate::plan::{Output, TableRow};
use crate::tree::{self, each};

#[derive(Default)]
pub struct Returning {
    pub outputs: Vec<Output>,
    /// The row before and after, if it may read them. The slot of the key is NULL if there is no such row.
    pub versions: Option<Box<[TableRow; 2]>>,
}

impl Returning {
    /// Those that the statement must fill.
    pub fn slots(&self, target: &TableRow) -> SlotSet {
        let mut slots = SlotSet::default();
        self.outputs.iter().for_each(|output| output.expr.add_slots(&mut slots));
        for version in self.versions.iter().flat_map(|it| &**it) {
            let own = version.slots();
            let read = Vec::from_iter(slots.iter().filter_map(|&it| version.position(it)));
            slots = slots
                .iter()
                .copied()
                .filter(|it| !own.contains(it))
                .chain(read.into_iter().map(|it| target.slot(it)))
                .collect();
        }
        slots
    }

    /// What stands for it among the expressions that read the target.
    pub fn reads(&self, target: &TableRow) -> Vec<Expr> {
        let any = self.versions.is_some().then(|| Expr::slot(target.key(), Type::Bytea));
        self.outputs.iter().map(|it| it.expr.clone()).chain(any).collect()
    }
}

impl Binder<'_> {
    /// A MERGE says where it will put its `action`.
    pub fn returning(
        &mut self,
        clause: Option<&ReturningClause>,
        written: &Target,
        action: Option<Slot>,
    ) -> Result<Returning> {
        let Some(clause) = clause else { return Ok(Returning::default()) };
        let mut names = [None, None];
        for option in each!(ReturningOption in clause.options) {
            let name =
                &mut names[usize::from(option.option() == ReturningOptionKind::ReturningOptionNew)];
            if name.replace(&*option.value).is_some() {
                return Err(Error::new(
                    SqlState::SYNTAX_ERROR,
                    "OLD or NEW cannot be specified multiple times",
                ));
            }
        }
        // A table, or a trigger's variable, keeps its name.
        let outline = tree::outline(&clause.exprs)?;
        for (name, default) in names.iter_mut().zip(["old", "new"]) {
            if outline.contains(&format!(r#""sval":"{default}""#))
                && self.item(&[default]).is_err()
                && self.variable(None, default).is_none()
            {
                name.get_or_insert(default);
            }
        }
        let (shown, mut versions) = (self.scope().items.len(), None);
        for (at, name) in names.into_iter().enumerate().filter_map(|(at, it)| Some((at, it?))) {
            if written.is_view() {
                // It may be the name of a column.
                self.refuse_version_of_view(name, &outline)?;
                continue;
            }
            let rows: &[TableRow; 2] =
                versions.get_or_insert_with(|| [(); 2].map(|()| self.table_row(&written.table)));
            self.show_table(
                &TableRow { table: self.as_seen(&written.table), ..rows[at] },
                Some(name),
            );
            let presence = Some(Expr::slot(rows[at].key(), Type::Bool));
            let item = tree::given(self.scope_mut().items.pop())?;
            self.add_item(Item { joined: true, is_target: true, table: None, presence, ..item })?;
        }
        self.scope_mut().merge_action = action;
        let outputs = self.outputs(&clause.exprs, Clause::Returning)?;
        self.scope_mut().merge_action = None;
        self.scope_mut().items.truncate(shown);
        let is_read = |rows: &[TableRow; 2]| {
            rows.iter().any(|row| outputs.iter().any(|it| it.expr.reads_any(&row.slots())))
        };
        Ok(Returning { versions: versions.filter(is_read).map(Box::new), outputs })
    }

    fn refuse_version_of_view(&self, name: &str, outline: &str) -> Result<()> {
        match outline.contains(&format!(r#""sval":"{name}"}}}}}},"#)) {
            true => Err(Error::unsupported("RETURNING the old or the new row of a view")),
            false => Ok(()),
        }
    }

    pub(super) fn merge_action(&mut self) -> Result<Expr> {
        let slot = self.scopes.iter().find_map(|it| it.merge_action);
        let message = "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command";
        slot.map(|it| Expr::slot(it, Type::Text))
            .ok_or_else(|| Error::new(SqlState::SYNTAX_ERROR, message))
    }
}
