//! Only a record of its end takes a database off the archive's lists.

use axum::body::Body;
use axum::http::{Request, header};
use rookery_control::api::{ChangeCell, IssueToken, IssuedToken, RestoreFleet};
use rookery_control::http;
use rookery_runtime::CellId;
use rookery_runtime::format::Format;
use tokio_postgres::Config;
use tower::ServiceExt;

use super::moments::{Remains, lose, succeed};
use super::reach::recovered;
use super::*;

impl Bank {
    /// Returns its id.
    pub(super) async fn create(&self, name: &'static str) -> String {
        let order =
            || CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let create =
            |it: Arc<Control>| async move { it.create_database(&Operator, order(), None).await };
        let id = self.call("create", create).await.database.id;
        self.wait(5).await;
        id
    }

    pub(super) async fn end(&self, name: &'static str, is_purge: bool) {
        let end = |it: Arc<Control>| async move {
            match is_purge {
                true => it.purge_database(&Operator, name).await.map(drop),
                false => it.drop_database(&Operator, name).await.map(drop),
            }
        };
        self.call("end", end).await;
    }

    pub(super) async fn issue(&self, label: &'static str) -> IssuedToken {
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: label.into() };
        let issue = |it: Arc<Control>| async move { it.issue_token(&Operator, order()).await };
        self.call("issue a token", issue).await.outcome
    }

    async fn renew_password(&self) -> Config {
        let renewed = self.call("renew", async |it| it.add_password(&Operator, &name(0)).await);
        renewed.await.url.parse().unwrap()
    }

    pub(super) async fn call_with_id(&self, method: &str, path: &str, id: &str) {
        let token = self.issue("").await.token;
        let request = (Request::builder().method(method).uri(format!("/v1/databases/{path}")))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .header(header::IF_MATCH, id)
            .body(Body::empty());
        let call = |control| http::router(control).oneshot(request.unwrap());
        assert!(
            self.stack.control(&self.fleet, call).await.unwrap().unwrap().status().is_success()
        );
    }

    async fn is_suspended(&self) -> bool {
        self.call("show", async |it| it.show_database(&Operator, &name(0)).await).await.suspended
    }

    async fn undrop_bank(&self) {
        self.call("undrop", async |it| it.undrop_database(&Operator, &name(0)).await).await;
    }

    async fn hold_elections(self: &Arc<Self>, count: u32) {
        for turn in 0..count {
            self.set_rate(1000 + turn).await;
            self.crash(self.fleet.machines().collect());
            self.wait(15).await;
        }
    }

    async fn send_to(&self, cell: u16) {
        let send = |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell }).await
        };
        let fleet = &self.fleet;
        fleet.insist("leave", async || self.stack.about(fleet, name(0), send).await?.ok()).await;
        fleet.insist("arrive", || self.stack.is_at_home(fleet, 0)).await;
    }

    /// Makes each list read like one of release 0.2.0, since its last part is no longer whole.
    fn cut_sequels_off(&self) {
        for (name, bytes) in self.lists() {
            let (body, _checksum) = bytes.split_last_chunk::<32>().unwrap();
            let cut = &body[..body.len() - 1];
            let sealed = [cut, &rookery_auth::hash(cut)].concat();
            self.stack.listing.files.by_address.lock().insert(name, sealed.into());
        }
    }

    /// Of every cell.
    pub(super) fn lists(&self) -> Vec<(String, bytes::Bytes)> {
        let is_list =
            |file: &str| file.split_once("/directory/").is_some_and(|it| !it.1.contains('.'));
        lose(self).0.into_iter().filter(|it| is_list(&it.0)).collect()
    }
}

/// The databases that a new cluster restores, and why it does not restore the others.
fn restored(remains: Remains) -> Vec<String> {
    let story = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        let order = RestoreFleet { from: "/vault".into(), after: None };
        let ordered = bank.call_at(0, async |it| it.restore_fleet(order).await).await.unwrap();
        ordered.databases.into_iter().map(|it| it.failure.unwrap_or(it.name)).collect()
    };
    play(1, story, |_, _| {})
}

pub(super) fn play_in<T: Send + 'static, F: Future<Output = T> + 'static>(
    format: Format,
    cells: usize,
    story: impl FnOnce(Arc<Bank>) -> F,
) -> T {
    play_with(SqlStack::new(1, 3).in_format(format, 3 * cells), 3 * cells, 0, story, |_, _| {})
}

