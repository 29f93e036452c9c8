//! MERGE: a left join of the source to the table, and for each row the first WHEN that suits it.
//! With NOT MATCHED BY SOURCE it is a full join.
//!
//! What will be written is not known until then, so the join only reads, and a row is locked for
//! writing afterwards. Two that race for one row can therefore get 40001, where ON CONFLICT would wait.

use rookery_kv::Access;
use rookery_syntax::ast::{self, CmdType, MergeMatchKind};
use rookery_value::{Error, Result, SqlState, Type};

use super::assignment::Assignments;
use super::insert::Listed;
use super::row_check::select_if_read;
use super::trigger::{DELETE, Event, INSERT};
use super::writer::Found;
use super::{Buffers, TableWriter, Tally, default_of, need};
use crate::Context;
use crate::bind::{Binder, Clause, Returning, RowAge, Target};
use crate::catalog::{Catalog, privilege};

use crate::execute::Frame;
use crate::expr::{Expr, Op, Slot, SlotSet};
use crate::plan::{Plan, TableRow};
use crate::tree::{self, each};

pub struct Merge {
    writer: TableWriter,
    pub(super) target: TableRow,
    pub(super) plan: Plan,
    /// Those BY SOURCE too, each with a condition on the source's presence.
    matched: Vec<When<Change>>,
    pub(super) returning: Returning,
    /// For `merge_action()`.
    action: Slot,

    /// With a value for each column of the table.
    unmatched: Vec<When<Vec<Expr>>>,
    /// For a row that is inserted, for one that is about to be updated, and for one about to be deleted.
    checks: [super::RowChecks; 3],
}

struct When<T> {
    condition: Option<Expr>,
    /// `None` is DO NOTHING.
    action: Option<T>,
}

enum Change {
    Update(Box<Assignments>),
    Delete,
}

impl Merge {
    pub fn bind(binder: &mut Binder<'_>, merge: &ast::MergeStmt) -> Result<Merge> {
        admit(merge)?;
        binder.with(merge.with_clause.as_ref(), merge)?;
        let written = binder.target(tree::given(merge.relation.as_ref())?)?;
        if written.is_view() {
            return Err(Error::unsupported("MERGE into a view"));
        }
        let writer = TableWriter::new(binder.catalog(), &written.table)?;
        let sources =
            binder.from(std::slice::from_ref(tree::given(merge.source_relation.as_deref())?))?;
        // These do not see the table, so they come before it does.
        let mut unmatched = Vec::<When<_>>::new();
        for when in clauses(merge, MergeMatchKind::MergeWhenNotMatchedByTarget) {
            unmatched.push(When::bind(binder, when, |binder| new_row(binder, &written, when))?);
        }
        let target = binder.add_target(&written);
        let on = binder.condition(tree::given(merge.join_condition.as_deref())?, Clause::JoinOn)?;
        let is_full = clauses(merge, MergeMatchKind::MergeWhenNotMatchedBySource).next().is_some();
        let (sources, presence) =
            if is_full { binder.mark_sources(sources)? } else { (sources, None) };
        let mut matched = changes(binder, merge, (&writer, &written, &target), presence)?;
        let action = binder.new_slot();
        let returning =
            binder.returning(merge.returning_clause.as_ref(), &written, Some(action))?;
        let returned = returning.reads(&target);
        // As in PostgreSQL, that counts as reading the table.
        let may_do_nothing = each!(MergeWhenClause in merge.merge_when_clauses)
            .any(|it| it.command_type() == CmdType::CmdNothing);
        if may_do_nothing {
            binder.require_command(&written, &target, privilege::SELECT, &[]);
        }
        let sets = matched.iter().flat_map(|when| match &when.action {
            Some(Change::Update(set)) => Some(set.exprs()),
            _ => None,
        });
        let conditions = matched.iter().flat_map(|when| &when.condition);
        let select =
            select_if_read(&target, sets.flatten().chain(conditions).chain([&on]).chain(&returned));
        let select = if may_do_nothing { privilege::SELECT } else { select };
        for change in matched.iter_mut().flat_map(|when| &mut when.action) {
            if let Change::Update(set) = change {
                let commands = [(privilege::UPDATE, RowAge::New), (select, RowAge::Old)];
                set.checks = binder.row_checks(&target, &commands)?;
            }
        }
        let mut needed = needed(binder.catalog(), &writer, &target, &matched, &unmatched)?;
        let checks = [
            binder.row_checks(
                &target,
                &[
                    (privilege::INSERT, RowAge::New),
                    (select_if_read(&target, &returned), RowAge::Old),
                ],
            )?,
            binder.row_checks(&target, &[(privilege::UPDATE, RowAge::Old)])?,
            binder.row_checks(&target, &[(privilege::DELETE, RowAge::Old)])?,
        ];
        checks.iter().for_each(|it| it.add_slots(&mut needed));
        needed.extend(returning.slots(&target).into_iter().filter(|it| *it != action));
        let plan = binder.plan_matches(&target, (sources, is_full), &on, needed, select)?;
        Ok(Merge { writer, target, plan, matched, returning, action, unmatched, checks })
    }

