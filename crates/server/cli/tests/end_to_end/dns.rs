//! A database's host name leads to the node that leads it.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use hickory_proto::op::{Edns, Message, MessageType, OpCode, Query, ResponseCode};
use hickory_proto::rr::{DNSClass, Name, RecordType};

use crate::harness::{Cluster, eventually, sql, text};

pub const ZONE: &str = "db.example.com";

fn query(name: &str, kind: RecordType) -> Message {
    let mut message = Message::new(7, MessageType::Query, OpCode::Query);
    message.add_query(Query::query(Name::from_ascii(format!("{name}.")).unwrap(), kind));
    message
}

/// Over UDP, and again if the datagram is lost.
fn send(server: &str, query: &[u8]) -> Message {
    eventually("a DNS reply", || {
        let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 512]);
        socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        socket.send_to(query, server).unwrap();
        let bytes = socket.recv(&mut reply).ok()?;
        Some(Message::from_vec(&reply[..bytes]).unwrap())
    })
}

fn ask(server: &str, name: &str, kind: RecordType) -> Message {
    send(server, &query(name, kind).to_vec().unwrap())
}

pub fn resolve(server: &str, host: &str) -> Option<String> {
    let reply = ask(server, host, RecordType::A);
    let answer = reply.answers.first()?;
    assert!(reply.metadata.authoritative && reply.answers.len() == 1 && answer.ttl <= 5);
    Some(answer.data.to_string())
}

pub fn host_of(url: &str) -> &str {
    url.split_once('@').unwrap().1.split_once(':').unwrap().0
}

pub fn ip_of(cluster: &Cluster, node: usize) -> String {
    text(&cluster.node(node)["sql"]).split_once(':').unwrap().0.to_owned()
}

fn server_at(cluster: &Cluster, node: usize) -> String {
    text(&cluster.node(node)["dns"])
}

fn await_leader_named(cluster: &Cluster, server: &str, host: &str) {
    eventually("the leader's address", || {
        (resolve(server, host)? == ip_of(cluster, cluster.leader("shop"))).then_some(())
    });
}

#[test]
fn a_name_follows_its_leader_through_moves_a_restart_and_kills() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE}"));
    cluster.run("fleet autopilot off");
    let (url, server) = (cluster.create("shop"), text(&cluster.json("local status")["dns"]));
    let host = host_of(&url);
    assert_eq!(host.split_once('.').map(|it| (it.0.len(), it.1)), Some((32, ZONE)));
    assert_eq!(host_of(&cluster.run("db password shop")), host);
    let partition = cluster.show("shop")["partitions"][0]["id"].take();
    for to in [0, 1, 2] {
        cluster.run(&format!("db move shop --partition {partition} --to {to} --wait"));
        (0..3).for_each(|node| await_leader_named(&cluster, &server_at(&cluster, node), host));
    }
    sql(&url.replace(host, &resolve(&server, host).unwrap()), "CREATE TABLE t AS SELECT 1 AS a");

    cluster.run("local down");
    cluster.run("local up");
    await_leader_named(&cluster, &server, host);

    let leader = cluster.leader("shop");
    let dead = ip_of(&cluster, leader);
    cluster.kill(leader);
    let heir = eventually("another address", || resolve(&server, host).filter(|it| *it != dead));
    assert_eq!(sql(&url.replace(host, &heir), "SELECT a FROM t"), "1");
    await_leader_named(&cluster, &server, host);
    let decoys = (0..40).map(|label| resolve(&server, &format!("x{label}.{ZONE}")).unwrap());
    assert!(!BTreeSet::from_iter(decoys).contains(&dead));

    cluster.kill((leader + 1) % 3);
    for host in [host, &format!("unknown.{ZONE}")] {
        let code = || ask(&server, host, RecordType::A).metadata.response_code;
        eventually("SERVFAIL", || (code() == ResponseCode::ServFail).then_some(()));
    }
}