#[test]
fn old_disks_unlist_no_later_database_and_list_none_that_they_end() {
    let story = async |bank: Arc<Bank>, lost_elections| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.create("was-dropped").await;
        bank.create("was-purged").await;
        let lost = async {
            bank.hold_elections(lost_elections).await;
            bank.create("was-later").await;
        };
        bank.put_disks_back_after(lost).await;
        bank.end("was-dropped", false).await;
        bank.end("was-purged", true).await;
        bank.hold_elections(2).await;
        bank.create("was-made-since").await;
        bank.wait(30).await;
        assert_eq!(bank.lists().len(), 1);
        lose(&bank)
    };
    for format in [Format::ELEVEN, Format::TWELVE] {
        for lost_elections in [0, 6] {
            let remains = play_in(format, 1, |bank| story(bank, lost_elections));
            assert_eq!(restored(remains), [&name(0), "was-later", "was-made-since"]);
        }
    }
}

#[test]
fn a_rewind_of_old_disks_is_listed_though_an_election_follows_at_once() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            bank.hold_elections(8).await;
            bank.pay().await;
        };
        bank.put_disks_back_after(lost).await;
        bank.await_stop().await;
        bank.switch_to("latest").await;
        bank.crash(bank.fleet.machines().collect());
        bank.wait(15).await;
        bank.pay().await;
        bank.wait(15).await;
        lose(&bank)
    };
    assert_eq!(recovered(play(0, story, |_, _| {}), false), Ok(2));
}

#[test]
fn a_name_that_two_histories_have_given_is_refused_with_both_ids() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = bank.put_disks_back_after(bank.create("twice")).await;
        let ids = [lost, bank.create("twice").await];
        (lose(&bank), ids)
    };
    let (remains, ids) = play(0, story, |_, _| {});
    let outcomes = restored(remains);
    assert_eq!(outcomes[0], name(0));
    assert!(outcomes[1].contains(&format!("{} and {} have this name", ids[0], ids[1])));
}

#[test]
fn a_drop_that_the_lost_history_undid_ends_nothing() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let id = bank.show(0).await.id;
        bank.drop_bank().await;
        let lost = async {
            bank.undrop_bank().await;
            bank.pay().await;
        };
        bank.put_disks_back_after(lost).await;
        bank.wait(30).await;
        bank.call_with_id("DELETE", &format!("{}?purge=true", name(0)), &id).await;
        bank.wait(30).await;
        lose(&bank)
    };
    assert_eq!(recovered(play(0, story, |_, _| {}), false), Ok(1));
}

#[test]
fn a_place_that_forbids_removals_gets_one_list_for_each_change_and_revives_nothing() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.create("was-purged").await;
        bank.stack.listing.files.forbids_removals.store(true, Relaxed);
        bank.end("was-purged", true).await;
        bank.wait(30).await;
        bank.crash(bank.fleet.machines().collect());
        bank.wait(60).await;
        assert_eq!(bank.lists().len(), 2);
        lose(&bank)
    };
    for format in [Format::ELEVEN, Format::TWELVE] {
        assert_eq!(restored(play_in(format, 1, story)), [name(0)]);
    }
}

/// The former cell's list is put back, as if that cell had gone down before it wrote another.
async fn leave_a_stale_list(bank: Arc<Bank>, fate: &'static str) -> Remains {
    bank.open_lightly(1).await;
    bank.archive().await;
    bank.send_to(1).await;
    bank.wait(30).await;
    let stale = bank.lists().pop().unwrap();
    bank.send_to(0).await;
    // That needs every cell.
    if fate == "undropped" {
        bank.drop_bank().await;
        bank.wait(10).await;
        bank.undrop_bank().await;
    }
    bank.fleet.machines_in(CellId(1)).into_iter().for_each(|it| bank.fleet.crash(it));
    {
        let mut files = bank.stack.listing.files.by_address.lock();
        files.retain(|name, _| !name.contains("/directory/1-"));
        files.insert(stale.0, stale.1);
    }
    match fate {
        "purged" => bank.purge_bank().await,
        "dropped" => bank.drop_bank().await,
        _ => {}
    }
    bank.wait(400).await;
    lose(&bank)
}