    pub(super) async fn run(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        tally: &mut Tally<'_>,
    ) -> Result<()> {
        let (mut cursor, mut buffers) = (self.plan.open(), Buffers::default());
        for event in self.events() {
            self.writer.begin(context, event).await?;
        }
        while cursor.next(context, frame).await? {
            if !frame[self.target.key()].is_null() {
                let Some(change) = choose(&self.matched, context, frame).await? else { continue };
                self.change(change, context, frame, tally, &mut buffers).await?;
            } else {
                let Some(exprs) = choose(&self.unmatched, context, frame).await? else { continue };
                let mut values = Vec::with_capacity(exprs.len());
                for expr in exprs {
                    values.push(expr.value(context, frame).await?);
                }
                let leaf = self.writer.route(context, &values)?;
                let writer = leaf.as_deref().unwrap_or(&self.writer);
                if writer.has_triggers()
                    && !writer.before_row(context, INSERT, None, Some(&mut values)).await?
                {
                    continue;
                }
                if !self.checks[0].is_empty() {
                    writer.generate(context, &mut values, None)?;
                    self.checks[0].enforce_on(context, frame, &self.target, &mut values).await?;
                }
                let columns = &self.writer.table.columns;
                let of_domain =
                    (0..columns.len()).filter(|&at| exprs[at].is_of_domain_of(&columns[at]));
                writer.complete(context, &mut values, &Vec::from_iter(of_domain))?;
                writer.insert(context, &values, &mut buffers).await?;
                frame[self.action] = "INSERT".into();
                tally
                    .record_instead(context, frame, &mut values, leaf.map(|it| it.table.oid))
                    .await?;
            }
        }
        Ok(())
    }

    /// What it may do, in the order in which the triggers BEFORE the statement fire.
    fn events(&self) -> Vec<Event<'_>> {
        let changes =
            self.matched.iter().flat_map(|when| &when.action).map(|change| match change {
                Change::Update(set) => set.change.event(),
                Change::Delete => DELETE,
            });
        let inserts = self.unmatched.iter().flat_map(|when| &when.action).map(|_| INSERT);
        let mut events = Vec::from_iter(inserts.chain(changes));
        events.sort_by_key(|&event| event == DELETE);
        events
    }

    async fn change(
        &self,
        change: &Change,
        context: &mut Context<'_>,
        frame: &mut Frame,
        tally: &mut Tally<'_>,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let (key, mut new) = (frame.key(&self.target).to_vec(), Vec::new());
        let leaf = self.writer.leaf_of(context, frame, &self.target)?;
        let writer = leaf.as_deref().unwrap_or(&self.writer);
        let access = if let Change::Update(set) = change {
            set.change_of(writer).access
        } else {
            Access::EXCLUSIVE
        };
        let (table, rows) = (writer.table.oid, writer.table.rows);
        let stored = context.get_in(frame.snapshot.as_deref(), (rows, &key), access).await?;
        let Some(stored) = stored.filter(|_| !frame.changed.contains(table, &key)) else {
            let error = Error::new(
                SqlState::CARDINALITY_VIOLATION,
                "MERGE command cannot affect row a second time",
            );
            return Err(error.with_hint(
                "Ensure that not more than one source row matches any one target row.",
            ));
        };
        self.checks[if let Change::Update(_) = change { 1 } else { 2 }]
            .enforce(context, frame)
            .await?;
        if let Change::Update(set) = change {
            set.apply(context, frame, &self.target, &mut new).await?;
        }
        let (values, snapshot) = (frame.row(&self.target), frame.snapshot.as_deref());
        let old = Found { key: &key, stored: &stored, values, snapshot };
        let is_written = match change {
            Change::Update(set) => {
                set.store_checked(
                    context,
                    frame,
                    (writer, &self.target),
                    (&key, &stored),
                    &mut new,
                    buffers,
                )
                .await?
            }
            Change::Delete => writer.delete(context, old, buffers).await?,
        };
        if !is_written {
            return Ok(());
        }
        frame.record_change(table, key)?;
        if let Change::Delete = change {
            frame[self.action] = "DELETE".into();
            return tally.record_deleted(context, frame).await;
        }
        frame[self.action] = "UPDATE".into();
        tally.keep_old(frame);
        tally.record_instead(context, frame, &mut new, buffers.moved_to.take()).await
    }
}

impl<T> When<T> {
    fn bind<'a>(
        binder: &mut Binder<'a>,
        when: &ast::MergeWhenClause,
        action: impl FnOnce(&mut Binder<'a>) -> Result<T>,
    ) -> Result<When<T>> {
        let condition = when
            .condition
            .as_ref()
            .map(|node| binder.condition(node, Clause::Where))
            .transpose()?;
        let action = (when.command_type() != CmdType::CmdNothing).then(|| action(binder));
        Ok(When { condition, action: action.transpose()? })
    }
}

