//! Generated workloads whose best cuts are known.

mod stage;

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::SliceRandom;
use rookery_layout::{Destination, PartitionId, Placement};
use rookery_partitioner::{Answer, Cut, Figures};
use rookery_value::key::Order;

use stage::{Stage, key};

fn predicted(cut: &Cut) -> Figures {
    cut.explanation.predicted.expect("the trace is long enough")
}

/// Checks that each table's placement is described as it says here.
fn assert_placed(cut: &Cut, expected: &[(&str, &str)]) {
    for (table, start) in expected {
        let note = cut.explanation.tables.iter().find(|note| note.name == *table).unwrap();
        assert!(note.placement.starts_with(start), "{note:?} is not {start}");
    }
}

fn owner(stage: &Stage, cut: &Cut, table: usize, values: &[i64]) -> PartitionId {
    match cut.scheme.destination(stage.index(table), &key(values), &[]) {
        Destination::Partition(partition) => partition,
        other => panic!("the table is not keyed: {other:?}"),
    }
}

/// TPC-C with no foreign keys, and with its loading of `item` still in the trace.
fn tpcc(warehouses: i64, transactions: i64) -> Stage {
    let mut it = Stage::new();
    let item = it.table("item", "i image", 1, 100_000);
    let stock = it.table("stock", "w i quantity", 2, 100_000 * warehouses);
    let history = it.table("history", "cw cd c w d", 0, 30_000 * warehouses);
    let line = it.table("line", "w d o n i supply", 4, 300_000 * warehouses);
    let orders = it.table("orders", "w d o c lines local", 3, 30_000 * warehouses);
    let customer = it.table("customer", "w d c payments", 3, 30_000 * warehouses);
    let district = it.table("district", "w d next", 2, 10 * warehouses);
    let warehouse = it.table("warehouse", "w", 1, warehouses);
    for i in 0..transactions {
        it.insert(item, &[i, i % 97]);
        it.commit();
    }
    for o in 0..transactions {
        let [w, d, c] = [warehouses, 10, 3000].map(|most| it.dice.random_range(1..=most));
        let or_remote = |it: &mut Stage, chance| match it.dice.random_bool(chance) {
            true => (w + it.dice.random_range(0..warehouses - 1)) % warehouses + 1,
            false => w,
        };
        match it.dice.random_range(0..100) {
            0..45 => {
                it.update(district, &[w, d, o]);
                it.read(warehouse, &[w]);
                it.read(customer, &[w, d, c, 1]);
                let lines = it.dice.random_range(5..=15);
                it.insert(orders, &[w, d, o, c, lines, 1]);
                for n in 1..=lines {
                    let (i, supply) = (it.dice.random_range(1..=100_000), or_remote(&mut it, 0.01));
                    it.read(item, &[i, i % 97]);
                    it.update(stock, &[supply, i, (o + i) % 90]);
                    it.insert(line, &[w, d, o, n, i, supply]);
                }
            }
            45..88 => {
                let cw = or_remote(&mut it, 0.15);
                it.update(warehouse, &[w]);
                it.update(district, &[w, d, o]);
                it.update(customer, &[cw, d, c, 1]);
                it.insert(history, &[cw, d, c, w, d]);
            }
            _ => {
                it.read(customer, &[w, d, c, 1]);
                it.scan(line, &[w, d, o]);
            }
        }
        it.commit();
    }
    it
}

#[test]
fn tpcc_is_cut_by_warehouse_with_item_copied_though_no_foreign_key_says_so() {
    let stage = tpcc(16, 12_000);
    for partitions in [4, 8] {
        let cut = stage.cut(partitions);
        let by_warehouse = ["warehouse", "district", "customer", "orders", "line", "stock"];
        assert_placed(&cut, &by_warehouse.map(|table| (table, "by w ")));
        assert_placed(&cut, &[("item", "copied"), ("history", "by ")]);
        let best = 0.107 * (1.0 - 1.0 / partitions as f64);
        assert!((predicted(&cut).cross_partition_share - best).abs() < 0.02);
        assert!(predicted(&cut).busiest_load < 1.25 && cut.explanation.pays);
    }
}

