//! Nothing from the place undoes what a running fleet has done: no stranger's list, and no archive of its own past.

use rookery_control::api::RestoreFleet;
use rookery_runtime::format::Format;

use super::lists::play_in;
use super::moments::{DAY_SECONDS, Remains, SECOND_MICROS, lose, succeed, written};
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

    async fn revoke(&self, id: String) {
        let id: &str = id.leak();
        self.call("revoke", |it| async move { it.revoke_token(&Operator, id).await }).await;
    }

    async fn restart_with_secret(self: &Arc<Self>, secret: u8) {
        *self.stack.listing.secret.lock() = Some([secret; 32]);
        self.crash(self.fleet.machines().collect());
        self.wait(30).await;
    }

    /// Puts those of another cluster's files that have `part` in their addresses where this one's would be.
    fn plant(&self, files: &[(String, bytes::Bytes)], part: &str) {
        let cluster_of = |files: &[(String, _)]| {
            files
                .iter()
                .find_map(|it| Some(it.0.split_once("/archive.")?.1[..8].to_owned()))
                .unwrap()
        };
        let (own, others) = (cluster_of(&lose(self).0), cluster_of(files));
        let planted = files.iter().filter(|it| it.0.contains(part));
        let planted = Vec::from_iter(planted.map(|it| (it.0.replace(&others, &own), it.1.clone())));
        assert!(!planted.is_empty());
        self.stack.listing.files.by_address.lock().extend(planted);
    }

    async fn upgrade(self: &Arc<Self>) {
        for machine in self.stack.listing.machines.lock().values() {
            machine.formats.lock().newest = Format::NEWEST;
        }
        self.call("upgrade", async |it| it.upgrade().await).await;
        self.wait(30).await;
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

#[test]
fn old_disks_revive_no_token_whichever_secret_they_come_back_with() {
    for (format, secrets) in [
        (Format::FOURTEEN, [1, 2, 1]),
        (Format::NEWEST, [1, 2, 1]),
        (Format::NEWEST, [1, 1, 2]),
        (Format::NEWEST, [1, 2, 3]),
    ] {
        let story = async move |bank: Arc<Bank>| {
            *bank.stack.listing.secret.lock() = Some([secrets[0]; 32]);
            bank.open_lightly(1).await;
            bank.archive().await;
            let id = bank.issue("revoked").await.about.id;
            let lost = async {
                bank.restart_with_secret(secrets[1]).await;
                bank.revoke(id).await;
                *bank.stack.listing.secret.lock() = Some([secrets[2]; 32]);
            };
            bank.put_disks_back_after(lost).await;
            bank.wait(30).await;
            bank.labels().await
        };
        assert_eq!(play_in(format, 1, story), [""; 0], "{format}, {secrets:?}");
    }
}

/// The thief has a copy of the disks too, and so writes a list that is right in all but its secret.
#[test]
fn a_secret_that_has_been_replaced_signs_no_list_that_is_followed() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        bank.restart_with_secret(2).await;
        bank.wait(200).await;
        let current = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        *bank.stack.listing.secret.lock() = None;
        bank.put_back(&disks).await;
        bank.issue("thief's").await;
        *bank.stack.listing.secret.lock() = Some([2; 32]);
        bank.put_back(&current).await;
        bank.wait(30).await;
        bank.labels().await
    };
    assert_eq!(play_in(Format::NEWEST, 1, story), [""; 0]);
}

#[test]
fn a_planted_file_hides_no_list_from_old_disks() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let id = bank.issue("revoked").await.about.id;
        let lost = async {
            bank.revoke(id).await;
            bank.wait(10).await;
            let (name, list) = bank.lists().pop().unwrap();
            let cell = name.rsplit_once('-').unwrap().0;
            let planted = [
                (format!("{cell}-{:016x}", 1_u64 << 61), list),
                (format!("{cell}-{:016x}", 1_u64 << 62), "rubbish".into()),
                (format!("{cell}.forgotten"), "".into()),
            ];
            bank.fleet.machines().for_each(|it| bank.fleet.crash(it));
            bank.stack.listing.files.by_address.lock().extend(planted);
        };
        bank.put_disks_back_after(lost).await;
        bank.wait(30).await;
        (bank.labels().await, bank.show(0).await.failure)
    };
    assert_eq!(play_in(Format::NEWEST, 1, story), (vec![], None));
}

