//! What describes triggers.

use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_value::{Type, Value};

use super::class::{Class, number};
use super::{Sheet, SystemTable, definition, each, function, spelling, values};
use crate::Context;
use crate::catalog::{Oid, Relation, Table, Timing, Trigger, TriggerEvent};
use crate::ddl::formula::quoted;
use crate::expr::Effect;

pub fn tables() -> Vec<SystemTable> {
    vec![
        each(
            2620,
            "pg_trigger",
            "oid oid, tgrelid oid, tgparentid oid = 0, tgname name, tgfoid oid, tgtype int2,
             tgenabled char, tgisinternal bool = f, tgconstrrelid oid = 0, tgconstrindid oid = 0,
             tgconstraint oid, tgdeferrable bool, tginitdeferred bool, tgnargs int2,
             tgattr int2vector, tgargs bytea, tgqual text, tgoldtable name, tgnewtable name",
            pg_trigger,
        ),
        each(
            13103,
            "triggers",
            "trigger_catalog name, trigger_schema name, trigger_name name,
             event_manipulation varchar, event_object_catalog name, event_object_schema name,
             event_object_table name, action_order int4, action_condition varchar,
             action_statement varchar, action_orientation varchar, action_timing varchar,
             action_reference_old_table name, action_reference_new_table name,
             action_reference_old_row name = null, action_reference_new_row name = null,
             created timestamptz = null",
            triggers,
        ),
    ]
}

pub fn functions() -> Vec<Effect> {
    vec![Effect::of_catalog("pg_get_triggerdef(oid, bool = false) -> text", |a, c| {
        let (found, pretty) =
            (c.catalog().trigger(function::oid(&a[0])), a.get(1) == Some(&Value::Bool(true)));
        Ok(found.map(|(table, trigger)| spell(c, table, trigger, pretty)).into())
    })]
}

fn pg_trigger(_: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    for trigger in class.as_table().into_iter().flat_map(|table| &table.triggers) {
        let events: i32 =
            trigger.events.iter().map(|&event| TriggerEvent::ALL[event as usize].1).sum();
        let [old, new] = trigger.transition_tables.clone();
        sheet.push(values![
            trigger.oid,
            class.oid(),
            &*trigger.name,
            trigger.function,
            events | i32::from(trigger.is_for_rows) | i32::from(trigger.is_before) << 1,
            trigger.enabled.to_string(),
            trigger.timing.map_or(Oid(0), |_| trigger.oid),
            trigger.timing.is_some_and(|it| it != Timing::NotDeferrable),
            trigger.timing == Some(Timing::InitiallyDeferred),
            trigger.arguments.len() as i64,
            Value::vector(
                Type::Int2,
                trigger.columns.iter().map(|&id| number(id).into()).collect()
            ),
            Vec::from_iter(trigger.arguments.iter().flat_map(|it| it.bytes().chain([0]))),
            trigger.condition.as_ref().map(|it| &*it.sql),
            old,
            new,
        ]);
        let theirs = class.as_table().and_then(|it| it.inherited_from(trigger.oid));
        theirs.inspect(|&it| sheet.amend("tgparentid", values![it]));
    }
}

fn triggers(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    let (database, schema) =
        (context.session.database(), context.names().schema_name(table.schema));
    for (position, trigger) in table.triggers.iter().enumerate() {
        for event in trigger.events.iter().filter(|&&event| event != TriggerEvent::Truncate) {
            let is_alike = |it: &&Trigger| words(it) == words(trigger) && it.events.contains(event);
            let ([timing, level], [old, new]) = (words(trigger), trigger.transition_tables.clone());
            sheet.push(values![
                database,
                schema,
                &*trigger.name,
                event.name(),
                database,
                schema,
                &*table.name,
                table.triggers[..=position].iter().filter(is_alike).count() as i64,
                trigger
                    .condition
                    .as_ref()
                    .map(|it| spelling::condition(context, table, &it.sql, false)),
                action(context, trigger),
                level,
                timing,
                old,
                new,
            ]);
        }
    }
}

fn words(trigger: &Trigger) -> [&'static str; 2] {
    [
        if trigger.is_before { "BEFORE" } else { "AFTER" },
        if trigger.is_for_rows { "ROW" } else { "STATEMENT" },
    ]
}

fn action(context: &Context<'_>, trigger: &Trigger) -> String {
    let name =
        context.catalog().routine(trigger.function).map(|it| context.names().routine_name(it));
    let name =
        name.or(crate::routine::built_in::built_in_trigger(trigger.function).map(String::from));
    let arguments = Vec::from_iter(trigger.arguments.iter().map(|it| quoted(it)));
    format!("EXECUTE FUNCTION {}({})", name.unwrap_or_default(), arguments.join(", "))
}

fn spell(context: &Context<'_>, table: &Arc<Table>, trigger: &Trigger, pretty: bool) -> String {
    let (names, class, [timing, level]) =
        (context.names(), Class::Own(Relation::Table(table)), words(trigger));
    let events = trigger.events.iter().map(|event| match event {
        TriggerEvent::Update if !trigger.columns.is_empty() => {
            format!(
                "UPDATE OF {}",
                definition::list(trigger.columns.iter().map(|&id| &*table.column(id).name))
            )
        }
        _ => event.name().to_owned(),
    });
    let mut text = format!(
        "CREATE {}TRIGGER {} {timing} {} ON {} ",
        trigger.timing.map_or("", |_| "CONSTRAINT "),
        quote_identifier(&trigger.name),
        Vec::from_iter(events).join(" OR "),
        if pretty { names.shortest(class) } else { names.qualified(class) },
    );
    text += match trigger.timing {
        Some(Timing::NotDeferrable) => "NOT DEFERRABLE INITIALLY IMMEDIATE ",
        Some(Timing::InitiallyImmediate) => "DEFERRABLE INITIALLY IMMEDIATE ",
        Some(Timing::InitiallyDeferred) => "DEFERRABLE INITIALLY DEFERRED ",
        None if trigger.transition_tables != [None, None] => "REFERENCING ",
        None => "",
    };
    for (age, name) in ["OLD", "NEW"].iter().zip(&trigger.transition_tables) {
        text.extend(
            name.as_ref().map(|name| format!("{age} TABLE AS {} ", quote_identifier(name))),
        );
    }
    text += &format!("FOR EACH {level} ");
    if let Some(condition) = &trigger.condition {
        text += &format!("WHEN ({}) ", spelling::condition(context, table, &condition.sql, pretty));
    }
    text + &action(context, trigger)
}