#[test]
fn a_former_cells_list_brings_back_no_database_that_has_ended_since() {
    for (fate, left) in [("dropped", vec![]), ("purged", vec![]), ("undropped", vec![name(0)])] {
        for format in [Format::ELEVEN, Format::TWELVE] {
            let remains = play_in(format, 2, |bank| leave_a_stale_list(bank, fate));
            assert_eq!(restored(remains), left, "{fate} in {format:?}");
        }
    }
}

#[test]
fn a_cell_stops_carrying_a_database_that_has_ended_before_its_new_cell_listed_it() {
    let story = async |bank: Arc<Bank>, is_purge: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.send_to(1).await;
        bank.wait(30).await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        bank.send_to(0).await;
        bank.end(name(0).leak(), is_purge).await;
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.wait(200).await;
        let has_it = |list: &[u8]| list.windows(name(0).len()).any(|it| it == name(0).as_bytes());
        assert_eq!(Vec::from_iter(bank.lists().iter().map(|it| has_it(&it.1))), [false, false]);
    };
    for format in [Format::ELEVEN, Format::TWELVE] {
        for is_purge in [false, true] {
            play_in(format, 2, |bank| story(bank, is_purge));
        }
    }
}

/// The labels of the tokens, whether each password is taken, and the database's rate.
async fn access(bank: &Bank, logins: &[Config]) -> (Vec<String>, Vec<bool>, u32) {
    let mut taken = Vec::new();
    for login in logins {
        taken.push(bank.stack.listing.log_in(&bank.fleet, login, 0).await.is_ok());
    }
    let tokens = bank.call("list tokens", async |it| it.list_tokens(&Operator).await).await;
    let mut labels = Vec::from_iter(tokens.into_iter().map(|it| it.label));
    labels.sort();
    (labels, taken, bank.show(0).await.tps)
}

/// While the place is away, the directory takes orders, and goes through elections, before it can tell.
#[test]
fn old_disks_list_no_token_or_password_that_has_ended_since() {
    let story = async |bank: Arc<Bank>, is_place_away: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.issue("kept").await;
        let revoke = async |id: &'static str| {
            bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await
        };
        let revoked = bank.issue("revoked").await.about.id.leak();
        let revoked_since = bank.issue("revoked since").await.about.id.leak();
        let lost = async {
            bank.hold_elections(2).await;
            let renewed = bank.renew_password().await;
            bank.call("retire", async |it| it.retire_passwords(&Operator, &name(0)).await).await;
            revoke(revoked).await;
            bank.issue("added").await;
            bank.set_rate(777).await;
            bank.wait(5).await;
            bank.stall_reads(is_place_away);
            renewed
        };
        let mut logins = vec![bank.stack.listing.credentials(0)];
        logins.push(bank.put_disks_back_after(lost).await);
        bank.issue("since").await;
        revoke(revoked_since).await;
        logins.push(bank.renew_password().await);
        bank.crash(bank.fleet.machines().collect());
        bank.wait(15).await;
        bank.stall_reads(false);
        bank.wait(30).await;
        (access(&bank, &logins).await, lose(&bank), logins)
    };
    let expected =
        (["added", "kept", "since"].map(String::from).into(), vec![false, true, true], 777);
    for format in [Format::ELEVEN, Format::TWELVE] {
        for is_place_away in [false, true] {
            let (running, remains, logins) = play_in(format, 1, |bank| story(bank, is_place_away));
            let restore = async move |bank: Arc<Bank>| {
                succeed(&bank, remains).await;
                bank.restore_fleet(false).await.unwrap();
                bank.wait(5).await;
                access(&bank, &logins).await
            };
            assert_eq!(running, expected, "{format:?}, {is_place_away}");
            assert_eq!(play(1, restore, |_, _| {}), expected, "{format:?}, {is_place_away}");
        }
    }
}

/// Whether the database is stopped, and how many tokens there are, if 0.2.0 has listed a revocation and maybe a rewind.
/// The list's name is overtaken if 0.2.0 has since led the old disks to later versions.
fn after_a_list_of_the_last_release(is_rewound: bool, is_overtaken: bool) -> (bool, usize) {
    play_in(Format::ELEVEN, 1, async move |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let id: &str = bank.issue("revoked").await.about.id.leak();
        let lost = async {
            bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
            if is_rewound {
                bank.rewind("latest").await;
            }
            bank.wait(10).await;
            bank.cut_sequels_off();
            for (name, bytes) in bank.lists().into_iter().filter(|_| is_overtaken) {
                let files = &mut *bank.stack.listing.files.by_address.lock();
                files.remove(&name);
                files.insert(format!("{}-{:016x}", name.rsplit_once('-').unwrap().0, 1), bytes);
            }
            // Or the leader would notice, and write a list of its own.
            bank.stall_reads(is_overtaken);
        };
        bank.put_disks_back_after(lost).await;
        bank.stall_reads(false);
        bank.wait(30).await;
        (bank.show(0).await.failure.is_some(), access(&bank, &[]).await.0.len())
    })
}