#[test]
fn a_second_cut_of_the_same_workload_moves_nothing_and_a_wider_one_half() {
    let stage = tpcc(16, 6_000);
    let (four, warehouse) = (stage.cut(4), 7);
    let again = |partitions| {
        let mut request = stage.request(partitions);
        request.present = four.scheme.clone();
        stage::cut(&request)
    };
    assert_eq!(again(4).scheme, four.scheme);
    let eight = again(8);
    let stays = |w: &i64| [&four, &eight].map(|cut| owner(&stage, cut, warehouse, &[*w]));
    assert!((1..=16).map(|w| stays(&w)).filter(|[old, new]| old == new).count() >= 4);
}

#[test]
fn surrogate_keys_are_followed_to_a_grouping_two_tables_away() {
    for declared in [true, false] {
        let mut it = Stage::new();
        let teams = it.table("teams", "id", 1, 1_000_000);
        let projects = it.table("projects", "id team_id", 1, 1_000_000);
        let tasks = it.table("tasks", "id project_id", 1, 10_000_000);
        if declared {
            it.link(projects, &[1], teams);
            it.link(tasks, &[1], projects);
        }
        for _ in 0..4000 {
            let team = it.dice.random_range(0..500);
            it.update(teams, &[team]);
            for _ in 0..2 {
                let project = 1000 + team + 500 * it.dice.random_range(0..200);
                let task = project + 1_000_000 * it.dice.random_range(1..100);
                it.update(projects, &[project, team]);
                it.update(tasks, &[task, project]);
            }
            it.commit();
        }
        let cut = it.cut(4);
        let tasks = ("tasks", "with its parent in projects");
        assert_placed(&cut, &[("teams", "by id"), ("projects", "by team_id"), tasks]);
        assert_eq!(predicted(&cut).cross_partition_share, 0.0);
    }
}

#[test]
fn a_row_with_two_parents_goes_beside_the_one_that_it_is_read_with() {
    let mut it = Stage::new();
    let users = it.table("users", "id team", 1, 1_000_000);
    let tasks = it.table("tasks", "id team", 1, 1_000_000);
    let comments = it.table("comments", "id author task", 1, 10_000_000);
    it.link(comments, &[1], users);
    it.link(comments, &[2], tasks);
    for id in 10_000..14_000 {
        let (task, guest) = (it.dice.random_range(0..1000), it.dice.random_range(0..1000));
        let author = if id % 10 == 0 { guest } else { task % 100 + guest / 100 * 100 };
        let comment = [id, 1000 + author, 2000 + task];
        it.update(users, &[1000 + author, author % 100]);
        for _ in 0..2 {
            it.update(tasks, &[2000 + task, task % 100]);
            it.update(comments, &comment);
            it.commit();
        }
    }
    assert_placed(&it.cut(4), &[("comments", "with its parent in tasks")]);
}

#[test]
fn parents_that_no_transaction_touched_are_asked_for_and_lead_to_the_grouping() {
    let mut it = Stage::new();
    let shops = it.table("shops", "id region", 1, 1_000_000);
    let tills = it.table("tills", "id shop", 1, 10_000_000);
    it.link(tills, &[1], shops);
    let shop = |region: i64, n: i64| region + 100 * n;
    for _ in 0..2000 {
        let region = it.dice.random_range(0..100);
        for _ in 0..2 {
            let shop = shop(region, it.dice.random_range(0..1000));
            it.update(tills, &[shop * 7, shop]);
        }
        it.commit();
    }
    assert!(predicted(&it.cut(4)).cross_partition_share > 0.5);
    let mut request = it.request(4);
    request.may_want = true;
    let Answer::Wants(wanted) = rookery_partitioner::answer(&request) else {
        panic!("it cut blindly")
    };
    let all = (0..100_000)
        .map(|id| ((it.index(shops), key(&[id]).into()), stage::row(&[id, id % 100]).into()));
    request.rows = all.filter(|row| wanted.binary_search(&row.0).is_ok()).collect();
    let cut = stage::cut(&request);
    assert_placed(&cut, &[("shops", "by region"), ("tills", "with its parent in shops")]);
    assert_eq!(predicted(&cut).cross_partition_share, 0.0);
}

