//! Every setting, and the values that it takes. A new setting is one line here.

use rookery_value::IntervalStyle;

use super::kind::Kind::{self, *};
use super::{IDEMPOTENCY_KEY, RETIRE_CONNECTION};

pub struct Definition {
    /// As `SHOW` spells it.
    pub name: &'static str,
    pub default: &'static str,
    pub kind: Kind,
}

/// The settings that a client is told of whenever they change.
pub const REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "datestyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "intervalstyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "timezone",
];

const LEVELS: Kind =
    OneOf(&["serializable", "repeatable read", "read committed", "read uncommitted"]);
const SEVERITIES: Kind = OneOf(&[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
    "error",
]);
const PLAIN_LOCALE: Kind = Only(&["C", "POSIX", "C.UTF-8", "C.utf8", "en_US.UTF-8", "en_US.utf8"]);
const COST: Kind = Real(0, None);
const WORKERS: Kind = Integer(0, 1024);
const COUNT: Kind = Integer(0, i32::MAX);

const fn setting(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind }
}

pub const TABLE: &[Definition] = &[
    // What Rookery acts on.
    setting("application_name", "", Kind::Label),
    setting("check_function_bodies", "on", Flag),
    setting("client_encoding", "UTF8", Encoding),
    setting("client_min_messages", "notice", SEVERITIES),
    setting("DateStyle", "ISO, MDY", DateStyle),
    setting("default_text_search_config", "pg_catalog.english", SearchConfiguration),
    setting("default_transaction_read_only", "off", Flag),
    setting("extra_float_digits", "1", Integer(-15, 3)),
    setting("idle_in_transaction_session_timeout", "0", Milliseconds),
    setting("idle_session_timeout", "0", Milliseconds),
    setting("IntervalStyle", "postgres", OneOf(&IntervalStyle::NAMES)),
    setting("lock_timeout", "0", Milliseconds),
    setting(IDEMPOTENCY_KEY, "", Text),
    setting(RETIRE_CONNECTION, "database", OneOf(&["database", "auto", "off", "always"])),
    setting("search_path", "\"$user\", public", Names),
    setting("role", "none", Role),
    setting("row_security", "on", Flag),
    setting("session_authorization", "", Role),
    setting("statement_timeout", "0", Milliseconds),
    setting("tcp_keepalives_count", "0", COUNT),
    setting("tcp_keepalives_idle", "0", Ticks(1000)),
    setting("tcp_keepalives_interval", "0", Ticks(1000)),
    setting("tcp_user_timeout", "0", Ticks(1)),
    setting("TimeZone", "UTC", Zone),
    setting("transaction_read_only", "off", Flag),
    setting("transaction_timeout", "0", Milliseconds),
    // Whatever these ask for, a transaction is serializable and a commit is durable.
    setting("default_transaction_deferrable", "off", Flag),
    setting("default_transaction_isolation", "read committed", LEVELS),
    setting("transaction_deferrable", "off", Flag),
    setting("transaction_isolation", "read committed", LEVELS),
    setting("synchronous_commit", "on", FlagOr(&["local", "remote_write", "remote_apply"])),
    // Where another value would change answers, it is refused.
    setting("array_nulls", "on", Always),
    setting("backslash_quote", "safe_encoding", Only(&["safe_encoding", "on"])),
    setting("bytea_output", "hex", OneOf(&["hex", "escape"])),
    setting("default_table_access_method", "heap", Only(&["heap"])),
    setting("default_tablespace", "", Only(&["", "pg_default"])),
    setting("default_with_oids", "off", Always),
    setting("lc_messages", "C", PLAIN_LOCALE),
    setting("lc_monetary", "C", PLAIN_LOCALE),
    setting("lc_numeric", "C", PLAIN_LOCALE),
    setting("lc_time", "C", PLAIN_LOCALE),
    setting("password_encryption", "scram-sha-256", Only(&["scram-sha-256"])),
    setting("quote_all_identifiers", "off", Always),
    setting("session_replication_role", "origin", Only(&["origin"])),
    setting("standard_conforming_strings", "on", Always),
    setting("transform_null_equals", "off", Always),
    // Advice that no answer depends on.
    setting("constraint_exclusion", "partition", FlagOr(&["partition"])),
    setting("cpu_index_tuple_cost", "0.005", COST),
    setting("cpu_operator_cost", "0.0025", COST),
    setting("cpu_tuple_cost", "0.01", COST),
    setting("cursor_tuple_fraction", "0.1", Real(0, Some(1))),
    setting("deadlock_timeout", "1s", Milliseconds),
    setting("default_statistics_target", "100", Integer(1, 10_000)),
    setting("default_toast_compression", "pglz", OneOf(&["pglz", "lz4"])),
    setting("effective_cache_size", "4GB", Blocks(1)),
    setting("effective_io_concurrency", "1", Integer(0, 1000)),
    setting("enable_async_append", "on", Flag),
    setting("enable_bitmapscan", "on", Flag),
    setting("enable_gathermerge", "on", Flag),
    setting("enable_hashagg", "on", Flag),
    setting("enable_hashjoin", "on", Flag),
    setting("enable_incremental_sort", "on", Flag),
    setting("enable_indexonlyscan", "on", Flag),
    setting("enable_indexscan", "on", Flag),
    setting("enable_material", "on", Flag),
    setting("enable_memoize", "on", Flag),
    setting("enable_mergejoin", "on", Flag),
    setting("enable_nestloop", "on", Flag),
    setting("enable_parallel_append", "on", Flag),
    setting("enable_parallel_hash", "on", Flag),
    setting("enable_partition_pruning", "on", Flag),
    setting("enable_partitionwise_aggregate", "off", Flag),
    setting("enable_partitionwise_join", "off", Flag),
    setting("enable_seqscan", "on", Flag),
    setting("enable_sort", "on", Flag),
    setting("enable_tidscan", "on", Flag),
    setting("escape_string_warning", "on", Flag),
    setting("force_parallel_mode", "off", FlagOr(&["regress"])),
    setting("from_collapse_limit", "8", Integer(1, i32::MAX)),
    setting("geqo", "on", Flag),
    setting("geqo_threshold", "12", Integer(2, i32::MAX)),
    setting("gin_fuzzy_search_limit", "0", COUNT),
    setting("hash_mem_multiplier", "2", Real(1, Some(1000))),
    setting("jit", "off", Flag),
    setting("jit_above_cost", "100000", Real(-1, None)),
    setting("jit_inline_above_cost", "500000", Real(-1, None)),
    setting("jit_optimize_above_cost", "500000", Real(-1, None)),
    setting("join_collapse_limit", "8", Integer(1, i32::MAX)),
    setting("maintenance_work_mem", "64MB", Kilobytes(1024)),
    setting("max_parallel_maintenance_workers", "0", WORKERS),
    setting("max_parallel_workers", "0", WORKERS),
    setting("max_parallel_workers_per_gather", "0", WORKERS),
    setting("min_parallel_index_scan_size", "512kB", Blocks(0)),
    setting("min_parallel_table_scan_size", "8MB", Blocks(0)),
    setting("parallel_leader_participation", "on", Flag),
    setting("parallel_setup_cost", "1000", COST),
    setting("parallel_tuple_cost", "0.1", COST),
    setting("plan_cache_mode", "auto", OneOf(&["auto", "force_generic_plan", "force_custom_plan"])),
    setting("random_page_cost", "4", COST),
    setting("seq_page_cost", "1", COST),
    setting("synchronize_seqscans", "on", Flag),
    setting("temp_buffers", "8MB", Blocks(100)),
    setting("work_mem", "4MB", Kilobytes(64)),
    setting("xmloption", "content", OneOf(&["content", "document"])),
    // Facts.
    setting("block_size", "8192", Fixed),
    // pg_recvlogical makes its files with it.
    setting("data_directory_mode", "0700", Fixed),
    setting("in_hot_standby", "off", Fixed),
    setting("integer_datetimes", "on", Fixed),
    setting("is_superuser", "off", Fixed),
    setting("lc_collate", "C", Fixed),
    setting("lc_ctype", "C", Fixed),
    setting("max_connections", "5000", Fixed),
    setting("max_identifier_length", "63", Fixed),
    setting("max_index_keys", "32", Fixed),
    setting("max_prepared_transactions", "0", Fixed),
    setting("max_replication_slots", "32", Fixed),
    setting("server_encoding", "UTF8", Fixed),
    setting("server_version", "15.8 (Rookery)", Fixed),
    setting("server_version_num", "150008", Fixed),
    setting("wal_level", "logical", Fixed),
    setting("wal_segment_size", "16MB", Fixed),
];

pub fn find(name: &str) -> Option<&'static Definition> {
    TABLE.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}
