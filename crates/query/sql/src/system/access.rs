//! What describes roles, grants and policies.

use rookery_function::quote_identifier;
use rookery_value::{Error, Result, SqlState, Timestamp, Type, Value};

use super::class::Class;
use super::information_schema::{path_of, yes};
use super::{Sheet, SystemTable, each, function, query, spelling, values, whole};
use crate::Context;
use crate::catalog::{Acl, Oid, Relation, Roles, Securable, Table, View, privilege};
use crate::ddl::formula;
use crate::ddl::respell::{Edits, is_name};
use crate::expr::Effect;
use crate::tree;

/// A row of `pg_default_acl` has no oid of its own, and is numbered from here.
const FIRST_DEFAULT_ACL: u32 = 3 << 30;

/// Nobody may read it, but tools name it.
pub const PG_AUTHID: Oid = Oid(1260);

pub fn tables() -> Vec<SystemTable> {
    let of_tables =
        "grantor name, grantee name, table_catalog name, table_schema name, table_name name,
        privilege_type varchar, is_grantable varchar, with_hierarchy varchar";
    vec![
        whole(12000, "pg_roles",
            "rolname name, rolsuper bool = f, rolinherit bool, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
             rolreplication bool, rolconnlimit int4 = -1, rolpassword text = ********, rolvaliduntil timestamptz,
             rolbypassrls bool, rolconfig _text, oid oid", pg_roles),
        SystemTable::new(PG_AUTHID.0, "pg_authid",
            "oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
             rolreplication bool, rolbypassrls bool, rolconnlimit int4, rolpassword text, rolvaliduntil timestamptz",
            super::Body::Live(|_, _| Box::pin(async { Err(crate::role::denied("permission denied for table pg_authid")) }))),
        whole(1261, "pg_auth_members", "roleid oid, member oid, grantor oid, admin_option bool", |context, sheet| {
            for (&member, role) in &context.catalog().roles().by_oid {
                role.member_of.iter().for_each(|(&group, &is_admin)| sheet.push(values![group, member, Roles::OWNER, is_admin]));
            }
        }),
        whole(2964, "pg_db_role_setting", "setdatabase oid, setrole oid, setconfig _text", |context, sheet| {
            for (scope, list) in context.catalog().roles().setting_lists() {
                let database = if scope.is_in_database { super::SHOWN_DATABASE } else { Oid(0) };
                configuration(context, &list).into_iter().for_each(|it| sheet.push(values![database, scope.role, it]));
            }
        }),
        whole(826, "pg_default_acl", "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _text", |context, sheet| {
            for ((&(role, schema, kind), acl), oid) in context.catalog().roles().defaults.iter().zip(FIRST_DEFAULT_ACL..) {
                let letter = ["r", "S", "f", "T", "n", "d"][kind as usize];
                sheet.push(values![oid, role, schema.unwrap_or(Oid(0)), letter, shown(context, acl)]);
            }
        }),
        each(3256, "pg_policy", "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid,
             polqual text, polwithcheck text", pg_policy),
        query(12018, "pg_policies",
            "schemaname name, tablename name, policyname name, permissive text, roles _name, cmd text, qual text, with_check text",
            "SELECT nspname, relname, polname, CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
                 CASE WHEN polroles = '{0}' THEN '{public}'::name[]
                     ELSE ARRAY(SELECT rolname FROM pg_roles WHERE oid = ANY (polroles) ORDER BY 1) END,
                 CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
                 pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)
             FROM pg_policy JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = relnamespace"),
        each(13015, "table_privileges", of_tables, table_privileges),
        each(13016, "role_table_grants", of_tables, table_privileges),
    ]
}

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::lookup("current_user() -> name", |_, c| Ok(c.role_name(c.try_role()?).into())),
        Effect::lookup("getpgusername() -> name", |_, c| Ok(c.role_name(c.try_role()?).into())),
        Effect::lookup("session_user() -> name", |_, c| Ok(c.role_name(c.session_role()?).into())),
        Effect::lookup("pg_get_userbyid(oid) -> name", |a, c| {
            let role = function::oid(&a[0]);
            Ok(c.role_name(role)
                .map_or_else(|| format!("unknown (OID={})", role.0), String::from)
                .into())
        }),
        Effect::lookup("acldefault(char, oid) -> _text", |a, c| {
            let kind = match function::text(&a[0]) {
                "r" => Securable::Relation,
                "s" => Securable::Sequence,
                "n" => Securable::Schema,
                "d" => Securable::Database,
                "f" => Securable::Routine,
                "l" | "T" => Securable::Type,
                _ => return Ok(shown(c, &Acl::default())),
            };
            Ok(shown(c, &kind.default_acl(function::oid(&a[1]))))
        }),
        Effect::of_catalog("shobj_description(oid, name) -> text", |a, c| {
            Ok(c.catalog()
                .roles()
                .by_oid
                .get(&function::oid(&a[0]))
                .and_then(|it| it.comment.as_deref())
                .into())
        }),
    ]
}