#[test]
fn a_family_may_be_named_by_two_columns_of_which_neither_will_do() {
    let mut it = Stage::new();
    let shelves = it.table("shelves", "country shop product", 3, 10_000_000);
    let sales = it.table("sales", "day country shop", 3, 10_000_000);
    for day in 0..3000 {
        let [country, shop] = [(); 2].map(|()| it.dice.random_range(0..4));
        for product in [(); 2].map(|()| it.dice.random_range(10..1_000_000)) {
            it.update(shelves, &[country, shop + 4, product]);
        }
        it.insert(sales, &[day + 10, country, shop + 4]);
        it.commit();
    }
    let cut = it.cut(8);
    assert_placed(&cut, &[("shelves", "by country, shop"), ("sales", "by country, shop")]);
    assert!(predicted(&cut).cross_partition_share == 0.0 && predicted(&cut).busiest_load < 1.25);
}

/// Transfers within circles of a hundred that no column or order reveals, but for 3% of them.
fn transfers(it: &mut Stage, accounts: i64, count: usize) {
    let mut ids: Vec<_> = (0..accounts).collect();
    ids.shuffle(&mut it.dice);
    transfers_among(it, &ids, count);
}

fn transfers_among(it: &mut Stage, ids: &[i64], count: usize) {
    for _ in 0..count {
        let from = it.dice.random_range(0..ids.len());
        let circle = from - from % 100..from - from % 100 + 100;
        let among = if it.dice.random_bool(0.03) { 0..ids.len() } else { circle };
        for account in [from, it.dice.random_range(among)] {
            it.update(0, &[ids[account], ids[account] % 5]);
        }
        it.commit();
    }
}

fn bank() -> Stage {
    let mut it = Stage::new();
    it.table("accounts", "id kind", 1, 1_000_000);
    it
}

#[test]
fn hidden_circles_are_found_by_the_graph_alone() {
    let mut it = bank();
    transfers(&mut it, 10_000, 100_000);
    let cut = it.cut(8);
    assert!(predicted(&cut).cross_partition_share < 0.03 * 7.0 / 8.0 + 0.02);
    assert!(predicted(&cut).busiest_load < 1.25);
    assert_eq!(stage::cut(&it.request(8)), cut, "the same request gives the same cut");
    let strangers: BTreeSet<_> = (50_000..50_100).map(|id| owner(&it, &cut, 0, &[id])).collect();
    assert_eq!(strangers.len(), 8);

    let mut request = it.request(8);
    request.with_metis = false;
    assert!(predicted(&stage::cut(&request)).cross_partition_share > 0.8);
}

#[test]
fn circles_that_have_changed_are_cut_as_they_are_now() {
    let mut it = bank();
    transfers(&mut it, 2_000, 60_000);
    transfers(&mut it, 2_000, 60_000);
    assert!(predicted(&it.cut(4)).cross_partition_share < 0.05);
}

#[test]
fn when_a_few_accounts_change_circles_only_they_move_and_then_nothing_does() {
    let (mut it, mut ids) = (bank(), Vec::from_iter(0..4000));
    // A greater drift, which is over, must not hide the lesser one.
    transfers_among(&mut it, &ids, 10_000);
    ids.shuffle(&mut it.dice);
    transfers_among(&mut it, &ids, 80_000);
    let before = it.cut(4);
    for at in (0..4000).step_by(20) {
        ids.swap(at, it.dice.random_range(0..200) * 20);
    }
    transfers_among(&mut it, &ids, 20_000);
    let mut request = it.request(4);
    request.present = before.scheme.clone();
    let after = stage::cut(&request);
    assert!(after.is_new && predicted(&after).cross_partition_share < 0.035);
    let has_moved = |id: &i64| owner(&it, &before, 0, &[*id]) != owner(&it, &after, 0, &[*id]);
    assert!((100..250).contains(&(0..4000).filter(has_moved).count()));
    request.present = after.scheme;
    assert!(!stage::cut(&request).is_new);
}

