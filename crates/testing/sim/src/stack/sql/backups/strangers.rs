//! Nothing from the place undoes what a running fleet has done: no stranger's list, and no archive of its own past.

use rookery_control::api::RestoreFleet;
use rookery_runtime::format::Format;

use super::lists::play_in;
use super::moments::{DAY_SECONDS, SECOND_MICROS, lose, succeed, written};
use super::*;

impl Bank {
    async fn labels(&self) -> Vec<String> {
        let tokens = self.call("list tokens", async |it| it.list_tokens(&Operator).await).await;
        tokens.into_iter().map(|it| it.label).collect()
    }

    async fn names(&self) -> Vec<String> {
        let all = self.call("list", async |it| it.list_databases(&Operator).await).await;
        all.into_iter().map(|it| it.name).collect()
    }

    async fn restore_from(&self, from: &str) {
        let order = RestoreFleet { from: from.into(), after: None };
        self.call_at(0, async |it| it.restore_fleet_partly(order).await).await.unwrap();
        self.wait(30).await;
    }
}

/// All simulated clusters have one secret, so the stranger's list is signed with it.
#[test]
fn a_directory_follows_no_list_that_another_cluster_has_written() {
    for format in [Format::ELEVEN, Format::FOURTEEN, Format::NEWEST] {
        let stranger = async |bank: Arc<Bank>| {
            bank.open_lightly(1).await;
            bank.archive().await;
            bank.purge_bank().await;
            bank.pass_days(1).await;
            bank.issue("stranger's").await;
            bank.wait(10).await;
            bank.lists().pop().unwrap().1
        };
        let planted =
            play_with(SqlStack::new(1, 3).in_format(format, 3), 3, 7, stranger, |_, _| {});
        let story = async move |bank: Arc<Bank>| {
            bank.open_lightly(1).await;
            bank.archive().await;
            bank.issue("own").await;
            bank.wait(10).await;
            bank.fleet.machines().for_each(|it| bank.fleet.crash(it));
            let name = bank.lists().pop().unwrap().0;
            let name = format!("{}-{:016x}", name.rsplit_once('-').unwrap().0, 1_u64 << 62);
            bank.stack.listing.files.by_address.lock().insert(name, planted);
            bank.fleet.machines().for_each(|it| bank.fleet.start(it));
            bank.wait(30).await;
            (bank.labels().await, bank.show(0).await.failure)
        };
        assert_eq!(play_in(format, 1, story), (vec!["own".into()], None), "{format}");
    }
}

#[test]
fn a_restore_from_the_fleets_own_past_revives_no_token_and_no_purged_database() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.create("was-purged").await;
        bank.issue("kept").await;
        let id: &str = bank.issue("revoked").await.about.id.leak();
        bank.wait(10).await;
        let moved = |(name, file): (String, _)| (name.replacen("/vault", "/former", 1), file);
        let copy = Vec::from_iter(lose(&bank).0.into_iter().map(moved));
        bank.stack.listing.files.by_address.lock().extend(copy);
        bank.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
        bank.end("was-purged", true).await;
        bank.restore_from("/former").await;
        assert_eq!((bank.labels().await, bank.names().await), (vec!["kept".into()], vec![name(0)]));
        lose(&bank)
    };
    let remains = play(0, story, |_, _| {});
    let successor = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_from("/vault").await;
        bank.restore_from("/former").await;
        assert_eq!((bank.labels().await, bank.names().await), (vec!["kept".into()], vec![name(0)]));
    };
    play(1, successor, |_, _| {});
}

#[test]
fn a_lost_cluster_that_comes_back_has_no_moment_of_its_successors() {
    let lost = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(15).await;
        let remains = lose(&bank);
        bank.pass_days(2).await;
        bank.back_up_anew().await;
        bank.pass_days(2).await;
        (remains, lose(&bank).0)
    };
    let (remains, mut since) = play(0, lost, |_, _| {});
    since.retain(|it| !it.0.ends_with(".removed"));
    let successor = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.pass_days(1).await;
        bank.restore_fleet(false).await.unwrap();
        bank.schedule(30 * DAY_SECONDS).await;
        bank.fleet.insist("back up", async || bank.listed().await.pop()).await;
        bank.pay().await;
        bank.pass_days(2).await;
        bank.stack.listing.files.by_address.lock().extend(since);
        let moment = written(bank.time() + 3 * DAY_MICROS - SECOND_MICROS);
        let copy = bank.restore_at(&moment).await.unwrap();
        bank.entries(copy).await
    };
    assert_eq!(play(1, successor, |_, _| {}), 2);
}

#[test]
fn a_drills_backup_does_not_pass_for_the_latest_of_a_dropped_database() {
    let original = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(15).await;
        lose(&bank)
    };
    let remains = play(0, original, |_, _| {});
    let drill = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        bank.archive().await;
        lose(&bank).0
    };
    let drills = play(1, drill, |_, _| {});
    let story = async move |bank: Arc<Bank>| {
        original(bank.clone()).await;
        let files = &bank.stack.listing.files.by_address;
        drills.into_iter().for_each(|(name, file)| _ = files.lock().entry(name).or_insert(file));
        bank.drop_bank().await;
        bank.try_restore(restore_order(1, &name(0))).await.err().map(|it| it.to_string())
    };
    assert!(play(0, story, |_, _| {}).is_some_and(|it| it.contains("two clusters")));
}
