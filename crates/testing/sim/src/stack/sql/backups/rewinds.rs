//! What a rewind leaves behind: the former state, with the URL that it had.

use rookery_control::api::RewindDatabase;

use super::*;
use crate::world::Wires;

impl Bank {
    pub(super) async fn call_at<T: Send + 'static, F>(
        &self,
        machine: usize,
        call: impl FnOnce(Arc<Control>) -> F,
    ) -> rookery_control::Result<T>
    where
        F: Future<Output = rookery_control::Result<T>> + 'static,
    {
        let control = self.stack.listing.nodes.lock()[&machine].control.clone();
        self.fleet.on(machine, |_| call(control)).await.unwrap()
    }

    async fn passwords_that_open(&self) -> Vec<bool> {
        let mut opens = Vec::new();
        for (role, password) in [("kept", "old"), ("changed", "old"), ("changed", "new")] {
            let mut login = self.stack.listing.credentials(0);
            let login = login.user(role).password(password);
            opens.push(self.stack.listing.log_in(&self.fleet, login, 0).await.is_ok());
        }
        opens
    }

    /// It gets no rows until `withholds_rows` is cleared.
    async fn order_slow_rewind(&self) {
        self.stack.listing.files.withholds_rows.store(true, Relaxed);
        let order = RewindDatabase { to: "latest".into(), by_clocks: false };
        let rewind =
            async |it: Arc<Control>| it.rewind_database(&Operator, &name(0), order, None).await;
        self.call_at(0, rewind).await.unwrap();
    }

    pub(super) async fn commits_at(&self, machine: usize, login: &tokio_postgres::Config) -> bool {
        let commit = async {
            let session = self.stack.listing.log_in(&self.fleet, login, machine).await.ok()?;
            session.batch_execute("INSERT INTO entry (teller) VALUES (0)").await.ok()
        };
        tokio::select! {
            biased;
            done = commit => done.is_some(),
            () = self.wait(30) => false,
        }
    }

    async fn ids(&self) -> Vec<String> {
        let all = self.call("list", |it| async move { it.list_databases(&Operator).await }).await;
        all.into_iter().map(|it| it.id).collect()
    }
}

#[test]
fn replicas_that_are_cut_off_commit_nothing_to_a_state_that_has_been_rewound() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.call("land", |it| async move { it.autopilot(Some(false)).await }).await;
        bank.archive().await;
        let (fleet, login) = (&bank.fleet, &bank.stack.listing.credentials(0));
        let (home, former, mut apart) =
            (fleet.stack.partitions(0), bank.show(0).await.id, Vec::new());
        for machine in fleet.machines() {
            if apart.len() < 2 && fleet.hosted(machine).await.unwrap() == home {
                apart.push(machine);
            }
        }
        assert_eq!(apart.len(), 2, "most of its replicas must lie apart from the directory's");
        let rest = Vec::from_iter(fleet.machines().filter(|it| !apart.contains(it)));
        let change_wires = |change: fn(&Wires, usize, usize)| {
            for (&one, &other) in apart.iter().flat_map(|it| std::iter::repeat(it).zip(&rest)) {
                change(&fleet.wires, one, other);
                change(&fleet.wires, other, one);
            }
        };
        bank.order_slow_rewind().await;
        change_wires(Wires::cut);
        bank.stack.listing.files.withholds_rows.store(false, Relaxed);
        bank.wait(60).await;
        let state = async |it: Arc<Control>| it.state_of(&Operator, &name(0)).await;
        let is_rewound = bank.call_at(rest[0], state).await.unwrap().id != former;
        assert!(!(is_rewound && bank.commits_at(apart[0], login).await));
        change_wires(Wires::mend);
        fleet.insist("rewind", async || (!bank.ids().await.contains(&former)).then_some(())).await;
        bank.wait(10).await;
        assert!(bank.commits_at(apart[0], login).await);
    };
    play_on(9, 0, story, |_, _| {});
}