#[test]
fn a_trace_too_short_for_its_graph_is_not_believed() {
    let mut it = bank();
    transfers(&mut it, 200_000, 5_000);
    let cut = it.cut(4);
    assert!(predicted(&cut).cross_partition_share > 0.7);
    assert_placed(&cut, &[("accounts", "by id (hashed)")]);
}

#[test]
fn neighbours_that_deal_with_each_other_go_by_ranges() {
    let mut it = bank();
    for _ in 0..5000 {
        let from = it.dice.random_range(0..1_000_000);
        for id in [from, from + it.dice.random_range(1..50)] {
            it.update(0, &[id, id % 5]);
        }
        it.commit();
    }
    let cut = it.cut(4);
    assert_placed(&cut, &[("accounts", "by id (in ")]);
    assert!(predicted(&cut).cross_partition_share < 0.01);
}

#[test]
fn random_pairs_have_no_cut_that_pays() {
    let mut it = bank();
    for _ in 0..20_000 {
        for id in [(); 2].map(|()| it.dice.random_range(0..1000)) {
            it.update(0, &[id, id % 5]);
        }
        it.commit();
    }
    let cut = it.cut(2);
    assert_placed(&cut, &[("accounts", "by id (hashed)")]);
    assert!(!cut.explanation.pays);
}

#[test]
fn without_a_trace_keys_and_foreign_keys_give_a_safe_layout() {
    let mut it = Stage::new();
    let hen = it.table("hen", "id egg", 1, 10);
    let egg = it.table("egg", "id hen", 1, 10);
    let feather = it.table("feather", "number hen", 2, 10);
    it.table("notes", "text", 0, 10);
    for (child, parent) in [(hen, egg), (egg, hen), (feather, hen), (hen, hen)] {
        it.link(child, &[1], parent);
    }
    let cut = it.cut(4);
    assert_eq!(cut.explanation.predicted, None);
    assert_placed(&cut, &[("hen", "by id"), ("feather", "by hen"), ("notes", "by a hash")]);
    assert_eq!(Stage::new().cut(128).scheme.partitions.len(), 128);
}

#[test]
fn circular_keyless_and_huge_work_is_survived() {
    let mut it = Stage::new();
    let hen = it.table("hen", "id egg", 1, 1_000_000);
    let egg = it.table("egg", "id hen", 1, 1_000_000);
    let notes = it.table("notes", "number", 0, 10);
    it.link(hen, &[1], egg);
    it.link(egg, &[1], hen);
    for round in 0..400 {
        for id in round * 10..round * 10 + if round % 100 == 0 { 50_000 } else { 1 } {
            it.update(hen, &[id, -id]);
            it.update(egg, &[-id, id]);
        }
        it.insert(notes, &[1]);
        it.commit();
    }
    for partitions in [2, 128] {
        let cut = it.cut(partitions);
        assert!(!cut.scheme.placements.values().any(|it| *it == Placement::Copied));
    }
}

#[test]
fn an_index_on_a_foreign_key_is_searched_at_one_partition_in_either_direction() {
    for descending in [false, true] {
        let (mut it, order) = (Stage::new(), Order { descending, ..Order::ASCENDING });
        let customer = it.table("customer", "id", 1, 500);
        let purchase = it.table("purchase", "id customer", 1, 2000);
        it.link(purchase, &[1], customer);
        let index = it.add_index(purchase, 1, order);
        for _ in 0..4000 {
            let id = it.dice.random_range(1000..3000);
            it.update(customer, &[id % 500]);
            it.search(index, id % 500, order);
            it.update(purchase, &[id, id % 500]);
            it.commit();
        }
        let cut = it.cut(3);
        assert!(matches!(cut.scheme.placement(index), Placement::ByKey { .. }), "{order:?}");
        assert!(predicted(&cut).cross_partition_share < 0.02);
    }
}

#[test]
fn searches_of_all_partitions_load_them_evenly() {
    let mut it = Stage::new();
    let account = it.table("account", "id", 1, 4000);
    let message = it.table("message", "account number", 2, 100_000_000);
    it.link(message, &[0], account);
    for number in 0..8000 {
        let id = it.dice.random_range(0..4000);
        if it.dice.random_bool(0.03) {
            it.scan(message, &[]);
        } else {
            it.update(account, &[id]);
            it.insert(message, &[id, number]);
        }
        it.commit();
    }
    let figures = predicted(&it.cut(8));
    assert!(figures.busiest_load < 1.25 && figures.cross_partition_share < 0.05, "{figures:?}");
}