#[test]
fn a_list_of_the_last_release_stops_disks_from_before_a_rewind() {
    assert!(after_a_list_of_the_last_release(true, false).0);
    assert!(after_a_list_of_the_last_release(true, true).0);
}

#[test]
fn a_list_of_the_last_release_keeps_a_token_revoked() {
    assert_eq!(after_a_list_of_the_last_release(false, false).1, 0, "a revoked token is back");
}

/// While the place is away, the directory takes orders, and goes through elections, before it can tell.
#[test]
fn old_disks_follow_a_list_of_the_last_release_and_keep_what_has_been_changed_since() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.create("was-dropped").await;
        bank.issue("kept").await;
        let id: &str = bank.issue("revoked").await.about.id.leak();
        let lost = async {
            let renewed = bank.renew_password().await;
            bank.call("retire", async |it| it.retire_passwords(&Operator, &name(0)).await).await;
            bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
            bank.end("was-dropped", false).await;
            bank.call("suspend", async |it| it.set_suspended(&name(0), true).await).await;
            bank.wait(10).await;
            bank.cut_sequels_off();
            bank.stall_reads(true);
            renewed
        };
        let mut logins = vec![bank.stack.listing.credentials(0)];
        logins.push(bank.put_disks_back_after(lost).await);
        bank.issue("since").await;
        bank.hold_elections(3).await;
        bank.stall_reads(false);
        bank.wait(30).await;
        assert!(bank.is_suspended().await, "it serves");
        bank.call("resume", async |it| it.set_suspended(&name(0), false).await).await;
        bank.wait(5).await;
        let dropped =
            bank.call("show", async |it| it.show_database(&Operator, "was-dropped").await);
        assert!(
            dropped.await.database.failure.is_some_and(|it| it.contains("older than its drop"))
        );
        access(&bank, &logins).await
    };
    let expected = (["kept", "since"].map(String::from).into(), vec![false, true], 1002);
    assert_eq!(play_in(Format::ELEVEN, 1, story), expected);
}

#[test]
fn a_directory_that_is_ahead_of_a_list_of_the_last_release_keeps_what_that_lacks() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let id: &str = bank.issue("revoked").await.about.id.leak();
        bank.wait(10).await;
        bank.cut_sequels_off();
        let stale = bank.lists();
        bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
        bank.issue("later").await;
        bank.create("later").await;
        bank.fleet.machines().for_each(|it| bank.fleet.crash(it));
        for (name, _) in bank.lists() {
            bank.stack.listing.files.by_address.lock().remove(&name);
        }
        bank.stack.listing.files.by_address.lock().extend(stale);
        bank.fleet.machines().for_each(|it| bank.fleet.start(it));
        bank.wait(30).await;
        let later = bank.call("show", async |it| it.show_database(&Operator, "later").await).await;
        (access(&bank, &[]).await.0, later.database.failure)
    };
    assert_eq!(play_in(Format::ELEVEN, 1, story), (vec!["later".to_owned()], None));
}

#[test]
fn old_disks_unlist_no_suspension() {
    let story = async |bank: Arc<Bank>, is_rewound: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let lost = async {
            if is_rewound {
                bank.rewind("latest").await;
            }
            bank.call("suspend", async |it| it.set_suspended(&name(0), true).await).await;
        };
        bank.put_disks_back_after(lost).await;
        bank.wait(30).await;
        assert!(bank.is_suspended().await, "it serves");
        lose(&bank)
    };
    for is_rewound in [false, true] {
        let remains = play(0, |bank| story(bank, is_rewound), |_, _| {});
        let story = async move |bank: Arc<Bank>| {
            succeed(&bank, remains).await;
            bank.restore_fleet(false).await.unwrap();
            bank.is_suspended().await
        };
        assert!(play(1, story, |_, _| {}), "the suspension is lost");
    }
}