/// As an array of `aclitem`.
pub fn shown(context: &Context<'_>, acl: &Acl) -> Value {
    let name = |role| match context.role_name(role).unwrap_or_default() {
        plain if plain.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') => {
            plain.to_owned()
        }
        odd => format!("\"{}\"", odd.replace('"', "\"\"")),
    };
    let items = acl.0.iter().map(|item| {
        let letters = privilege::each(item.privileges).flat_map(|(bit, letter, _)| {
            [Some(letter), (item.grantable & bit != 0).then_some('*')]
        });
        format!(
            "{}={}/{}",
            name(item.grantee),
            String::from_iter(letters.flatten()),
            name(item.grantor)
        )
        .into()
    });
    Value::array(Type::Text, items.collect())
}

/// The rows of `aclexplode` for an item that [`shown`] has written.
pub(crate) fn explode(context: &Context<'_>, item: &str) -> Result<Vec<Value>> {
    let mut is_quoted = false;
    let parts = item.split(|it| {
        is_quoted ^= it == '"';
        !is_quoted && matches!(it, '=' | '/')
    });
    let [grantee, letters, grantor] = Vec::from_iter(parts)[..] else {
        let message = format!("invalid input syntax for type aclitem: \"{item}\"");
        return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
    };
    let role = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        _ if name.is_empty() => Ok(Roles::PUBLIC),
        inner => context.role_named(&inner.unwrap_or(name).replace("\"\"", "\"")),
    };
    let (grantor, grantee) = (role(grantor)?, role(grantee)?);
    let row = |(_, letter, name): (_, char, &str)| {
        let is_grantable = letters.contains(&format!("{letter}*"));
        let types = [Type::Oid, Type::Oid, Type::Text, Type::Bool];
        Value::record(types.into_iter().zip(values![grantor, grantee, name, is_grantable]))
    };
    privilege::each(!0).filter(|it| letters.contains(it.1)).map(row).collect()
}

/// That of an object, which is null for the default.
pub fn acl_of(context: &Context<'_>, object: Oid) -> Value {
    context.catalog().security(object).acl.as_ref().map(|it| shown(context, it)).into()
}

/// As `pg_db_role_setting` shows it, unless there is nothing to show.
fn configuration(context: &Context<'_>, list: &[(String, String)]) -> Option<Value> {
    let known = context.session.all_settings();
    let item = |(name, value): &(String, String)| {
        let name = known
            .iter()
            .find(|it| it.name.eq_ignore_ascii_case(name))
            .map_or(&**name, |it| it.name);
        format!("{name}={value}").into()
    };
    let valid = list.iter().filter(|it| !context.session.is_out_of_range(&it.0, &it.1));
    let items = Vec::from_iter(valid.map(item));
    (!items.is_empty()).then(|| Value::array(Type::Text, items))
}