#[test]
fn a_write_is_seen_however_many_reads_came_before_it() {
    for other_tables in [0, 9] {
        let mut it = Stage::new();
        let customer = it.table("customer", "id", 1, 1000);
        let read =
            Vec::from_iter((0..=other_tables).map(|n| it.table(&format!("t{n}"), "id", 1, 1000)));
        for _ in 0..300 {
            let [who, first] = [0, 5000].map(|least| least + it.dice.random_range(0..950));
            it.update(customer, &[who]);
            for &table in &read {
                (first..first + 50).for_each(|id| it.read(table, &[id]));
            }
            it.update(read[0], &[first]);
            it.commit();
        }
        assert_ne!(*it.cut(3).scheme.placement(it.index(read[0])), Placement::Copied);
    }
}

#[test]
fn circles_that_no_one_trace_shows_are_learned_from_several() {
    let (mut it, mut ids) = (bank(), Vec::from_iter(0..10_000));
    ids.shuffle(&mut it.dice);
    let (mut summary, mut shares) = (Default::default(), Vec::new());
    for _ in 0..12 {
        it.forget_trace();
        transfers_among(&mut it, &ids, 8_000);
        let mut request = it.request(4);
        request.summary = summary;
        let cut = stage::cut(&request);
        shares.push(predicted(&cut).cross_partition_share);
        // Asked again at once, it must not be judged on what it has learnt from.
        request.summary = cut.summary.unwrap();
        let again = stage::cut(&request);
        assert!(predicted(&again).cross_partition_share > shares[shares.len() - 1] - 0.08);
        summary = again.summary.unwrap();
    }
    assert!(shares[0] > 0.5 && shares[11] < 0.03 * 0.75 + 0.02, "{shares:?}");
}

#[test]
fn a_header_that_names_no_owner_goes_where_it_is_made() {
    let (mut it, mut ids) = (bank(), Vec::from_iter(0..1000));
    let postings = it.table("postings", "id", 1, 10_000_000);
    let entries = it.table("entries", "id posting account", 1, 10_000_000);
    ids.shuffle(&mut it.dice);
    for posting in 10_000..20_000 {
        let firm = 20 * it.dice.random_range(0..50);
        it.insert(postings, &[posting]);
        for entry in [10 * posting, 10 * posting + 1] {
            let account = ids[firm + it.dice.random_range(0..20)];
            it.insert(entries, &[entry, posting, account]);
            it.update(0, &[account, account % 5]);
        }
        it.commit();
    }
    let cut = it.cut(4);
    assert_placed(&cut, &[("postings", "where it is made"), ("entries", "by account")]);
    assert!(predicted(&cut).cross_partition_share < 0.02 && cut.explanation.pays);
}

#[test]
fn a_header_is_not_put_beside_a_row_that_is_inserted_after_it() {
    let mut it = Stage::new();
    let tills = it.table("tills", "id", 1, 1000);
    let receipts = it.table("receipts", "id", 1, 10_000_000);
    let payments = it.table("payments", "receipt till", 1, 10_000_000);
    for receipt in 10_000..20_000 {
        let till = it.dice.random_range(0..1000);
        it.insert(receipts, &[receipt]);
        it.update(tills, &[till]);
        it.insert(payments, &[receipt, till]);
        it.commit();
    }
    let cut = it.cut(4);
    assert_placed(&cut, &[("receipts", "where it is made")]);
    assert!(predicted(&cut).cross_partition_share < 0.02 && cut.explanation.pays);
}

#[test]
fn a_cut_does_not_pay_if_forwarding_and_followers_would_take_all_that_it_gains() {
    let mut it = bank();
    for _ in 0..5000 {
        let id = it.dice.random_range(0..1000);
        it.update(0, &[id, id % 5]);
        it.commit();
    }
    assert_eq!([2, 3].map(|partitions| it.cut(partitions).explanation.pays), [false, true]);
}
