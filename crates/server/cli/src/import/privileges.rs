//! What the source grants to everybody, and has taken from them.
//!
//! Roles are not imported, and the new database's owner owns every object. So the privileges of `PUBLIC` are brought,
//! and whatever would let somebody do more than at the source is refused.

use anyhow::Result;
use postgres_protocol::escape::escape_identifier;

use super::rules::Rule;
use super::source::{NAME, RELATIONS, Source};

const IS_OWN_SCHEMA: &str = "nspname !~ '^pg_' AND nspname <> 'information_schema'";
/// Whether the policies of the table `c` bind the role `r` otherwise than they bind an owner.
const IS_POLICED_OTHERWISE: &str = "c.relrowsecurity AND c.relforcerowsecurity <>
    (NOT (r.rolsuper OR r.rolbypassrls) AND (c.relforcerowsecurity OR NOT pg_has_role(r.oid, c.relowner, 'USAGE')))";

/// Those from `PUBLIC` of which `pg_dump` says nothing, each with a key, a title and a reason.
const UNDUMPED_REVOCATIONS: &str = "SELECT name::text, title, 'it is revoked from PUBLIC, and here it cannot be'
    FROM (SELECT lanname, 'language sql', lanacl FROM pg_language WHERE lanname = 'sql'
        UNION ALL SELECT nspname, 'schema ' || nspname, nspacl FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema')
        UNION ALL SELECT relname, 'relation ' || oid::regclass, relacl FROM pg_class
            WHERE relnamespace = to_regnamespace('information_schema')
        UNION ALL SELECT typname, 'the row type of ' || c.oid::regclass, typacl FROM pg_type JOIN pg_class c ON c.oid = typrelid
            WHERE relkind <> 'c'
    ) objects (name, title, acl)
    WHERE acl IS NOT NULL AND 0 NOT IN (SELECT grantee FROM aclexplode(nullif(acl, '{}')))";

/// The same for `gen_salt(text)`, which here is `gen_salt(text, integer)` with a default, and has its privileges.
const REVOKED_OVERLOAD: &str = "SELECT 'gen_salt', 'function gen_salt(text)',
        'it is revoked from PUBLIC, and here it is one with gen_salt(text, integer); revoke that too'
    FROM pg_proc p JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e') WHERE proname = 'gen_salt'
    HAVING bool_and(has_function_privilege('public', p.oid, 'EXECUTE') = (pronargs = 2))";

/// For a line that `pg_dump` has written under a title such as `acl public.FUNCTION total(a integer)`.
pub fn of_public(title: &str, statement: &str, of_extensions: &[String]) -> Option<Rule> {
    let statement = statement.strip_suffix(';')?;
    let name = title.split('(').next()?.rsplit(' ').next()?;
    let is_grant = statement.ends_with(" TO PUBLIC");
    let rule = Rule::new(name.trim_matches('"'), statement.into(), Ok(statement.into()));
    // What is built in here is open to all. And nobody can call the many inner functions of an extension, which Rookery lacks.
    let is_dispensable = is_grant && title.starts_with("acl pg_catalog.")
        || statement.contains(" ON FUNCTION ") && of_extensions.contains(&rule.key);
    (is_grant || statement.ends_with(" FROM PUBLIC")).then_some(Rule { is_dispensable, ..rule })
}