#[test]
fn a_former_state_comes_back_with_the_passwords_and_the_suspension_that_its_url_had_last() {
    let story = async |bank: Arc<Bank>, suspends: bool| {
        bank.open(2).await;
        bank.archive().await;
        bank.rewind("latest").await;
        let retired = bank.stack.listing.credentials(0);
        let renew = |it: Arc<Control>| async move { it.add_password(&Operator, &name(0)).await };
        let renewed = bank.call("renew", renew).await.url.parse().unwrap();
        bank.call("retire", |it| async move { it.retire_passwords(&Operator, &name(0)).await })
            .await;
        bank.call("suspend", |it| async move { it.set_suspended(&name(0), suspends).await }).await;
        bank.purge_bank().await;
        bank.call("undrop", |it| async move { it.undrop_database(&Operator, &name(0)).await })
            .await;
        assert_eq!(bank.commits_at(0, &renewed).await, !suspends);
        assert!(!bank.commits_at(0, &retired).await);
    };
    for suspends in [false, true] {
        play(0, |bank| story(bank, suspends), |_, _| {});
    }
}

#[test]
fn an_order_to_rewind_that_is_repeated_late_is_answered_as_at_first_and_undoes_nothing() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let empty = bank.quiet_moment().await;
        let rewind = |it: Arc<Control>| {
            let order = RewindDatabase { to: empty.clone(), by_clocks: false };
            async move { it.rewind_database(&Operator, &name(0), order, Some(b"key")).await }
        };
        let first = bank.call("rewind", rewind).await;
        bank.wait(30).await;
        assert!(bank.commits_at(0, &bank.stack.listing.credentials(0)).await);
        let second = bank.call("rewind", rewind).await;
        assert_eq!((second.name, second.id), (first.name, first.id));
        bank.wait(30).await;
        assert_eq!(bank.entries(0).await, 1);
    };
    play(0, story, |_, _| {});
}

#[test]
fn the_latest_moment_has_every_commit_though_a_leader_fails_while_it_is_planned() {
    let story = async |bank: Arc<Bank>, delay_ms: u64| {
        bank.open_lightly(2).await;
        bank.archive().await;
        bank.wait(20).await;
        bank.pay().await;
        let victim = bank.home_leader().unwrap().0;
        let crash = async {
            bank.fleet.outside.sleep(Duration::from_millis(delay_ms)).await;
            bank.crash(vec![victim]);
        };
        let copy = join(bank.restore_at("latest"), crash).await.0.unwrap();
        assert_eq!(bank.entries(copy).await, 1, "after {delay_ms} ms");
    };
    for delay_ms in (0..48).step_by(4) {
        play_on(6, 0, |bank| story(bank, delay_ms), |_, _| {});
    }
}

#[test]
fn a_purge_in_the_middle_of_a_rewind_leaves_no_copy() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.archive().await;
        bank.order_slow_rewind().await;
        bank.purge_bank().await;
        assert_eq!(bank.ids().await, [""; 0]);
        assert!(bank.files().iter().all(|it| !it.contains("restoring-")));
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_rewound_database_is_billed_under_its_name_beside_its_former_state() {
    let story = async |bank: Arc<Bank>| {
        bank.open(1).await;
        bank.archive().await;
        bank.rewind("latest").await;
        let usage = |it: Arc<Control>| async move { it.usage(Operator, name(0), None).await };
        let lines = bank.call("ask for its usage", usage).await.databases.into_iter();
        let lines = Vec::from_iter(lines.map(|it| (it.name, it.dropped)));
        assert_eq!(lines, [(name(0), false), (name(0), true)]);
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_database_is_rewound_to_the_same_moment_again_and_again() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let baseline = bank.quiet_moment().await;
        for _ in 0..20 {
            bank.rewind(&baseline).await;
        }
        assert_eq!(bank.entries(0).await, 0);
    };
    play(0, story, |_, _| {});
}

/// The rewind is held up between its last row and its takeover, while it releases its backup.
#[test]
fn no_later_backup_of_a_rewound_database_serves_a_moment_before_the_takeover() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        let (empty, files) = (bank.quiet_moment().await, &bank.stack.listing.files);
        bank.transfer().await;
        files.withholds_removals.store(true, Relaxed);
        let hold_up = async {
            bank.wait(10).await;
            let moment = bank.quiet_moment().await;
            files.withholds_removals.store(false, Relaxed);
            moment
        };
        let moment = join(hold_up, bank.rewind(&empty)).await.0;
        bank.back_up_anew().await;
        assert_eq!(bank.entries(bank.restore_at(&moment).await.unwrap()).await, 1);
    };
    play(0, story, |_, _| {});
}

