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
    async fn create(&self, name: &'static str) -> String {
        let order =
            || CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let create =
            |it: Arc<Control>| async move { it.create_database(&Operator, order(), None).await };
        let id = self.call("create", create).await.database.id;
        self.wait(5).await;
        id
    }

    async fn end(&self, name: &'static str, is_purge: bool) {
        let end = |it: Arc<Control>| async move {
            match is_purge {
                true => it.purge_database(&Operator, name).await.map(drop),
                false => it.drop_database(&Operator, name).await.map(drop),
            }
        };
        self.call("end", end).await;
    }

    async fn issue(&self, label: &'static str) -> IssuedToken {
        let order =
            || IssueToken { customer: None, operator: true, read_only: false, label: label.into() };
        let issue = |it: Arc<Control>| async move { it.issue_token(&Operator, order()).await };
        self.call("issue a token", issue).await.outcome
    }

    async fn renew_password(&self) -> Config {
        let renewed = self.call("renew", async |it| it.add_password(&Operator, &name(0)).await);
        renewed.await.url.parse().unwrap()
    }

    async fn purge_dropped(&self, id: &str) {
        let token = self.issue("").await.token;
        let request = Request::delete(format!("/v1/databases/{}?purge=true", name(0)))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .header(header::IF_MATCH, id)
            .body(Body::empty());
        let call = |control| http::router(control).oneshot(request.unwrap());
        assert!(
            self.stack.control(&self.fleet, call).await.unwrap().unwrap().status().is_success()
        );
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

    /// Of every cell.
    fn lists(&self) -> Vec<(String, bytes::Bytes)> {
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

fn play_in<T: Send + 'static, F: Future<Output = T> + 'static>(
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
        bank.purge_dropped(&id).await;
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
        let remains = play_in(Format::TWELVE, 2, |bank| leave_a_stale_list(bank, fate));
        assert_eq!(restored(remains), left, "{fate}");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "a dropped database is back")]
fn before_format_12_a_former_cells_list_brings_back_no_dropped_database() {
    let remains = play_in(Format::ELEVEN, 2, |bank| leave_a_stale_list(bank, "dropped"));
    assert!(!restored(remains).contains(&name(0)), "a dropped database is back");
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

/// What a new cluster has, after old disks have lost the end of a token and of the first password.
/// That is the labels of its tokens, and whether each password is taken, the oldest first.
fn access_after_old_disks(format: Format, renews_again: bool) -> (Vec<String>, Vec<bool>) {
    let story = async move |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.issue("kept").await;
        let id: &str = bank.issue("revoked").await.about.id.leak();
        let lost = async {
            bank.hold_elections(2).await;
            let renewed = bank.renew_password().await;
            bank.call("retire", async |it| it.retire_passwords(&Operator, &name(0)).await).await;
            bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
            renewed
        };
        let mut logins = vec![bank.stack.listing.credentials(0)];
        logins.push(bank.put_disks_back_after(lost).await);
        bank.issue("since").await;
        if renews_again {
            logins.push(bank.renew_password().await);
        }
        bank.hold_elections(2).await;
        (lose(&bank), logins)
    };
    let (remains, logins) = play_in(format, 1, story);
    let story = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        bank.wait(5).await;
        let mut taken = Vec::new();
        for login in &logins {
            taken.push(bank.stack.listing.log_in(&bank.fleet, login, 0).await.is_ok());
        }
        let tokens = bank.call("list tokens", async |it| it.list_tokens(&Operator).await).await;
        (tokens.into_iter().map(|it| it.label).collect(), taken)
    };
    play(1, story, |_, _| {})
}

#[test]
fn old_disks_list_no_token_or_password_that_has_ended_since() {
    for (renews_again, taken) in [(false, vec![false, true]), (true, vec![false, false, true])] {
        let tokens = vec!["kept".to_owned(), "since".to_owned()];
        assert_eq!(access_after_old_disks(Format::TWELVE, renews_again), (tokens, taken));
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "a revoked token is back")]
fn before_format_12_old_disks_list_no_token_that_has_ended_since() {
    let (tokens, _) = access_after_old_disks(Format::ELEVEN, false);
    assert!(!tokens.contains(&"revoked".to_owned()), "a revoked token is back");
}

/// A known issue.
#[test]
#[should_panic(expected = "the suspension is lost")]
fn old_disks_unlist_no_suspension() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let suspend = bank.call("suspend", async |it| it.set_suspended(&name(0), true).await);
        bank.put_disks_back_after(suspend).await;
        bank.wait(30).await;
        lose(&bank)
    };
    let remains = play(0, story, |_, _| {});
    let story = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        bank.call("show", async |it| it.show_database(&Operator, &name(0)).await).await.suspended
    };
    assert!(play(1, story, |_, _| {}), "the suspension is lost");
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