/// What a cluster leaves whose bank has the same id, and nine transfers, with a backup, sorted files and others.
fn busier_stranger(format: Format) -> Vec<(String, bytes::Bytes)> {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        for turn in 0..9 {
            bank.pay().await;
            bank.wait(if turn == 6 { 130 } else { 3 }).await;
        }
        bank.crash(bank.fleet.machines().collect());
        bank.wait(10).await;
        bank.back_up_anew().await;
        lose(&bank).0
    };
    play_with(SqlStack::new(1, 3).in_format(format, 3), 3, 7, story, |_, _| {})
}

#[test]
fn a_strangers_logs_stop_no_database_and_are_not_restored() {
    for strangers in [Format::FIFTEEN, Format::NEWEST].map(busier_stranger) {
        for format in [Format::FIFTEEN, Format::NEWEST] {
            let strangers = strangers.clone();
            let story = async move |bank: Arc<Bank>| {
                bank.open_lightly(1).await;
                bank.archive().await;
                bank.pay().await;
                bank.upgrade().await;
                bank.plant(&strangers, ".log");
                // Before they are sorted, and after.
                for entries in [2, 3] {
                    bank.crash(bank.fleet.machines().collect());
                    bank.wait(10).await;
                    bank.pay().await;
                    bank.wait(20).await;
                    assert_eq!(bank.show(0).await.failure, None);
                    assert_eq!(
                        bank.entries(bank.restore_at("latest").await.unwrap()).await,
                        entries
                    );
                    bank.pass_days(1).await;
                    bank.wait(150).await;
                }
            };
            play_in(format, 1, story);
        }
    }
}

#[test]
fn a_strangers_backup_under_this_clusters_name_is_refused() {
    for strangers in [Format::FIFTEEN, Format::NEWEST].map(busier_stranger) {
        let story = async move |bank: Arc<Bank>| {
            bank.open_lightly(1).await;
            bank.archive().await;
            let own = bank.listed().await.swap_remove(0).address;
            bank.plant(&strangers, &format!("/{}/", name(0)));
            let planted = bank.listed().await.into_iter().rfind(|it| it.address != own).unwrap();
            let refusal = bank.try_restore(restore_order(1, &planted.address)).await.err();
            [planted.flaw, refusal.map(|it| it.to_string())]
        };
        for flaw in play_in(Format::NEWEST, 1, story) {
            assert!(flaw.is_some_and(|it| it.contains("not written by this cluster")));
        }
    }
}

#[test]
fn what_was_archived_before_the_upgrade_is_restored_and_stops_old_disks() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(3).await;
        bank.archive().await;
        let mut moments = Vec::new();
        for pause in [130, 5] {
            bank.pay().await;
            moments.push(bank.quiet_moment().await);
            bank.wait(pause).await;
        }
        bank.upgrade().await;
        for pause in [0, 130] {
            bank.wait(pause).await;
            for (entries, moment) in (1..).zip(&moments) {
                assert_eq!(bank.entries(bank.restore_at(moment).await.unwrap()).await, entries);
            }
        }
        assert_eq!(bank.listed().await.len(), 1);
    };
    play_in(Format::FIFTEEN, 1, story);
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.put_disks_back_after(bank.pay()).await;
        bank.upgrade().await;
        bank.await_stop().await;
    };
    play_in(Format::FIFTEEN, 1, story);
}

#[test]
fn a_drill_sorts_a_running_clusters_files_without_its_key_and_passes_over_a_strangers() {
    let strangers = busier_stranger(Format::NEWEST);
    let original = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        bank.wait(5).await;
        moment
    };
    let first = async move |bank: Arc<Bank>| {
        original(bank.clone()).await;
        bank.plant(&strangers, ".log");
        lose(&bank)
    };
    let remains = play(0, first, |_, _| {});
    let drill = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        assert_eq!(bank.entries(0).await, 2);
        lose(&bank).0
    };
    let sorted = play(1, drill, |_, _| {});
    let story = async move |bank: Arc<Bank>| {
        let moment = original(bank.clone()).await;
        *bank.stack.listing.files.by_address.lock() = sorted.into_iter().collect();
        bank.entries(bank.restore_at(&moment).await.unwrap()).await
    };
    assert_eq!(play(0, story, |_, _| {}), 1);
}