impl Source<'_> {
    /// Those that are not in a dump of the schema, for the new `database`.
    pub fn privileges(&mut self, database: &str) -> Result<Vec<Rule>> {
        let mut rules = Vec::new();
        for statement in [self.of_database(database)?, self.defaults()?].concat() {
            rules.push(Rule::new("privileges", statement.clone(), Ok(statement)));
        }
        for query in [
            revocations_from_owners(),
            code_of_other_roles(),
            UNDUMPED_REVOCATIONS.into(),
            REVOKED_OVERLOAD.into(),
        ] {
            let rows = self.client.query(&query, &[])?;
            rules.extend(rows.iter().map(|it| Rule::new(it.get(0), it.get(1), Err(it.get(2)))));
        }
        rules.extend(self.other_roles()?);
        Ok(rules)
    }

    /// Their names.
    pub fn functions_of_extensions(&mut self) -> Result<Vec<String>> {
        self.texts(
            "SELECT DISTINCT proname::text FROM pg_proc p JOIN pg_depend ON (classid, objid) = (p.tableoid, p.oid)
             WHERE deptype = 'e' AND pronamespace <> 'pg_catalog'::regnamespace",
        )
    }

    /// Of the database itself, and of the schema `public`, whose default depends on the version.
    fn of_database(&mut self, database: &str) -> Result<Vec<String>> {
        let query = "SELECT format(CASE WHEN is_held THEN 'GRANT %s ON %s TO PUBLIC' ELSE 'REVOKE %s ON %s FROM PUBLIC' END,
                privilege, object)
            FROM (SELECT privilege, 'DATABASE ' || $1, has_database_privilege('public', current_database(), privilege)
                    FROM unnest(ARRAY['CONNECT', 'TEMPORARY', 'CREATE']) privilege
                UNION ALL SELECT privilege, 'SCHEMA public', has_schema_privilege('public', oid, privilege)
                    FROM pg_namespace, unnest(ARRAY['USAGE', 'CREATE']) privilege WHERE nspname = 'public'
            ) held (privilege, object, is_held) WHERE is_held = (privilege = 'CREATE')";
        let rows = self.client.query(query, &[&escape_identifier(database)])?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    /// The owner stands for the importing role and the source's owner, and in what is revoked for all who own an object.
    fn defaults(&mut self) -> Result<Vec<String>> {
        self.texts(
            "WITH own AS (SELECT * FROM pg_database WHERE datname = current_database()),
             defaults AS (SELECT *, defaclnamespace = 0 AND defaclobjtype IN ('f', 'T') AS is_granted_anyway,
                     pg_get_userbyid(defaclrole) = session_user OR defaclrole = (SELECT datdba FROM own) AS is_owners
                 FROM pg_default_acl JOIN (VALUES ('r', 'TABLES'), ('S', 'SEQUENCES'), ('f', 'FUNCTIONS'), ('T', 'TYPES'),
                     ('n', 'SCHEMAS')) kinds (letter, kind) ON letter = defaclobjtype::text)
             SELECT format('ALTER DEFAULT PRIVILEGES REVOKE ALL ON %s FROM PUBLIC', kind) FROM defaults
                 WHERE is_granted_anyway AND 0 NOT IN (SELECT grantee FROM aclexplode(nullif(defaclacl, '{}')))
                     AND (is_owners OR defaclrole IN (
                         SELECT refobjid FROM pg_shdepend WHERE deptype = 'o' AND dbid = (SELECT oid FROM own)
                             AND classid <> 'pg_default_acl'::regclass))
             UNION SELECT format('ALTER DEFAULT PRIVILEGES%s GRANT %s ON %s TO PUBLIC',
                     ' IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace, privilege_type, kind)
                 FROM defaults, aclexplode(nullif(defaclacl, '{}'))
                 WHERE is_owners AND NOT is_granted_anyway AND grantee = 0 AND privilege_type <> 'MAINTAIN'",
        )
    }

    fn other_roles(&mut self) -> Result<Option<Rule>> {
        let names = self.texts(
            "SELECT quote_ident(rolname) FROM pg_roles r, pg_database d
             WHERE datname = current_database() AND rolname <> session_user AND (
                 r.oid IN (SELECT setrole FROM pg_db_role_setting WHERE setdatabase = d.oid)
                 OR r.oid IN (SELECT refobjid FROM pg_shdepend
                     WHERE (deptype = 'a' OR refobjid IN (SELECT setrole FROM pg_db_role_setting WHERE setdatabase = 0))
                         AND (dbid = d.oid OR (classid, objid) = (d.tableoid, d.oid))))
             ORDER BY 1",
        )?;
        let title = format!("what is granted to or set for {}", names.join(", "));
        let rule = Rule::new("roles", title, Err("roles are not imported".into()));
        Ok((!names.is_empty()).then_some(Rule { is_dispensable: true, ..rule }))
    }
}