fn pg_roles(context: &Context<'_>, sheet: &mut Sheet) {
    let lists = context.catalog().roles().setting_lists();
    for (&oid, role) in &context.catalog().roles().by_oid {
        let settings =
            lists.get(&crate::catalog::SettingScope { role: oid, is_in_database: false });
        sheet.push(values![
            context.role_name(oid),
            role.inherits,
            role.creates_roles,
            role.creates_databases,
            role.can_log_in,
            context.catalog().may_replicate(oid),
            role.valid_until.map(Timestamp),
            role.bypasses_row_security,
            settings.and_then(|it| configuration(context, it)),
            oid,
        ]);
    }
}

fn pg_policy(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for policy in &table.policies {
        let letters = String::from_iter(privilege::each(policy.commands).map(|it| it.1));
        // A condition that cannot be restated must not pass for none, so it is shown as a query, which no restore takes.
        let [using, check] = [&policy.using, &policy.check].map(|text| {
            text.as_ref().map(|it| {
                spelling::stored(
                    &condition(context, table, it).unwrap_or(it.sql.clone()),
                    Type::Bool,
                )
            })
        });
        sheet.push(values![
            policy.oid,
            &*policy.name,
            table.oid,
            if letters.len() == 1 { &letters } else { "*" },
            policy.is_permissive,
            Value::array(Type::Oid, policy.roles.iter().map(|&it| it.into()).collect()),
            using,
            check,
        ]);
    }
}

/// In the names of today. If the table or its columns have others by now, a subquery gives them their old ones.
fn condition(context: &Context<'_>, table: &Table, text: &View) -> Result<String> {
    let statement = rookery_syntax::parse(&super::view::restated(context, text)?)?;
    let node = tree::given(formula::select_in(&statement)?.where_clause.as_deref())?;
    let (sql, words) = (formula::expression_text(node)?, formula::qualified_columns(node)?);
    let is_named =
        |name: &str| words.iter().any(|it| it.0 == name || it.1.as_deref() == Some(name));
    let then = tree::given(text.sources.iter().find(|it| it.oid == table.oid))?;
    let columns = table
        .columns
        .iter()
        .filter_map(|now| Some((&now.name, &then.columns.iter().find(|it| it.0 == now.id)?.1)));
    let columns = Vec::from_iter(columns.filter(|it| is_named(it.1)));
    if columns.iter().all(|it| it.0 == it.1) && (then.name == table.name || !is_named(&then.name)) {
        return Ok(sql);
    }
    // Its whole row becomes a column of the subquery, under the name that the table had.
    let has_row =
        words.contains(&(then.name.clone(), None)) && columns.iter().all(|it| *it.1 != then.name);
    let mut edits = Edits::to(&sql);
    for tokens in edits.tokens().windows(3).filter(|_| has_row) {
        if let [(_, name), (dot, "."), (star, "*")] = tokens
            && is_name(name, &then.name)
        {
            edits.replace(dot.start..star.end, "");
        }
    }
    let (sql, row) = (edits.apply(), has_row.then_some((&table.name, &then.name)));
    let list = Vec::from_iter(
        columns
            .iter()
            .chain(&row)
            .map(|it| format!("{} AS {}", quote_identifier(it.0), quote_identifier(it.1))),
    );
    Ok(format!(
        "EXISTS (SELECT FROM (SELECT {}) {} WHERE {sql})",
        list.join(", "),
        quote_identifier(&then.name)
    ))
}

fn table_privileges(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Table(_) | Relation::View(_)) = class else { return };
    let (catalog, asker) = (context.catalog(), context.role());
    let security = catalog.security(class.oid());
    let concerns_asker = |role| catalog.roles().has_privileges_of(asker, role);
    for item in security
        .grants()
        .0
        .iter()
        .filter(|it| concerns_asker(it.grantee) || concerns_asker(it.grantor))
    {
        for (bit, _, name) in privilege::each(item.privileges) {
            let roles = values![
                context.role_name(item.grantor),
                context.role_name(item.grantee).unwrap_or("PUBLIC")
            ];
            let is_grantable = item.grantable & bit != 0 || item.grantee == security.owner;
            let rest = values![name, yes(is_grantable), yes(bit == privilege::SELECT)];
            sheet.push(roles.into_iter().chain(path_of(context, class)).chain(rest));
        }
    }
}
