//! A database that has been filled from a backup serves only once its own commits can be restored.

use super::moments::lose;
use super::reach::recovered;
use super::*;

#[test]
fn a_cluster_that_is_lost_during_the_backup_after_a_rewind_has_the_commits_since() {
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        bank.pay().await;
        let (files, former) = (&bank.stack.listing.files, bank.listed().await);
        *files.full_place.lock() = Some(format!("/vault/{}/", name(0)).leak());
        bank.switch_to("latest").await;
        bank.pay().await;
        bank.wait(15).await;
        assert_eq!((former.len(), bank.listed().await.len()), (1, 0));
        let remains = lose(&bank);
        *files.full_place.lock() = None;
        bank.wait(30).await;
        assert!(bank.files().iter().all(|it| !it.contains(".rewinding/")), "the stopgap stays");
        remains
    };
    for partitions in [1, 2] {
        assert_eq!(recovered(play(0, |bank| story(bank, partitions), |_, _| {}), false), Ok(2));
    }
}

#[test]
fn a_restored_database_has_a_backup_when_it_is_served_unless_the_place_fails() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.archive().await;
        let files = &bank.stack.listing.files;
        let has_backup = |tenant| {
            let folder = format!("/vault/{}/", name(tenant));
            bank.files().iter().any(|it| it.starts_with(&folder) && it.ends_with("/manifest"))
        };
        bank.restore(1, &name(0)).await;
        assert!(has_backup(1));
        *files.full_place.lock() = Some("/vault/");
        bank.restore(2, &name(0)).await;
        assert!(!has_backup(2));
    };
    play(0, story, |_, _| {});
}

#[test]
fn the_latest_of_a_database_that_is_dropped_just_after_a_rewind_is_not_from_before_that() {
    let story = async |bank: Arc<Bank>, has_stopgap: bool| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let empty = bank.quiet_moment().await;
        bank.pay().await;
        bank.pay().await;
        let full = if has_stopgap { format!("/vault/{}/", name(0)) } else { "/vault/".into() };
        *bank.stack.listing.files.full_place.lock() = Some(full.leak());
        bank.switch_to(&empty).await;
        bank.pay().await;
        bank.drop_bank().await;
        match bank.restore_at("latest").await {
            Ok(_) => Some(bank.entries(1).await),
            Err(_) => None,
        }
    };
    assert_eq!([true, false].map(|it| play(0, |bank| story(bank, it), |_, _| {})), [Some(1), None]);
}