#[test]
fn a_lost_cluster_that_came_back_has_no_moment_of_its_successors_after_a_second_loss() {
    let lost = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(15).await;
        let remains = lose(&bank);
        bank.wait(200).await;
        bank.back_up_anew().await;
        bank.wait(200).await;
        (remains, lose(&bank).0)
    };
    let (remains, since) = play(0, lost, |_, _| {});
    let first = remains.0.iter().find_map(|it| Some(it.0.split_once("/directory/")?.0.to_owned()));
    let successor = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.wait(60).await;
        bank.restore_fleet(false).await.unwrap();
        bank.archive().await;
        bank.pay().await;
        bank.wait(250).await;
        let moment = bank.quiet_moment().await;
        bank.wait(30).await;
        bank.stack.listing.files.by_address.lock().extend(since);
        (lose(&bank), moment)
    };
    let (mut remains, moment): (Remains, _) = play(1, successor, |_, _| {});
    // So that the later archive need not be named.
    remains.0.retain(|it| {
        it.0.split_once("/directory/").is_none_or(|(archive, file)| {
            Some(archive) != first.as_deref() || file.ends_with(".attested")
        })
    });
    let third = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.wait(500).await;
        bank.restore_fleet(false).await.unwrap();
        bank.archive().await;
        bank.entries(bank.restore_at(&moment).await.unwrap()).await
    };
    assert_eq!(play(2, third, |_, _| {}), 2);
}

#[test]
fn a_copy_has_no_moment_of_its_original_from_after_it_began() {
    let shared = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.wait(15).await;
        moment
    };
    for is_original_idle in [false, true] {
        let original = async move |bank: Arc<Bank>| {
            shared(bank.clone()).await;
            bank.wait(30).await;
            for _ in 0..if is_original_idle { 0 } else { 5 } {
                bank.pay().await;
            }
            bank.wait(100).await;
            if !is_original_idle {
                bank.pay().await;
            }
            bank.wait(100).await;
            lose(&bank).0
        };
        let originals = play(0, original, |_, _| {});
        let copy = async move |bank: Arc<Bank>| {
            let before = shared(bank.clone()).await;
            bank.move_to("test bed", bank.fleet.machines().collect()).await;
            bank.back_up_anew().await;
            bank.pay().await;
            bank.wait(60).await;
            let since = bank.quiet_moment().await;
            bank.pay().await;
            bank.push_backups_out().await;
            bank.stack.listing.files.by_address.lock().extend(originals);
            assert_eq!(bank.entries(bank.restore_at(&before).await.unwrap()).await, 1);
            match bank.restore_at(&since).await {
                Ok(copy) => assert_eq!(bank.entries(copy).await, 2),
                Err(refusal) => assert!(refusal.contains("does not reach that far"), "{refusal}"),
            }
        };
        play(0, copy, |_, _| {});
    }
}

#[test]
fn a_password_from_before_format_15_opens_no_copy_whose_owner_has_the_same_name() {
    let clerk_logs_in = async |bank: &Bank| {
        let mut login = bank.stack.listing.credentials(0);
        let login = login.user("clerk").password("old");
        bank.stack.listing.log_in(&bank.fleet, login, 0).await.is_ok()
    };
    let original = async move |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.run("CREATE USER clerk PASSWORD 'old'").await;
        let backup = bank.back_up_anew().await;
        bank.wait(15).await;
        (backup, lose(&bank))
    };
    let (backup, remains) = play_in(Format::FOURTEEN, 1, original);
    let (files, owner) = remains.clone();
    let staging = async move |bank: Arc<Bank>| {
        run::start(&bank.fleet).await;
        bank.call("found", async |it| it.init().await).await;
        bank.stack.listing.files.by_address.lock().extend(files);
        bank.restore(0, &backup).await;
        bank.entries(0).await;
        assert_eq!(bank.stack.listing.credentials(0).get_user(), owner.get_user());
        clerk_logs_in(&bank).await
    };
    assert!(!play(1, staging, |_, _| {}));
    let successor = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        bank.entries(0).await;
        clerk_logs_in(&bank).await
    };
    assert!(play(1, successor, |_, _| {}));
}

