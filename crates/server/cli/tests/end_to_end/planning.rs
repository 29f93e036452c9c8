//! Which rows a statement reads and locks, as the data decides. Each story runs whole and split.

use crate::altering::on_both;
use crate::harness::{connect, open_write, sql, try_sql};

/// The useless indexes are made first. Orders are done but for the last 20, and one buyer has a third.
const SHOP: &str = "
    create table sale (id int primary key, shop int, buyer int, at int, status text, code text);
    create index on sale (shop); create index on sale (status); create index on sale (buyer);
    create index on sale (at desc); create index on sale (code);
    insert into sale select n, 1, case when n % 3 = 0 then 0 else n / 4 end, n * 10,
        case when n > 5980 then 'open' else 'done' end, 'c' || n from generate_series(1, 6000) n;
    create table line (id int primary key, shop int, sale int);
    create index on line (shop); create index on line (sale);
    insert into line select n, 1, n / 2 from generate_series(1, 6000) n";

/// The rows that all its scans read.
fn rows_read(url: &str, statement: &str) -> u32 {
    let plan = sql(url, &format!("explain (analyze, costs off, summary off) {statement}"));
    let of_scan = |line: &str| {
        let (_, count) = line.split_once("read=").or(line.split_once("rows=")).unwrap();
        count.split(')').next().unwrap().parse::<u32>().unwrap()
    };
    plan.lines().filter(|line| line.contains(" Scan ")).map(of_scan).sum()
}

/// Whether `statement` would have to wait.
fn waits(url: &str, statement: &str) -> bool {
    let outcome =
        try_sql(url, &format!("begin; set local lock_timeout = 200; {statement}; rollback"));
    outcome.inspect_err(|it| assert_eq!(it.code().unwrap().code(), "55P03", "{it:?}")).is_err()
}

#[test]
fn a_statement_reads_by_the_index_that_leaves_the_fewest_rows() {
    on_both(|url| {
        sql(url, SHOP);
        for (statement, rows_max) in [
            ("select * from line where shop = 1 and sale = 7", 2),
            ("update line set shop = 1 where shop = 1 and sale = 7", 2),
            ("delete from line where shop = 1 and sale in (8, 9)", 4),
            (
                "select * from sale s join line l on (l.shop, l.sale) = (s.shop, s.id) where s.id = 5",
                3,
            ),
            (
                "select * from sale s left join line l on (l.shop, l.sale) = (s.shop, s.id) where s.id = 5",
                3,
            ),
            (
                "select (select count(*) from line where shop = s.shop and sale = s.id) from sale s where id = 5",
                3,
            ),
            ("select * from sale where status = 'done' and at between 30000 and 30100", 11),
            ("select * from sale where status = 'open' and at between 10 and 59000", 20),
            ("select * from sale where buyer = 0 and at > 59900", 10),
            ("select * from sale where buyer = 70 and at > 100", 4),
            ("select * from sale where status = 'done' order by at limit 5", 5),
            ("select * from sale where status = 'open' order by at limit 5", 20),
            ("select * from sale where status = 'open' order by id limit 5", 5),
            ("select * from sale where shop = 1 order by code desc, id desc limit 5", 5),
            (
                "select * from sale where (code, id) < ('c3', 3) order by code desc, id desc limit 5",
                6,
            ),
            ("select * from sale where shop = 1 and code like 'c555%'", 11),
        ] {
            let read = rows_read(url, statement);
            assert!(read <= rows_max, "{statement} read {read} rows");
        }
    });
}

const DOCUMENTS: &str = "
    create table doc (id int primary key, tags int[], body jsonb); create index on doc using gin (tags, body);
    insert into doc select n, array[n % 2, n + 10], jsonb_build_object('a', n % 500, 'b', n % 3)
        from generate_series(1, 3000) n";

