//! The tables of publications and slots, and the functions that go with them.

use rookery_value::{Error, Lsn, Result, SqlState, Type, Value};

use super::class::Class;
use super::function::class;
use super::{Body, Sheet, SystemTable, values, whole};
use crate::Context;
use crate::catalog::{Actions, Entry, Oid};
use crate::expr::Effect;
use crate::stream::{PLUGIN, admit_slot, no_such_publication};

pub const PG_PUBLICATION: Oid = Oid(6104);
pub const PG_PUBLICATION_REL: Oid = Oid(6106);
pub const PG_PUBLICATION_NAMESPACE: Oid = Oid(6237);

pub fn tables() -> Vec<SystemTable> {
    vec![
        whole(
            PG_PUBLICATION.0,
            "pg_publication",
            "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool,
             pubdelete bool, pubtruncate bool, pubviaroot bool",
            |context, sheet| {
                for (name, it) in &context.catalog().replication().publications {
                    let actions = Actions::NAMED.map(|action| it.actions.has(action.1).into());
                    let head = values![it.oid, &**name, it.owner, it.has_all_tables];
                    sheet.push(head.into_iter().chain(actions).chain([it.is_via_root.into()]));
                }
            },
        ),
        whole(
            PG_PUBLICATION_REL.0,
            "pg_publication_rel",
            "oid oid, prpubid oid, prrelid oid, prqual text = null, prattrs int2vector = null",
            |context, sheet| members(context, sheet, |it| matches!(it, Entry::Table(_))),
        ),
        whole(PG_PUBLICATION_NAMESPACE.0, "pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid", |context, sheet| {
            members(context, sheet, |it| matches!(it, Entry::Schema(_)))
        }),
        whole(
            12068,
            "pg_publication_tables",
            "pubname name, schemaname name, tablename name, attnames _name, rowfilter text = null",
            pg_publication_tables,
        ),
        SystemTable::new(
            12257,
            "pg_replication_slots",
            "slot_name name, plugin name, slot_type text = logical, datoid oid, database name,
             temporary bool, active bool, active_pid int4, xmin oid = null, catalog_xmin oid = null,
             restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8,
             two_phase bool = f",
            Body::Live(|context, sheet| Box::pin(pg_replication_slots(context, sheet))),
        ),
    ]
}

pub fn functions() -> Vec<Effect> {
    let present = |line| {
        Effect::action(line, |_, c| {
            Box::pin(async {
                let role = c.role();
                Ok(c.session.present_position(role).await?.into())
            })
        })
    };
    let create = |line| Effect::action(line, |a, c| Box::pin(create_slot(a, c)));
    vec![
        present("pg_current_wal_lsn() -> pg_lsn"),
        present("pg_current_wal_flush_lsn() -> pg_lsn"),
        present("pg_current_wal_insert_lsn() -> pg_lsn"),
        create("pg_create_logical_replication_slot(name, name) -> (slot_name name, lsn pg_lsn)"),
        create(
            "pg_create_logical_replication_slot(name, name, bool) -> (slot_name name, lsn pg_lsn)",
        ),
        create(
            "pg_create_logical_replication_slot(name, name, bool, bool) -> (slot_name name, lsn pg_lsn)",
        ),
        Effect::action("pg_drop_replication_slot(name) -> void", |a, c| {
            Box::pin(async {
                let role = c.role();
                c.session.bar_repetition()?;
                c.session.drop_slot(text(&a[0]), role).await.map(|()| Value::Void)
            })
        }),
        Effect::action(
            "pg_replication_slot_advance(name, pg_lsn) -> (slot_name name, end_lsn pg_lsn)",
            |a, c| {
                Box::pin(async {
                    let role = c.role();
                    c.session.bar_repetition()?;
                    slot_at(
                        &a[0],
                        c.session.advance_slot(text(&a[0]), role, Lsn::of(&a[1])).await?,
                        "end_lsn",
                    )
                })
            },
        ),
        Effect::of_catalog("pg_relation_is_publishable(regclass) -> bool", |a, c| {
            let is_publishable =
                |it: Class<'_>| it.as_table().is_some_and(|it| c.catalog().is_publishable(it));
            Ok(class(a, c).map(is_publishable).into())
        }),
        Effect::of_catalog("pg_get_replica_identity_index(regclass) -> regclass", |a, c| {
            Ok(class(a, c).and_then(|it| Some(it.as_table()?.identity_index()?.oid)).into())
        }),
        // No node is a standby.
        Effect::lookup("pg_last_wal_receive_lsn() -> pg_lsn", |_, _| Ok(Value::Null)),
        Effect::lookup("pg_last_wal_replay_lsn() -> pg_lsn", |_, _| Ok(Value::Null)),
    ]
}

impl Context<'_> {
    pub(crate) fn tables_of_publication(&self, name: &str) -> Result<Vec<u32>> {
        let catalog = self.catalog();
        catalog.replication().publications.get(name).ok_or_else(|| no_such_publication(name))?;
        let listed = catalog.tables().filter(|table| {
            catalog.publications_of(table).iter().any(|it| it.name == name && it.lists(table))
        });
        Ok(listed.map(|it| it.oid.0).collect())
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn slot_at(name: &Value, position: Lsn, field: &str) -> Result<Value> {
    let fields = [(Type::Name, name.clone()), (Type::PgLsn, position.into())];
    Value::named_record(
        fields,
        Some(std::sync::Arc::new(["slot_name", field].map(Into::into).into())),
    )
}

async fn create_slot(arguments: &[Value], context: &mut Context<'_>) -> Result<Value> {
    let name = text(&arguments[0]);
    admit_slot(name, text(&arguments[1]))?;
    if arguments[2..].contains(&Value::Bool(true)) {
        return Err(Error::unsupported("making a temporary or two-phase slot with this function"));
    }
    if context.kv.has_writes() {
        let message =
            "cannot create logical replication slot in transaction that has performed writes";
        return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
    }
    let role = context.role();
    context.session.bar_repetition()?;
    slot_at(&arguments[0], context.session.create_slot(name, role).await?, "lsn")
}

fn members(context: &Context<'_>, sheet: &mut Sheet, is_meant: fn(&Entry) -> bool) {
    for publication in context.catalog().replication().publications.values() {
        for (&member, &oid) in &publication.members {
            if context.catalog().entry(member).is_some_and(is_meant) {
                sheet.push(values![oid, publication.oid, member]);
            }
        }
    }
}

fn pg_publication_tables(context: &Context<'_>, sheet: &mut Sheet) {
    let catalog = context.catalog();
    for table in catalog.tables() {
        for coverage in catalog.publications_of(table).iter().filter(|it| it.lists(table)) {
            let columns = table.columns.iter().map(|it| Value::text(&*it.name)).collect();
            let schema = &*catalog.schema(table.schema).name;
            sheet.push(values![
                coverage.name,
                schema,
                &*table.name,
                Value::array(Type::Name, columns)
            ]);
        }
    }
}

async fn pg_replication_slots(context: &mut Context<'_>, sheet: &mut Sheet) -> Result<()> {
    for slot in context.session.slots().await? {
        sheet.push(values![
            slot.name,
            PLUGIN,
            super::SHOWN_DATABASE,
            context.session.database(),
            slot.is_temporary,
            slot.active_pid.is_some(),
            slot.active_pid,
            slot.restart,
            slot.confirmed,
            if slot.is_lost { "lost" } else { "reserved" },
            (!slot.is_lost).then_some(slot.safe_bytes as i64),
        ]);
    }
    Ok(())
}