#[test]
fn a_drill_leaves_the_files_that_a_running_cluster_has_vouched_for_where_they_lie() {
    let original = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        bank.wait(5).await;
        bank.upgrade().await;
        (moment, lose(&bank))
    };
    let (_, remains) = play_in(Format::FIFTEEN, 1, original);
    let drill = async move |bank: Arc<Bank>| {
        succeed(&bank, remains).await;
        bank.restore_fleet(false).await.unwrap();
        assert_eq!(bank.entries(0).await, 2);
        lose(&bank).0
    };
    let sorted = play(1, drill, |_, _| {});
    let story = async move |bank: Arc<Bank>| {
        let (moment, _) = original(bank.clone()).await;
        *bank.stack.listing.files.by_address.lock() = sorted.into_iter().collect();
        bank.entries(bank.restore_at(&moment).await.unwrap()).await
    };
    assert_eq!(play_in(Format::FIFTEEN, 1, story), 1);
}

#[test]
fn a_file_that_is_under_way_throughout_the_upgrade_is_believed() {
    let story = async |bank: Arc<Bank>, suffix| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        *bank.stack.listing.files.withheld_suffix.lock() = Some(suffix);
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.order_backup(true).await;
        bank.wait(10).await;
        bank.upgrade().await;
        *bank.stack.listing.files.withheld_suffix.lock() = None;
        assert_eq!(bank.await_backup().await, None);
        bank.wait(10).await;
        assert!(bank.listed().await.iter().all(|it| it.flaw.is_none()));
        assert_eq!(bank.entries(bank.restore_at(&moment).await.unwrap()).await, 1);
    };
    for suffix in ["manifest", ".log"] {
        play_in(Format::FIFTEEN, 1, |bank| story(bank, suffix));
    }
}

#[test]
fn a_voucher_that_is_lost_or_damaged_hides_no_commit() {
    let story = async |bank: Arc<Bank>, damaged: usize| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        bank.wait(150).await;
        bank.purge_bank().await;
        bank.wait(150).await;
        bank.upgrade().await;
        let mut vouchers = bank.files();
        vouchers
            .retain(|it| it.ends_with(".vouched") && it.contains("/archive.") && it.contains("/t"));
        let files = &bank.stack.listing.files.by_address;
        match damaged {
            0 => drop(files.lock().remove(vouchers.last().unwrap())),
            _ => files
                .lock()
                .extend(vouchers.into_iter().rev().take(damaged).map(|it| (it, "?".into()))),
        }
        bank.crash(bank.fleet.machines().collect());
        bank.wait(20).await;
        Some(bank.entries(bank.restore_at("latest").await.ok()?).await)
    };
    let seen = [0, 1, 2].map(|it| play_in(Format::FIFTEEN, 1, |bank| story(bank, it)));
    assert_eq!(seen, [Some(1), Some(1), None]);
}

#[test]
fn a_list_is_one_that_the_last_release_can_read() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.wait(5).await;
        Format::of(&bank.lists()[0].1).unwrap()
    };
    assert!(play_in(Format::NEWEST, 1, story) <= Format::FOURTEEN);
}

#[test]
fn a_file_that_is_being_sorted_throughout_the_upgrade_keeps_its_moments() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.pay().await;
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        bank.wait(30).await;
        *bank.stack.listing.files.withheld_suffix.lock() = Some(".log");
        bank.wait(120).await;
        bank.upgrade().await;
        *bank.stack.listing.files.withheld_suffix.lock() = None;
        bank.wait(150).await;
        bank.entries(bank.restore_at(&moment).await.unwrap()).await
    };
    assert_eq!(play_in(Format::FIFTEEN, 1, story), 1);
}
