//! A customer, with a valid token and a valid password, goes after what is not its own.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::Value;

use super::{password, plain_http};
use crate::harness::{Cluster, connect, eventually, sql, text, try_sql};

fn address(cluster: &Cluster) -> &str {
    cluster.api.trim_start_matches("http://")
}

/// Sends the head of a request, and gives what sends its body and returns the answer.
fn begin(
    cluster: &Cluster,
    call: &str,
    token: &str,
    body: &'static str,
) -> impl FnOnce() -> String + use<> {
    let mut socket = TcpStream::connect(address(cluster)).unwrap();
    let head = format!(
        "{call} HTTP/1.1\r\nhost: a\r\nconnection: close\r\nauthorization: Bearer {token}\r\n\
         idempotency-key: 1\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(head.as_bytes()).unwrap();
    move || {
        let mut answer = String::new();
        socket.write_all(body.as_bytes()).unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer
    }
}

#[test]
fn a_customers_token_reaches_its_own_databases_and_nothing_else() {
    let cluster = Cluster::start_with("--nodes 1");
    let [ann, eve] = ["ann", "eve"].map(|it| cluster.run(&format!("token create --customer {it}")));
    let order = r#"{"name": "shop", "size_bytes": 1000000, "tps": 5}"#;
    assert!(begin(&cluster, "POST /v1/databases", &ann, order)().contains("postgres://"));
    cluster.create("operators");
    cluster.run("db create given --size 1GB --tps 1 --customer eve");
    let before = (cluster.json("db list"), cluster.json("token list"));

    let own = cluster.json(&format!("db list --token {eve}"));
    assert!(own.as_array().unwrap().len() == 1 && own[0]["name"] == "given", "{own}");
    assert_eq!(cluster.json(&format!("token list --token {eve}")).as_array().unwrap().len(), 1);
    let anns_id = text(&before.1[0]["id"]);
    for (command, reason) in [
        ("db show shop", "no database"),
        ("db show operators", "no database"),
        ("db resize shop --tps 1", "no database"),
        ("db drop shop", "no database"),
        ("db password shop", "no database"),
        ("db password shop --retire", "no database"),
        ("db create new --size 1GB --tps 1 --customer ann", "an operator's"),
        ("token create --customer ann", "an operator's"),
        ("token create --operator", "an operator's"),
        (&format!("token revoke {anns_id}"), "no token"),
    ] {
        cluster.refuses(&format!("{command} --token {eve}"), reason);
    }
    // Repeating another's request, key and all, does not tell its password again.
    assert!(begin(&cluster, "POST /v1/databases", &eve, order)().starts_with("HTTP/1.1 409"));

    // Every call that the API describes, so that one which is added later is tried too.
    let described = plain_http(address(&cluster), "GET /openapi.json", None);
    let described: Value =
        serde_json::from_str(described.split_once("\r\n\r\n").unwrap().1).unwrap();
    let mut allowed = Vec::new();
    for (path, item) in described["paths"].as_object().unwrap() {
        let is_guarded = |(_, operation): &(&String, &Value)| operation["security"].is_array();
        for (method, _) in item.as_object().unwrap().iter().filter(is_guarded) {
            let call = format!("{} {}", method.to_uppercase(), path.replace("{name}", "shop"));
            let call = call.replace(['{', '}'], "");
            assert!(
                plain_http(address(&cluster), &call, None).starts_with("HTTP/1.1 401"),
                "{call}"
            );
            let answer = plain_http(address(&cluster), &call, Some(&eve));
            assert!(!answer.contains("\"ann\""), "{call}: {answer}");
            allowed.extend(answer.starts_with("HTTP/1.1 2").then_some(call));
        }
    }
    allowed.sort();
    assert_eq!(
        allowed,
        [
            "GET /v1/databases",
            "GET /v1/dropped",
            "GET /v1/quota",
            "GET /v1/search",
            "GET /v1/tokens"
        ]
    );
    assert_eq!((cluster.json("db list"), cluster.json("token list")), before);
}

#[test]
fn a_read_only_token_changes_nothing_and_an_eager_customer_slows_only_itself() {
    let cluster = Cluster::start_with("--nodes 1");
    let watcher = cluster.run("token create --operator --read-only");
    cluster.create("shop");
    assert!(
        plain_http(address(&cluster), "GET /metrics", Some(&watcher)).starts_with("HTTP/1.1 200")
    );
    for command in ["db drop shop", "db password shop", "token create --operator"] {
        cluster.refuses(&format!("{command} --token {watcher}"), "may only read");
    }

    let [ann, eve] = ["ann", "eve"].map(|it| cluster.run(&format!("token create --customer {it}")));
    let mut socket = TcpStream::connect(address(&cluster)).unwrap();
    let (mut answers, mut flood) = (Vec::new(), socket.try_clone().unwrap());
    let call = format!("GET /v1/nothing HTTP/1.1\r\nauthorization: Bearer {eve}\r\n\r\n");
    std::thread::spawn(move || flood.write_all(call.repeat(2000).as_bytes()));
    _ = socket.read_to_end(&mut answers);
    assert!(cluster.run("fleet audit --reads eve --limit 1").contains(" 429 "));
    cluster.run(&format!("db list --token {ann}"));
}

#[test]
fn a_request_that_is_held_back_gains_nothing_by_it() {
    let cluster = Cluster::start_with("--nodes 1");
    let eve = cluster.json("token create --customer eve");
    let token = text(&eve["token"]);
    cluster.run("db create shop --size 1GB --tps 7 --customer eve");
    let late_password = begin(&cluster, "POST /v1/databases/shop/passwords", &token, "{}");
    let late_token = begin(&cluster, "POST /v1/tokens", &token, "{}");

    cluster.run("db drop shop");
    cluster.run("db create shop --size 1GB --tps 7 --customer ann");
    assert!(late_password().starts_with("HTTP/1.1 404"));
    cluster.run(&format!("token revoke {}", text(&eve["id"])));
    assert!(late_token().starts_with("HTTP/1.1 401"));
}

#[test]
fn a_tenant_sees_nothing_of_its_neighbour() {
    let cluster = Cluster::start_with("--nodes 1");
    let (ann, eve) = (cluster.create("anns_shop"), cluster.create("eve"));
    let mut victim = connect(&ann).unwrap();
    let secrets = "create table anns_table (a text); insert into anns_table values ('anns_row');
        set application_name = 'anns_program'; select pg_advisory_lock(1); begin; select * from anns_table";
    victim.batch_execute(secrets).unwrap();

    let user = |url: &str| url["postgres://".len()..].split(':').next().unwrap().to_owned();
    assert!(connect(&eve.replace("/eve", "/anns_shop")).is_err());
    assert!(connect(&ann.replace(password(&ann), password(&eve))).is_err());
    let mut spy = connect(&eve).unwrap();
    for attempt in [
        "select * from anns_table".to_owned(),
        "select * from anns_shop.public.anns_table".to_owned(),
        format!("set session authorization {}; select * from anns_table", user(&ann)),
        "copy (select 1) to '/tmp/rookery-escape'".to_owned(),
        "copy (select 1) to program 'true'".to_owned(),
        "create table f (a text); copy f from '/etc/passwd'".to_owned(),
        "select pg_read_file('/etc/passwd')".to_owned(),
        "select pg_ls_dir('/')".to_owned(),
        "select lo_import('/etc/passwd')".to_owned(),
        "set timezone = '../../../etc/passwd'".to_owned(),
        "drop database anns_shop".to_owned(),
    ] {
        assert!(spy.batch_execute(&attempt).is_err(), "{attempt}");
    }
    // Or its own last query, which names the neighbour, would be among what it is shown.
    spy.batch_execute("select 1").unwrap();
    assert_eq!(sql(&eve, "select pg_try_advisory_lock(1)"), "t");
    let system = "select n.nspname || '.' || c.relname from pg_class c join pg_namespace n
        on n.oid = c.relnamespace where c.relkind in ('r', 'v')";
    let tables = sql(&eve, system);
    assert!(tables.contains("pg_catalog.pg_database"), "{tables}");
    for table in tables.lines() {
        // As in PostgreSQL, some are for superusers alone.
        let rows = try_sql(&eve, &format!("select * from {table}")).unwrap_or_else(|error| {
            assert_eq!(error.code().map(|it| it.code()), Some("42501"), "{table}: {error}");
            String::new()
        });
        assert!(!rows.contains("anns_") && !rows.contains("SCRAM-SHA-256$"), "{table}: {rows}");
    }
    victim.batch_execute("commit").unwrap();
}

#[test]
fn the_audit_log_tells_who_did_what_on_any_node_and_outlives_a_crash() {
    let cluster = Cluster::start();
    let issued = cluster.json("token create --customer ann");
    let (id, token) = (text(&issued["id"]), text(&issued["token"]));
    let api = |node: u16| format!("127.0.0.1:{}", cluster.ports.first + 6 + 3 * node);
    let url =
        cluster.run(&format!("db create shop --size 1GB --tps 7 --token {token} --api {}", api(0)));
    cluster.refuses(&format!("fleet status --token {token} --api {}", api(1)), "an operator's");
    plain_http(&api(1), "DELETE /v1/databases/shop", Some("a guess"));
    cluster.run(&format!("db show shop --token {token} --api {}", api(1)));
    cluster.run(&format!("db drop shop --token {token} --api {}", api(2)));
    cluster.kill(2);
    assert_eq!(cluster.json("fleet audit")["not_heard"][0], 2);
    cluster.restart(2);
    cluster.await_up(2);

    let story = |words: &str| {
        let log = cluster.json(&format!("fleet audit {words}"));
        let tell = |entry: &Value| {
            let fields = ["node", "customer", "status", "method", "path", "details"];
            fields.map(|field| entry[field].to_string().replace(['"', '\\'], "")).join(" ")
        };
        Vec::from_iter(log["entries"].as_array().unwrap().iter().map(tell))
    };
    let expected = [
        "0 ann 200 POST /v1/databases name=shop size_bytes=1000000000 tps=7",
        "1 null 401 DELETE /v1/databases/shop ",
        "2 ann 200 DELETE /v1/databases/shop ",
    ];
    assert_eq!(story("shop"), expected);
    assert_eq!(story(&id)[1], "1 ann 403 GET /v1/fleet ");
    let reads = ["1 ann 200 GET /v1/databases/shop ", "2 ann 200 GET /v1/databases/shop/state "];
    assert_eq!(story("shop --reads --limit 3")[..2], reads);
    let all = cluster.run("fleet audit --reads --limit 10000");
    assert!(!all.contains(&token) && !all.contains("a guess") && !all.contains(password(&url)));
}

#[test]
fn no_spelling_of_a_change_hides_it_from_the_audit_log() {
    let cluster = Cluster::start_with("--nodes 1");
    let bearer = format!("Bearer {}", cluster.token);
    let call = |call, body: &str| {
        crate::commands::http(
            &cluster,
            call,
            &[("Authorization", &*bearer), ("If-Match", "*")],
            body,
        )
        .0
    };
    cluster.create("payroll");
    assert_eq!(call("DELETE /v1/databases/p%61yroll", ""), 200);
    assert!(cluster.run("fleet audit payroll").contains("DELETE"));
    assert_eq!(call("POST /v1/tokens", r#"[null, true, false, ""]"#), 400);
    assert_eq!(call("POST /v1/tokens", r#"{"operator": true, "ignored": 1e999}"#), 200);
    assert!(cluster.run("fleet audit tokens").contains("operator=true"));
    assert_eq!(call("POST /v1/tokens", r#"{"operator": true, "read_only": true}"#), 200);
    assert!(cluster.run("fleet audit tokens").contains("operator=true read_only=true"));
    let from = format!(r#"{{"from": "{}"}}"#, cluster.dir.path().join("none").display());
    assert_eq!(call("POST /v1/fleet/restore?partial=true", &from), 409);
    assert!(cluster.run("fleet audit restore").contains("partial=true from="));
}

#[test]
fn any_node_knows_tokens_and_passwords_while_the_directory_is_down() {
    let cluster = Cluster::start();
    let [kept, revoked] = [0, 1].map(|_| cluster.json("token create --operator"));
    let old = cluster.create("shop");
    let new = cluster.run("db password shop");
    cluster.run("db password shop --retire");
    cluster.run(&format!("token revoke {}", text(&revoked["id"])));
    let (api, [old, new]) = (
        format!("127.0.0.1:{}", cluster.ports.first + 6),
        [old, new].map(|url| cluster.url_at(&url, 0)),
    );
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::KILL));

    let asks = |token: &Value| plain_http(&api, "GET /v1/node", token["token"].as_str());
    let secret = cluster.dir.path().join("secret");
    let for_metrics = cluster.json(&format!("token --metrics --secret-file {}", secret.display()));
    eventually("an answer", || asks(&for_metrics).starts_with("HTTP/1.1 200").then_some(()));
    // The others may be revoking it.
    eventually("a refusal", || asks(&kept).starts_with("HTTP/1.1 503").then_some(()));
    assert!(asks(&revoked).starts_with("HTTP/1.1 401"));
    assert!(connect(&new).is_ok() && connect(&old).is_err());
}

#[test]
fn a_node_of_another_cell_is_no_way_around_any_of_this() {
    let cluster = Cluster::start_with("--nodes 6 --zones 3 --cell-nodes 3");
    let [ann, eve] =
        ["ann", "eve"].map(|it| cluster.json(&format!("token create --customer {it}")));
    let old = cluster.run("db create shop --size 1GB --tps 7 --customer ann");
    let cell = cluster.json("db show shop")["cell"].as_u64().unwrap();
    let fleet = cluster.json("fleet status");
    let far = fleet["nodes"].as_array().unwrap().iter().position(|it| it["cell"] != cell).unwrap();
    let api = text(&cluster.node(far)["api"]);
    let by =
        |who: &Value, words: &str| format!("{words} --api {api} --token {}", text(&who["token"]));

    for words in ["db show shop", "db drop shop", "db password shop"] {
        cluster.refuses(&by(&eve, words), "no database");
    }
    assert_eq!(cluster.run(&by(&eve, "db list --json")), "[]");
    let mut thief = connect(&cluster.url_at(&old, far)).unwrap();
    let new = cluster.run(&by(&ann, "db password shop"));
    cluster.run(&by(&ann, "db password shop --retire"));
    assert!(
        connect(&cluster.url_at(&old, far)).is_err() && connect(&cluster.url_at(&new, far)).is_ok()
    );
    eventually("the thief's end", || thief.batch_execute("select 1").err());
    cluster.run(&format!("token revoke {}", text(&ann["id"])));
    cluster.refuses(&by(&ann, "db show shop"), "does not know this token");

    let log = cluster.json("fleet audit eve");
    let is_the_drop = |it: &&Value| it["method"] == "DELETE" && it["status"] == 404;
    let drops = Vec::from_iter(log["entries"].as_array().unwrap().iter().filter(is_the_drop));
    assert!(drops.len() == 1 && drops[0]["address"] == "127.0.0.1", "{drops:?}");
}