#[test]
fn each_moment_has_the_state_that_was_serving_though_a_former_one_was_brought_back() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.rewind("latest").await;
        let login = bank.stack.listing.credentials(0);
        assert!(bank.commits_at(0, &login).await);
        let between = bank.quiet_moment().await;
        bank.purge_bank().await;
        bank.call("undrop", |it| async move { it.undrop_database(&Operator, &name(0)).await })
            .await;
        assert!(bank.commits_at(0, &login).await && bank.commits_at(0, &login).await);
        bank.wait(5).await;
        assert_eq!(bank.entries(bank.restore_at(&between).await.unwrap()).await, 1);
        bank.drop_bank().await;
        assert_eq!(bank.entries(bank.restore_at("latest").await.unwrap()).await, 2);
    };
    play(0, story, |_, _| {});
}

#[test]
fn a_state_that_cannot_be_fenced_is_not_purged_while_another_could_take_its_url() {
    let story = async |bank: Arc<Bank>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.rewind("latest").await;
        let (home, mut holders) =
            (PartitionId(bank.show(0).await.id[1..].parse().unwrap()), Vec::new());
        for machine in bank.fleet.machines() {
            let hosted = bank.fleet.hosted(machine).await.unwrap();
            if hosted.contains(&home) && !hosted.contains(&PartitionId::ROOT) {
                holders.push(machine);
            }
        }
        holders[..2].iter().for_each(|&it| bank.fleet.crash(it));
        let purge = async |it: Arc<Control>| it.purge_database(&Operator, &name(0)).await;
        let refusal = bank
            .call_at(bank.fleet.leader_of(PartitionId::ROOT).unwrap().0, purge)
            .await
            .unwrap_err();
        assert!(refusal.to_string().contains("has no leader"), "{refusal}");
    };
    play_on(9, 0, story, |_, _| {});
}

#[test]
fn a_rewind_brings_back_no_login_of_a_role_that_has_been_ended() {
    const ENDINGS: [(&str, &str, [bool; 2]); 8] = [
        ("kept", "SELECT", [true, false]),
        ("changed", "ALTER ROLE changed PASSWORD 'new'", [false, true]),
        ("cleared", "ALTER ROLE cleared PASSWORD NULL", [false, false]),
        ("barred", "ALTER ROLE barred NOLOGIN", [false, false]),
        ("expired", "ALTER ROLE expired VALID UNTIL '1960-01-01'", [false, false]),
        ("dropped", "DROP ROLE dropped", [false, false]),
        ("renamed", "ALTER ROLE renamed RENAME TO other", [false, false]),
        ("remade", "DROP ROLE remade; CREATE USER remade PASSWORD 'new'", [false, true]),
    ];
    let story = async |bank: Arc<Bank>, partitions, is_undone: bool| {
        bank.open_lightly(partitions).await;
        bank.archive().await;
        for (role, ..) in ENDINGS {
            bank.run(&format!("CREATE USER {role} PASSWORD 'old'")).await;
        }
        let moment = bank.quiet_moment().await;
        if is_undone {
            bank.rewind(&moment).await;
            bank.stack.listing.pool.lock().clear();
        }
        for (_, ending, _) in ENDINGS {
            bank.run(ending).await;
        }
        if is_undone {
            bank.purge_bank().await;
            bank.call("undrop", async |it| it.undrop_database(&Operator, &name(0)).await).await;
            bank.wait(5).await;
        } else {
            bank.rewind(&moment).await;
        }
        for (role, _, expected) in ENDINGS {
            for (password, opens) in ["old", "new"].into_iter().zip(expected) {
                let mut login = bank.stack.listing.credentials(0);
                let login = login.user(role).password(password);
                let session = bank.stack.listing.log_in(&bank.fleet, login, 0).await;
                assert_eq!(session.is_ok(), opens, "{role} with the {password} password");
            }
        }
    };
    for (partitions, is_undone) in [(1, false), (3, false), (1, true), (3, true)] {
        play(0, |bank| story(bank, partitions, is_undone), |_, _| {});
    }
}

#[test]
fn a_rewind_from_old_disks_brings_back_no_password_that_the_archive_knows_to_be_changed() {
    let story = async |bank: Arc<Bank>, to: Option<&'static str>| {
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.run("CREATE USER kept PASSWORD 'old'; CREATE USER changed PASSWORD 'old'").await;
        let moment = bank.quiet_moment().await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        bank.run("ALTER ROLE changed PASSWORD 'new'").await;
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.restore(it, &disks[it]));
        bank.fleet.machines().for_each(|it| bank.fleet.start(it));
        bank.wait(5).await;
        bank.fleet.machines().for_each(|it| bank.fleet.accept(bank.fleet.id(it)));
        bank.call("wake", async |it| it.show_database(&Operator, &name(0)).await).await;
        bank.fleet.insist("be stopped", async || bank.show(0).await.failure).await;
        bank.rewind(to.unwrap_or(&moment)).await;
        bank.passwords_that_open().await
    };
    for to in [None, Some("latest"), Some("present")] {
        assert_eq!(
            play(0, |bank| story(bank, to), |_, _| {}),
            [true, false, to != Some("present")],
            "{to:?}"
        );
    }
}