#[test]
fn a_drivers_url_has_three_hosts_that_lead_to_the_leader_and_one_that_leads_elsewhere() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE}"));
    cluster.run("fleet autopilot off");
    let created = cluster.json("db create shop --size 1GB --tps 10");
    let (url, leader) = (text(&created["url"]), ip_of(&cluster, cluster.leader("shop")));
    let config: postgres::Config = text(&created["urls"]["libpq"]).parse().unwrap();
    assert_eq!(config.get_tcp_user_timeout(), Some(&Duration::from_secs(4)));
    for server in (0..3).map(|node| server_at(&cluster, node)) {
        await_leader_named(&cluster, &server, host_of(&url));
        let leads_to_leader = config.get_hosts().iter().map(|host| {
            let postgres::config::Host::Tcp(host) = host else { panic!("{host:?}") };
            resolve(&server, host).unwrap() == leader
        });
        assert_eq!(Vec::from_iter(leads_to_leader), [true, true, true, false]);
    }
    let jdbc = cluster.run("db password shop --driver jdbc");
    assert!(jdbc.starts_with("jdbc:postgresql://") && jdbc.contains("&password="), "{jdbc}");
}

#[test]
fn any_node_answers_for_any_cell_even_without_the_root() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE} --zones 3 --cell-nodes 3"));
    cluster.run("fleet autopilot off");
    let url = cluster.create("shop");
    let host = host_of(&url);
    cluster.run("local add --nodes 3");
    let servers = Vec::from_iter((0..6).map(|node| server_at(&cluster, node)));
    servers.iter().for_each(|server| await_leader_named(&cluster, server, host));
    cluster.run("db move shop --cell 1 --wait");
    servers.iter().for_each(|server| await_leader_named(&cluster, server, host));
    for label in 0..10 {
        let decoy = |server: &String| resolve(server, &format!("x{label}.{ZONE}"));
        let agree = || BTreeSet::from_iter(servers.iter().map(decoy)).len() == 1;
        eventually("one decoy from all", || agree().then_some(()));
    }
    (0..3).for_each(|node| cluster.kill(node));
    let address = eventually("an answer", || resolve(&servers[4], host));
    assert!((3..6).any(|node| ip_of(&cluster, node) == address));
    assert_eq!(sql(&url.replace(host, &address), "SELECT 1"), "1");
}

#[test]
fn the_name_server_behaves_as_resolvers_expect_whatever_it_is_sent() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE}"));
    let (url, server) = (cluster.create("shop"), text(&cluster.json("local status")["dns"]));
    let host = host_of(&url);
    let (noise, valid) = (UdpSocket::bind("127.0.0.1:0").unwrap(), query(host, RecordType::A));
    let valid = valid.to_vec().unwrap();
    for round in 0..20_000 {
        let mut damaged = valid.clone();
        damaged[round % valid.len()] = (round / valid.len()) as u8;
        damaged.truncate(if round % 5 == 0 { round % valid.len() } else { valid.len() });
        noise.send_to(&damaged, &server).unwrap();
    }
    let _silent = Vec::from_iter((0..300).map(|_| TcpStream::connect(&server).unwrap()));
    await_leader_named(&cluster, &server, host);
    assert_eq!(send(&server, &valid[..20]).metadata.response_code, ResponseCode::FormErr);

    let outline = |name: &str, kind| {
        let reply = ask(&server, name, kind);
        (reply.metadata.response_code, reply.answers.len(), reply.authorities.len())
    };
    assert_eq!(outline(ZONE, RecordType::SOA), (ResponseCode::NoError, 1, 0));
    assert_eq!(outline(ZONE, RecordType::NS), (ResponseCode::NoError, 3, 0));
    assert_eq!(outline(ZONE, RecordType::AXFR), (ResponseCode::Refused, 0, 0));
    for name in [host, &format!("unknown.{ZONE}")] {
        assert_eq!(outline(name, RecordType::A), (ResponseCode::NoError, 1, 0));
        assert_eq!(outline(name, RecordType::AAAA), (ResponseCode::NoError, 0, 1));
        assert_eq!(outline(&format!("a.{name}"), RecordType::A), (ResponseCode::NXDomain, 0, 1));
    }
    for outside in ["example.com", "xdb.example.com", "db.example.com.evil.org"] {
        assert_eq!(outline(outside, RecordType::A), (ResponseCode::Refused, 0, 0));
    }

    let (mut update, mut chaos) = (query(host, RecordType::A), query(host, RecordType::A));
    update.metadata.op_code = OpCode::Update;
    chaos.queries[0].set_query_class(DNSClass::CH);
    let mut recursive = query("example.org", RecordType::A);
    recursive.metadata.recursion_desired = true;
    let refusals =
        [update, chaos, recursive].map(|it| send(&server, &it.to_vec().unwrap()).metadata);
    assert!(refusals.iter().all(|it| !it.recursion_available));
    assert_eq!(
        refusals.map(|it| it.response_code),
        [ResponseCode::NotImp, ResponseCode::Refused, ResponseCode::Refused]
    );

    let mut shouted = query(&host.to_uppercase(), RecordType::A);
    let bytes = shouted.set_edns(Edns::new()).to_vec().unwrap();
    let mut stream = TcpStream::connect(&server).unwrap();
    stream.write_all(&[&(bytes.len() as u16).to_be_bytes()[..], &bytes].concat()).unwrap();
    let mut length = [0; 2];
    stream.read_exact(&mut length).unwrap();
    let mut reply = vec![0; u16::from_be_bytes(length).into()];
    stream.read_exact(&mut reply).unwrap();
    let reply = Message::from_vec(&reply).unwrap();
    assert!(reply.edns.is_some() && reply.queries[0].name().eq_case(shouted.queries[0].name()));
    assert_eq!(Some(reply.answers[0].data.to_string()), resolve(&server, host));

    shouted.edns.as_mut().unwrap().set_version(1);
    let code = send(&server, &shouted.to_vec().unwrap()).metadata.response_code;
    assert_eq!(u16::from(code), u16::from(ResponseCode::BADVERS));
}