/// The clauses for rows of the table. `presence` is NULL where one has no row of the source.
fn changes(
    binder: &mut Binder<'_>,
    merge: &ast::MergeStmt,
    (writer, written, target): (&TableWriter, &Target, &TableRow),
    presence: Option<Expr>,
) -> Result<Vec<When<Change>>> {
    let mut all = Vec::new();
    for (kind, test) in [
        (MergeMatchKind::MergeWhenMatched, Op::IsNotNull),
        (MergeMatchKind::MergeWhenNotMatchedBySource, Op::IsNull),
    ] {
        for when in clauses(merge, kind) {
            let bind = |binder: &mut Binder<'_>| {
                When::bind(binder, when, |binder| match when.command_type() {
                    CmdType::CmdDelete => {
                        binder.require_command(written, target, privilege::DELETE, &[]);
                        Ok(Change::Delete)
                    }
                    _ => Assignments::bind(binder, writer, written, target, &when.target_list)
                        .map(|it| Change::Update(Box::new(it))),
                })
            };
            let mut when =
                if test == Op::IsNull { binder.seeing_only_target(bind) } else { bind(binder) }?;
            if let Some(presence) = &presence {
                let applies = Expr::apply(test.clone(), vec![presence.clone()], Type::Bool);
                let own = when.condition.unwrap_or_else(|| Expr::constant(true.into(), Type::Bool));
                when.condition = Some(Expr::apply(
                    Op::Case,
                    vec![applies, own, Expr::null(Type::Bool)],
                    Type::Bool,
                ));
            }
            all.push(when);
        }
    }
    Ok(all)
}

fn clauses(
    merge: &ast::MergeStmt,
    kind: MergeMatchKind,
) -> impl Iterator<Item = &ast::MergeWhenClause> {
    each!(MergeWhenClause in merge.merge_when_clauses)
        .map(|when| &**when)
        .filter(move |when| when.match_kind() == kind)
}

fn admit(merge: &ast::MergeStmt) -> Result<()> {
    if merge.with_clause.as_ref().is_some_and(|with| with.recursive) {
        return Err(Error::new(
            SqlState::SYNTAX_ERROR,
            "WITH RECURSIVE is not supported for MERGE statement",
        ));
    }
    for kind in [
        MergeMatchKind::MergeWhenMatched,
        MergeMatchKind::MergeWhenNotMatchedByTarget,
        MergeMatchKind::MergeWhenNotMatchedBySource,
    ] {
        if clauses(merge, kind).skip_while(|when| when.condition.is_some()).nth(1).is_some() {
            let message = "unreachable WHEN clause specified after unconditional WHEN clause";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
    }
    Ok(())
}

fn new_row(
    binder: &mut Binder<'_>,
    written: &Target,
    when: &ast::MergeWhenClause,
) -> Result<Vec<Expr>> {
    let listed = Listed::new(written, &when.target_list, when.r#override())?;
    let (mut given, row) =
        (listed.bind_row(binder, &when.values)?, binder.table_row(&written.table));
    binder.require_command(written, &row, privilege::INSERT, &listed.positions[..given.len()]);
    let value = |position| {
        let place = listed.positions.iter().position(|&at| at == position);
        place
            .and_then(|place| given.get_mut(place)?.take())
            .map_or_else(|| default_of(binder, &row, position), Ok)
    };
    (0..written.table.columns.len()).map(value).collect()
}

/// The slots that the join must fill.
fn needed(
    catalog: &Catalog,
    writer: &TableWriter,
    target: &TableRow,
    matched: &[When<Change>],
    unmatched: &[When<Vec<Expr>>],
) -> Result<SlotSet> {
    let mut slots = SlotSet::from([target.key()]);
    slots.extend(target.table.is_partitioned().then(|| target.origin()));
    let inserting =
        unmatched.iter().flat_map(|when| when.action.iter().flatten().chain(&when.condition));
    inserting
        .chain(matched.iter().flat_map(|when| &when.condition))
        .for_each(|expr| expr.add_slots(&mut slots));
    for change in matched.iter().flat_map(|when| &when.action) {
        match change {
            Change::Update(set) => {
                slots.extend(set.slots());
                need(&mut slots, target, set.change.access.reads());
            }
            Change::Delete => need(&mut slots, target, writer.delete_inputs_within(catalog)?),
        }
    }
    Ok(slots)
}

async fn choose<'a, T>(
    clauses: &'a [When<T>],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<Option<&'a T>> {
    for When { condition, action } in clauses {
        match condition {
            Some(condition) if !condition.holds(context, frame).await? => {}
            _ => return Ok(action.as_ref()),
        }
    }
    Ok(None)
}