/// The old disks' log may be the shorter or the longer. Disks that have only moved know the present.
#[test]
fn a_rewind_on_old_disks_that_have_begun_a_branch_keeps_no_password_that_the_former_branch_has_changed()
 {
    let story = async |bank: Arc<Bank>, are_old: bool, payments: usize, then: &'static str| {
        const CHANGE: &str = "ALTER ROLE changed PASSWORD 'new'";
        bank.open_lightly(1).await;
        bank.archive().await;
        bank.run("CREATE USER kept PASSWORD 'old'; CREATE USER changed PASSWORD 'old'").await;
        bank.wait(200).await;
        let disks = Vec::from_iter(bank.fleet.machines().map(|it| bank.fleet.back_up(it)));
        for _ in 0..10 {
            bank.pay().await;
        }
        if are_old {
            bank.run(CHANGE).await;
        }
        let moment = bank.quiet_moment().await;
        bank.pay().await;
        bank.wait(5).await;
        if are_old {
            *bank.stack.listing.place.lock() = "test bed";
            bank.fleet.machines().for_each(|it| bank.fleet.restore(it, &disks[it]));
            bank.fleet.machines().for_each(|it| bank.fleet.start(it));
            bank.wait(5).await;
            bank.fleet.machines().for_each(|it| bank.fleet.accept(bank.fleet.id(it)));
        } else {
            bank.move_to("elsewhere", bank.fleet.machines().collect()).await;
            bank.fleet
                .insist("change", async || bank.session(0).run_script(CHANGE).await.ok())
                .await;
        }
        for _ in 0..payments {
            bank.pay().await;
        }
        bank.back_up_anew().await;
        bank.wait(100).await;
        match then {
            "move" => {
                bank.move_to(
                    if are_old { "another test bed" } else { "yonder" },
                    bank.fleet.machines().collect(),
                )
                .await
            }
            "rewind" => bank.rewind("latest").await,
            _ => {}
        }
        bank.rewind(&moment).await;
        assert_eq!(bank.entries(0).await, 10);
        bank.passwords_that_open().await
    };
    for (are_old, payments) in [(true, 0), (true, 30), (false, 0), (false, 30)] {
        for then in ["", "move", "rewind"] {
            let opens = play(0, |bank| story(bank, are_old, payments, then), |_, _| {});
            assert_eq!(opens, [true, false, !are_old], "{are_old}, {payments}, {then}");
        }
    }
}

#[test]
fn after_a_rewind_just_the_transactions_that_it_has_kept_are_called_committed() {
    async fn commit(bank: &Bank) -> String {
        let write = "WITH w AS (UPDATE account SET note = note || 'x' WHERE id < 30) SELECT pg_current_xact_id()";
        bank.read(0, write).await.concat().concat()
    }
    let story = async |bank: Arc<Bank>, partitions| {
        bank.open_lightly(partitions).await;
        let backed_up = commit(&bank).await;
        bank.archive().await;
        let archived = commit(&bank).await;
        let moment = bank.quiet_moment().await;
        let mut undone = vec![commit(&bank).await];
        bank.wait(10).await;
        // The archive learns nothing of these terms.
        bank.schedule(0).await;
        for _ in 0..8 {
            bank.crash(vec![bank.home_leader().map_or(0, |it| it.0)]);
            bank.wait(5).await;
            undone.push(commit(&bank).await);
        }
        bank.rewind(&moment).await;
        let status = async |id: &str| bank.read(0, &format!("SELECT pg_xact_status('{id}')")).await;
        let next = commit(&bank).await;
        for id in undone {
            assert!(id.parse::<u64>().unwrap() < next.parse().unwrap());
            assert_eq!(status(&id).await, [[""]]);
        }
        for id in [backed_up, archived, next] {
            assert_eq!(status(&id).await, [["committed"]]);
        }
    };
    for partitions in [1, 3] {
        play(0, |bank| story(bank, partitions), |_, _| {});
    }
}