/// A label that looks like a database's.
fn made_up(number: u32) -> String {
    format!("{:032x}.{ZONE}", u128::from(number) * 0x9e37_79b9_7f4a_7c15_f39c_c061)
}

#[test]
fn a_flood_of_made_up_names_stops_neither_real_ones_nor_sql() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE}"));
    let url = cluster.create("shop");
    let (host, leader) = (host_of(&url), cluster.leader("shop"));
    let (server, is_over) = (server_at(&cluster, leader), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            for number in (0..300_000).take_while(|_| !is_over.load(Relaxed)) {
                socket
                    .send_to(&query(&made_up(number), RecordType::A).to_vec().unwrap(), &server)
                    .unwrap();
            }
        });
        for table in 0..5 {
            let address = eventually("an answer", || resolve(&server, host));
            assert_eq!(address, ip_of(&cluster, leader));
            sql(&url.replace(host, &address), &format!("CREATE TABLE t{table} ()"));
        }
        is_over.store(true, Relaxed);
    });
}

#[test]
fn no_answer_shows_whether_a_database_exists() {
    let cluster = Cluster::start_with(&format!("--dns-zone {ZONE} --nodes 5"));
    let (url, server) = (cluster.create("shop"), server_at(&cluster, 0));
    let nodes = BTreeSet::from_iter((0..5).map(|node| ip_of(&cluster, node)));
    let outline = |host: &str, kind| {
        let reply = ask(&server, host, kind);
        let lifetimes = Vec::from_iter(reply.answers.iter().map(|it| it.ttl));
        (reply.to_vec().unwrap().len(), reply.metadata, lifetimes)
    };
    for kind in [RecordType::A, RecordType::AAAA, RecordType::ANY, RecordType::TXT, RecordType::NS]
    {
        assert_eq!(outline(host_of(&url), kind), outline(&made_up(1), kind), "{kind}");
    }
    let answers = || Vec::from_iter((0..60).map(|number| resolve(&server, &made_up(number))));
    let first = answers();
    assert_eq!(BTreeSet::from_iter(first.iter().map(|it| it.clone().unwrap())), nodes);
    assert_eq!(answers(), first);

    // Now real names fail if their replicas are gone, and so must some of the others.
    (2..5).for_each(|node| cluster.kill(node));
    eventually("both answers and failures", || {
        let answers = answers();
        (answers.contains(&None) && answers.iter().any(Option::is_some)).then_some(())
    });
}