/// It gives a key, a title and a reason for each object.
fn revocations_from_owners() -> String {
    format!(
        "SELECT name::text, title, format('its owner lacks %s, and here the owner has every privilege; grant that again',
                 string_agg(usual.privilege_type, ', '))
         FROM (SELECT relname, 'relation ' || {NAME}, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END, relowner, relacl FROM {RELATIONS}
             UNION ALL SELECT proname, 'function ' || oid::regprocedure, 'f', proowner, proacl FROM pg_proc
             UNION ALL SELECT typname, 'type ' || oid::regtype, 'T', typowner, typacl FROM pg_type WHERE typacl IS NOT NULL
             UNION ALL SELECT nspname, 'schema ' || oid::regnamespace, 'n', nspowner, nspacl FROM pg_namespace
             UNION ALL SELECT datname, 'the database', 'd', datdba, datacl FROM pg_database WHERE datname = current_database()
             UNION ALL SELECT 'privileges', 'the default for a new object', replace(defaclobjtype::text, 'S', 's'), defaclrole, defaclacl
                 FROM pg_default_acl WHERE defaclnamespace = 0
         ) objects (name, title, kind, owner, acl) JOIN pg_roles r ON r.oid = owner, aclexplode(acldefault(kind::\"char\", owner)) usual
         WHERE acl IS NOT NULL AND NOT rolsuper AND pg_has_role(owner, 'USAGE')
             AND usual.grantee = owner AND usual.privilege_type <> 'MAINTAIN'
             AND NOT EXISTS (SELECT FROM aclexplode(nullif(acl, '{{}}')) held WHERE held.privilege_type = usual.privilege_type
                 AND CASE held.grantee WHEN 0 THEN true ELSE pg_has_role(owner, held.grantee, 'USAGE') END)
         GROUP BY 1, 2 ORDER BY 2"
    )
}

/// The same, for the functions and views that act as a role which does not see what the owner will.
fn code_of_other_roles() -> String {
    let reason = "format('it acts as %I, and would act as the owner, who has other privileges; give it to the owner of the tables', rolname)";
    format!(
        "SELECT proname::text, 'function ' || p.oid::regprocedure, {reason}
             FROM pg_proc p JOIN pg_roles r ON r.oid = proowner JOIN pg_namespace home ON home.oid = pronamespace
             WHERE prosecdef AND rolname <> session_user AND {IS_OWN_SCHEMA} AND EXISTS (SELECT FROM {RELATIONS}
                 WHERE relkind IN ('r', 'p') AND (NOT pg_has_role(r.oid, relowner, 'USAGE') OR {IS_POLICED_OTHERWISE}))
         UNION ALL SELECT v.relname::text, 'view ' || v.oid::regclass, {reason}
             FROM pg_class v JOIN pg_roles r ON r.oid = v.relowner JOIN pg_namespace home ON home.oid = v.relnamespace
             WHERE v.relkind IN ('v', 'm') AND rolname <> session_user AND {IS_OWN_SCHEMA}
                 AND NOT EXISTS (SELECT FROM pg_options_to_table(v.reloptions)
                     WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
                 AND EXISTS (SELECT FROM pg_rewrite w JOIN pg_depend ON (classid, objid, refclassid) = (w.tableoid, w.oid, v.tableoid)
                     JOIN pg_class c ON c.oid = refobjid AND c.oid <> v.oid AND c.relkind IN ('r', 'p', 'v', 'm')
                     WHERE ev_class = v.oid AND (NOT has_any_column_privilege(r.oid, c.oid, 'SELECT') OR {IS_POLICED_OTHERWISE}))"
    )
}