/// The other cell's copies are of a later term than any that the root's old disks reach.
#[test]
fn a_root_on_old_disks_revives_no_token_and_its_next_revocation_reaches_every_list() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let (fleet, root) = (&bank.fleet, bank.fleet.machines_in(CellId(0)));
        let revoke = async |id: &'static str| {
            bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await
        };
        let first = bank.issue("first").await.about.id.leak();
        let second = bank.issue("second").await.about.id.leak();
        bank.issue("kept").await;
        bank.wait(10).await;
        let disks = Vec::from_iter(root.iter().map(|&it| (it, fleet.back_up(it))));
        bank.hold_elections(6).await;
        revoke(first).await;
        bank.wait(10).await;
        disks.iter().for_each(|(it, disk)| fleet.restore(*it, disk));
        root.iter().for_each(|&it| fleet.start(it));
        bank.wait(5).await;
        root.iter().for_each(|&it| fleet.accept(fleet.id(it)));
        bank.wait(30).await;
        revoke(second).await;
        bank.wait(30).await;
        lose(&bank)
    };
    let remains = play_in(Format::TWELVE, 2, story);
    let story = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        access(&bank, &[]).await.0
    };
    assert_eq!(play(1, story, |_, _| {}), ["kept"]);
}

#[test]
fn newer_disks_that_are_put_back_keep_what_was_revoked_on_the_old_ones() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let fleet = &bank.fleet;
        let lost = async {
            let id: &str = bank.issue("revoked").await.about.id.leak();
            bank.issue("kept").await;
            bank.wait(10).await;
            (id, Vec::from_iter(fleet.machines().map(|it| fleet.back_up(it))))
        };
        let (id, newer) = bank.put_disks_back_after(lost).await;
        bank.wait(15).await;
        bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
        bank.put_back(&newer).await;
        bank.wait(30).await;
        (access(&bank, &[]).await.0, bank.show(0).await.failure)
    };
    assert_eq!(play(0, story, |_, _| {}), (vec!["kept".to_owned()], None));
}

#[test]
fn old_disks_serve_no_database_that_has_ended_since_and_erase_none() {
    let story = async |bank: Arc<Bank>, is_purge: bool, is_kept: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        let lost = async {
            bank.end(name(0).leak(), is_purge).await;
            bank.wait(5).await;
            bank.stall_reads(true);
        };
        bank.put_disks_back_after(lost).await;
        bank.create("was-made-since").await;
        bank.stall_reads(false);
        bank.await_stop().await;
        assert!(bank.show(0).await.failure.unwrap().contains("older than its drop"));
        if is_kept {
            bank.rewind("present").await;
            assert_eq!(bank.entries(0).await, 1);
        }
        bank.wait(100).await;
        lose(&bank)
    };
    for (is_purge, is_kept) in [(false, false), (true, false), (true, true)] {
        let left = is_kept.then(|| name(0)).into_iter().chain(["was-made-since".into()]);
        let remains = play(0, |bank| story(bank, is_purge, is_kept), |_, _| {});
        assert_eq!(restored(remains), Vec::from_iter(left));
    }
}

#[test]
fn a_database_that_old_disks_lack_serves_once_it_is_restored_from_the_former_branch() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        let former = bank.lists()[0].0.split_once("/directory/").unwrap().0.to_owned();
        let lost = async {
            let later = bank.restore_at("latest").await.unwrap();
            bank.wait(15).await;
            *bank.stack.listing.place.lock() = "second boot";
            later
        };
        let later = bank.put_disks_back_after(lost).await;
        bank.back_up_anew().await;
        bank.wait(20).await;
        bank.stack.listing.files.withholds_rows.store(true, Relaxed);
        let order = RestoreFleet { from: former.clone(), after: None };
        let ordered = bank.call_at(0, async |it| it.restore_fleet(order).await).await.unwrap();
        assert!(ordered.databases.iter().all(|it| it.failure.is_none()));
        bank.wait(30).await;
        let shown = bank.show(later).await;
        assert_eq!((shown.restoring, shown.failure), (true, None));
        bank.stack.listing.files.withholds_rows.store(false, Relaxed);
        bank.wait(60).await;
        assert_eq!(bank.show(later).await.failure, None);
        let mut remains = lose(&bank);
        remains.0.retain(|it| !it.0.starts_with(&format!("{former}/")));
        remains
    };
    assert_eq!(restored(play(0, story, |_, _| {})), [name(0), name(1)]);
}