#[test]
fn joins_groups_and_subqueries_read_little_more_than_they_give() {
    on_both(|url| {
        sql(url, SHOP);
        sql(url, DOCUMENTS);
        let counted = "select s.*, count(l.id) from sale s left join line l on l.sale = s.id";
        let with_line = "select * from sale s where exists (select from line where sale = s.id";
        for (statement, rows_max) in [
            (&*format!("{counted} group by s.id order by s.id limit 5"), 20),
            (&format!("{counted} group by s.id order by s.at limit 5"), 20),
            (&format!("{with_line} and id = 9)"), 2),
            (&format!("{with_line} and id = 9 limit 1)"), 3),
            ("select * from sale where buyer = 70 and id in (select sale from line)", 8),
            ("select * from sale where at = 50 or code = 'c77'", 2),
            ("update sale set shop = 1 where at = 50 or code = 'c77'", 2),
            ("select * from sale order by at, code limit 5", 6),
            ("select l.id from line l left join sale s on s.id = l.sale where l.id < 6", 5),
            (
                "select * from line l left join doc d on d.id = l.id join sale s on s.id = l.sale where s.code = 'c77'",
                5,
            ),
            ("select * from doc where tags && array[20, 30]", 2),
            ("select * from doc where tags @> array[1, 21]", 1),
            (r#"delete from doc where body @> '{"a": 7, "b": 1}'"#, 2),
        ] {
            let read = rows_read(url, statement);
            assert!((1..=rows_max).contains(&read), "{statement} read {read} rows");
        }
    });
}

/// Half of the entries are the second shop's, and half are early, but only 30 are both.
#[test]
fn a_range_that_only_seems_long_costs_no_scan_of_the_table_that_it_joins() {
    on_both(|url| {
        sql(
            url,
            "create table item (id int primary key, price int);
            insert into item select n, n % 7 from generate_series(1, 3000) n;
            create table entry (shop int, day int, id int, item int, primary key (shop, day, id));
            insert into entry select case when n < 9970 then 1 else 2 end, n / 500, n, n % 3000 + 1
                from generate_series(0, 19999) n",
        );
        let early = |shop| {
            format!(
                "select count(*), sum(price) from entry join item on item.id = item
                where shop = {shop} and day between 0 and 19"
            )
        };
        assert_eq!(rows_read(url, &early(2)), 60);
        assert_eq!([2, 1].map(|shop| sql(url, &early(shop))), ["30|95", "9970|29902"]);
    });
}

const BOTH: &str = "(select id, buyer as n from sale union all select id, sale from line) u";

#[test]
fn conditions_reach_indexes_however_they_are_written() {
    on_both(|url| {
        sql(url, SHOP);
        sql(url, "create table pair (a int, b int, c int, primary key (a, b)); create index on pair (c);
            insert into pair select n % 2, n, case when n < 4 then n end from generate_series(1, 3000) n;
            create index on pair ((-b))");
        let joined = "select * from line l left join sale s on s.id = l.sale where";
        for (statement, rows_max) in [
            (&*format!("select * from {BOTH} where n = 70"), 6),
            (&format!("select * from {BOTH} order by n desc limit 3"), 4),
            (&format!("select * from sale s join {BOTH} on n = s.id where at = 700"), 7),
            (&format!("{joined} s.code like 'c777%'"), 3),
            (&format!("{joined} s.code = 'c777' or s.at = 50"), 6),
            (&format!("{joined} s.id = 5 and l.shop = 1 or s.id = 6 and l.shop = 2"), 6),
            (
                "select * from line l, sale s where s.id = sale and at = 50 or s.id = sale and at = 60",
                6,
            ),
            ("select * from line l full join sale s on s.id = l.sale where s.id = 5", 3),
            (
                "select * from sale where (null::int is null or shop = 2) and (7 is null or id = 7)",
                1,
            ),
            ("select * from sale where 1 = 0", 0),
            ("select * from sale where id > 5 and id > 5998", 2),
            ("select id, sum(at) over (order by id) from sale order by id limit 5", 6),
            ("select exists (select from line order by id % 7)", 1),
            ("select * from pair where c is not null", 3),
            ("select * from pair where a in (0, 1) and b in (7, 8)", 2),
            ("delete from pair where (a, b) in (values (1, 7), (0, 8))", 4),
            ("delete from line where ctid in (select ctid from line order by id desc limit 3)", 6),
            ("delete from line where 1 = 0", 0),
            ("select * from sale where (not (at >= 30 or code is null)) = true", 2),
            ("select * from (select * from sale order by id) s order by id limit 2", 2),
            ("select * from (select -b as n from pair) s where n = -9", 1),
        ] {
            let read = rows_read(url, statement);
            assert!(read <= rows_max, "{statement} read {read} rows");
        }
    });
}

#[test]
fn a_range_that_proves_to_be_the_whole_table_is_given_up() {
    on_both(|url| {
        sql(url, SHOP);
        // A split commit is answered before its sizes are counted, and a plan for an empty table is not kept.
        assert_eq!(sql(url, "select count(*) from sale"), "6000");
        let query = "explain (analyze) select * from sale where shop = 1 and length(code) = 9";
        assert!(sql(url, query).contains("Index Scan"));
        assert!(sql(url, query).contains("Seq Scan"));
    });
}

#[test]
fn cascades_in_batches_see_what_the_statement_has_written() {
    on_both(|url| {
        sql(url, "create table p (id int primary key);
            create table c (id int primary key, a int references p on delete cascade,
                b int default 40 references p on delete set default, up int references c on delete cascade);
            create index on c (a); create index on c (b); create index on c (up);
            insert into p select generate_series(1, 700);
            insert into c select n, n, n % 600 + 1 from generate_series(1, 600) n;
            insert into c select -n, 700, null, n from generate_series(1, 600) n;
            insert into c values (0, 700, 20)");
        // The last row comes to refer to 40 after the children of 40 were first looked for.
        let error =
            try_sql(url, "update c set b = null where id > 0; delete from p where id <= 60")
                .unwrap_err();
        assert_eq!(error.code().unwrap().code(), "23503");
        sql(
            url,
            "delete from c where id = 0; alter table c alter b set default 700; delete from p where id <= 590",
        );
        for index in ["a", "up"] {
            let count =
                sql(url, &format!("select count(*) from c where {index} between 1 and 600"));
            assert_eq!(count, "10");
        }
        assert_eq!(sql(url, "select count(*), count(*) filter (where b = 700) from c"), "20|1");
    });
}

#[test]
fn a_plan_follows_the_data() {
    on_both(|url| {
        sql(
            url,
            "create table t (id int primary key, a int, b int); create index on t (a); create index on t (b)",
        );
        let query = "select * from t where a = 1 and b = 1";
        assert_eq!(rows_read(url, query), 0);
        sql(url, "insert into t select n, 1, n from generate_series(1, 6000) n");
        assert_eq!(rows_read(url, query), 1);
        // No size changes, so only a run can show it.
        sql(url, "update t set a = id, b = 1");
        rows_read(url, query);
        assert_eq!(rows_read(url, query), 1);

        // A tenth of the rows have that value, but they all come last.
        sql(url, "update t set a = (id > 5400)::int, b = id");
        let query = "select * from t where a = 1 order by b limit 1";
        sql(url, "analyze");
        rows_read(url, query);
        assert!(rows_read(url, query) <= 600);
    });
}

#[test]
fn the_first_run_meets_no_writer_of_other_rows() {
    on_both(|url| {
        sql(
            url,
            "create table parent (shop int, id int, primary key (shop, id));
            create table child (id int primary key, shop int, parent int,
                foreign key (shop, parent) references parent on delete cascade);
            create table other (like child, foreign key (shop, parent) references parent);
            create index on child (shop); create index on child (parent);
            create index on other (parent); create index on other (shop);
            insert into parent select 1, n from generate_series(1, 900) n;
            insert into child select n, 1, n from generate_series(1, 900) n;
            insert into other select n, 1, n from generate_series(100, 900) n",
        );
        // Every sample has the first and the last row.
        let _writer = open_write(
            url,
            "delete from child where id = 1; delete from child where id = 900;
            delete from other where parent = 100",
        );
        let mut client = connect(url).unwrap();
        client.batch_execute("set lock_timeout = '20s'").unwrap();
        let update = "update child set shop = 1 where shop = $1 and parent = $2";
        assert_eq!(client.execute(update, &[&1, &7]).unwrap(), 1);
        assert_eq!(client.execute("delete from parent where shop = 1 and id = 8", &[]).unwrap(), 1);
        assert_eq!(sql(url, "select count(*) from child where parent = 8"), "0");
    });
}

#[test]
fn each_path_keeps_out_phantoms_and_lets_other_rows_in() {
    on_both(|url| {
        sql(url, SHOP);
        sql(url, "create table word (id int primary key, w text); create index on word (w desc);
            insert into word select n, 'w' || n from generate_series(1, 300) n; create table mark (n int)");
        let sale = |values| format!("insert into sale values ({values})");
        let word = |w| format!("insert into word values (0, {w})");
        for (query, phantoms, other) in [
            (
                "select * from sale where code like 'c555%'",
                vec![
                    sale("0, 1, 1, 1, '', 'c555'"),
                    sale("0, 1, 1, 1, '', 'c555' || chr(1114111)"),
                ],
                sale("0, 1, 1, 1, '', 'c556'"),
            ),
            (
                "select * from word where w like 'w25_'",
                vec![word("'w25!'"), word("'w25é'")],
                word("'w24z'"),
            ),
            (
                "select * from sale where status = 'open' order by id limit 2",
                vec![sale("0, 1, 1, 1, 'open', ''")],
                sale("0, 1, 1, 1, 'done', ''"),
            ),
            (
                "select * from sale where status = 'done' order by at limit 2",
                vec![
                    sale("0, 1, 1, 15, 'done', ''"),
                    "update sale set at = 1 where id = 50".into(),
                ],
                sale("0, 1, 1, 50005, 'done', ''"),
            ),
            (
                "select * from sale where shop = 1 and buyer = 70",
                vec![sale("0, 1, 70, 1, '', ''")],
                sale("0, 1, 71, 1, '', ''"),
            ),
        ] {
            assert_guarded(url, query, &phantoms, &other);
        }
    });
}

fn assert_guarded(url: &str, query: &str, phantoms: &[impl AsRef<str>], other: &str) {
    // One that has written does not give way.
    let mut reader = open_write(url, &format!("insert into mark values (1); {query}"));
    sql(url, &format!("begin; set local lock_timeout = '20s'; {other}; rollback"));
    for phantom in phantoms.iter().map(AsRef::as_ref) {
        assert!(waits(url, phantom), "{query} let in {phantom}");
    }
    reader.batch_execute("rollback").unwrap();
}

#[test]
fn unions_semi_joins_and_terms_keep_out_phantoms_and_let_other_rows_in() {
    on_both(|url| {
        sql(url, &format!("{SHOP}; {DOCUMENTS}; create table mark (n int)"));
        for (query, phantoms, other) in [
            (
                "select id, buyer from sale where buyer between 70 and 71",
                [
                    "update sale set buyer = 72 where id = 281",
                    "update sale set id = 0 where id = 281",
                ],
                "update sale set at = 0 where id = 281",
            ),
            (
                "select * from sale where at = 55 or code = 'c77'",
                [
                    "update sale set at = 55 where id = 9",
                    "update sale set code = 'c77' where id = 9",
                ],
                "update sale set at = 56, code = 'c78' where id = 9",
            ),
            (
                "select * from sale order by at, code limit 2",
                [
                    "update sale set at = 20 where id = 900",
                    "update sale set code = '' where id = 2",
                ],
                "update sale set at = 9001 where id = 900",
            ),
            (
                "select * from sale s where exists (select from line where sale = s.id and id < 4)",
                ["insert into line values (0, 1, 900)", "update line set sale = 900 where id = 2"],
                "insert into line values (9000, 1, 900)",
            ),
            (
                "select * from sale s where id > 5990 and not exists (select from line where sale = s.id)",
                [
                    "insert into line values (0, 1, 5995)",
                    "update line set sale = 6000 where id = 2",
                ],
                "insert into line values (0, 1, 5990)",
            ),
            (
                "select s.id, sum(l.shop) from sale s join line l on l.sale = s.id group by 1 order by 1 limit 3",
                ["insert into line values (0, 1, 3)", "update line set shop = 2 where id = 4"],
                "insert into line values (0, 1, 900)",
            ),
            (
                "select * from doc where tags && array[20, -1]",
                [
                    "insert into doc values (0, '{-1}')",
                    "update doc set tags = '{20}' where id = 900",
                ],
                "insert into doc values (0, '{21}')",
            ),
            (
                r#"select * from doc where body @> '{"a": 7, "b": 1}'"#,
                [
                    r#"update doc set body = body || '{"b": 1}' where id = 507"#,
                    r#"update doc set body = body || '{"a": 7}' where id = 2998"#,
                ],
                r#"insert into doc values (0, null, '{"a": 8, "b": 2}')"#,
            ),
        ] {
            assert_guarded(url, query, &phantoms, other);
        }
    });
}

#[test]
fn skips_prefixes_ranks_and_nested_probes_read_little_and_keep_out_phantoms() {
    on_both(|url| {
        sql(url, SHOP);
        sql(url, "create table visit (site int, day int, n int); create index on visit (site, day);
            insert into visit select nullif(n % 3, 0) * 10, n / 3, n from generate_series(1, 30000) n;
            create table mark (n int)");
        let visit = |values| format!("insert into visit values ({values})");
        let sale = |at, code| format!("insert into sale values (0, 1, 1, {at}, '', '{code}')");
        let new_visits = ["10, 70", "null, 70", "5, 70", "15, 70", "25, 70"].map(visit).to_vec();
        let ranked =
            |by| format!("select * from (select *, {by}() over (order by at) from sale) s");
        for (query, phantoms, other) in [
            ("select * from visit where day = 70", new_visits, visit("10, 72")),
            (
                "select * from sale where code ~ '^c555[0-3]?'",
                vec![sale(1, "c555")],
                sale(1, "c556"),
            ),
            (
                "select * from sale where starts_with(code, 'c555')",
                vec![sale(1, "c555é")],
                sale(1, "c556"),
            ),
            (
                &(ranked("row_number") + " where row_number <= 3"),
                vec![sale(25, "")],
                sale(9001, ""),
            ),
            (
                &(ranked("rank") + " where rank between 2 and 3"),
                vec![sale(5, ""), sale(30, "")],
                sale(9001, ""),
            ),
            (
                "select * from line l where exists (select from sale s where s.id = l.sale
                    and exists (select from line where sale = s.id and id = 9))",
                vec![
                    "insert into line values (0, 1, 4)".into(),
                    "update line set sale = 7 where id = 9".into(),
                ],
                "insert into line values (0, 1, 900)".into(),
            ),
        ] {
            let read = rows_read(url, query);
            assert!((1..=12).contains(&read), "{query} read {read} rows");
            assert_guarded(url, query, &phantoms, &other);
        }
    });
}

#[test]
fn merges_lists_and_narrow_indexes_keep_out_phantoms_and_let_other_rows_in() {
    on_both(|url| {
        sql(url, &format!("{SHOP}; {DOCUMENTS}; create table mark (n int)"));
        sql(url, "create table wide (id int primary key, a int, b int, pad text); create index on wide (a, b);
            insert into wide select n, n, n, repeat('x', 200) from generate_series(1, 18000) n");
        assert!(sql(url, "explain select count(*) from wide").contains("wide_a_b_idx"));
        for (query, phantoms, other) in [
            (
                "select * from sale where code is not null order by code desc limit 2",
                [
                    "insert into sale (id, code) values (0, 'd')",
                    "update sale set code = null where id = 999",
                ],
                "insert into sale (id) values (0)",
            ),
            (
                "select * from (select at from sale union all select -id from line) u order by at desc limit 2",
                ["insert into sale (id, at) values (0, 70000)", "insert into line values (-70000)"],
                "insert into doc values (0)",
            ),
            (
                &format!("select * from {BOTH} order by id limit 3"),
                ["insert into sale values (0)", "insert into line values (0)"],
                "insert into sale values (9000); insert into line values (9000)",
            ),
            (
                "select count(*) over (order by sale) from line order by sale limit 2",
                ["insert into line values (9000, 1, 1)", "delete from line where id = 3"],
                "insert into line values (9000, 1, 900)",
            ),
            (
                "select * from wide where a in (1, 2) and b in (3, 4)",
                ["insert into wide values (0, 2, 3)", "insert into wide values (0, 1, 4)"],
                "insert into wide values (0, 1, 5)",
            ),
            (
                "select * from doc where ctid in (select ctid from sale where id in (5, 5000))",
                ["insert into doc values (5000)", "delete from doc where id = 5"],
                "delete from doc where id = 6",
            ),
            (
                "select count(*) from wide",
                ["insert into wide values (0)", "delete from wide where id = 77"],
                "update wide set pad = '' where id = 77",
            ),
            (
                "select status, sum(l.shop) from line l join sale s on s.id = l.sale group by 1",
                [
                    "insert into line values (9000, 1, 5)",
                    "update sale set status = '' where id = 2900",
                ],
                "update sale set code = '' where id = 2900",
            ),
        ] {
            assert_guarded(url, query, &phantoms, other);
        }
    });
}

#[test]
fn a_long_scan_gives_each_row_once_and_in_order_however_its_keys_lie() {
    on_both(|url| {
        let rows = "select n * n / 9000000 as a, repeat('k', n % 5 * 9) as b, n::int8 * n * n as c, nullif(n % 7, 0) as v, -n as w
            from generate_series(-20000, 20000) n";
        sql(
            url,
            &format!(
                "create table t (a int, b text, c int8, v int, w int, primary key (a, b, c));
            insert into t {rows}; create index on t (v)"
            ),
        );
        for query in [
            "select md5(string_agg(c::text, '')) from (select c from # where v <> 3 order by a, b, c) s",
            "select v, count(*), sum(c), max(b) from # where c % 11 > 0 group by 1 order by 1",
            "select c, w from # order by a, b, c limit 3 offset 30000",
            "select c, w from # order by v, a, b, c limit 3 offset 2500",
            "select count(distinct v), sum(distinct c % 9) filter (where v > 1) from #",
            "select g, count(*), sum(c) from generate_series(0, 2) g left join # on a = g * 30 group by 1 order by 1",
            "select count(w), sum(w) from # where v between 2 and 4",
            "select g % 2, count(*), sum(c) from # left join generate_series(1, 9) g on g / 2 = v group by 1 order by 1",
            "select count(*), max(w) from # left join generate_series(1, 9) g on g = a where g is null or g > v",
            "select a, count(v), min(c) from # group by 1 order by 1",
            "select count(*), sum(c) from # where v > 2 and c in (select generate_series(1, 9000))",
            "select count(*), sum(n) from (select c / 2, count(*) as n from # group by 1) s",
        ] {
            let expected = sql(url, &query.replace('#', &format!("({rows}) t")));
            assert_eq!(sql(url, &query.replace('#', "t")), expected, "{query}");
        }
        let error = try_sql(url, "select count(*), sum(1 / (c - 8000000000)) from t").unwrap_err();
        assert_eq!(error.code().unwrap().code(), "22012");
    });
}
