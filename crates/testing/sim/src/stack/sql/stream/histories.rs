//! A consumer lacks nothing in silence: not after a rename, nor when the database has lost commits that it was sent.

use rookery_control::Control;
use rookery_control::api::{BackupSchedule, Consent, Cut, RewindDatabase, SplitDatabase};

use rookery_runtime::format::Format;

use super::*;

const STATUS: &str = "SELECT wal_status FROM pg_replication_slots";

impl Shop {
    async fn post(&self, ids: std::ops::Range<u32>) {
        for id in ids {
            self.value(&format!("INSERT INTO letter VALUES ({id}, 'x') RETURNING id")).await;
        }
    }

    async fn present(&self) -> Lsn {
        Lsn::parse(&self.value("SELECT pg_current_wal_lsn()").await).unwrap()
    }

    /// The number of changes up to `end`, and where the last transaction ends. It confirms none.
    async fn hear(&self, publication: &str, mut from: Lsn, end: Lsn) -> Outcome<(usize, Lsn)> {
        let connection = self.insist(async || self.connect().await).await;
        let (mut connection, mut decoder, mut count) = (connection, Decoder::default(), 0);
        let options = OPTIONS.replace("everything", publication);
        connection.query(&format!("START_REPLICATION SLOT feed LOGICAL {from} {options}")).await?;
        loop {
            match connection.event(&mut decoder).await? {
                Event::Committed(it) => (count, from) = (count + it.changes.len(), it.end),
                Event::Keepalive(position) if position >= end => break,
                Event::Keepalive(_) => {}
            }
        }
        connection.stop().await.map(|()| (count, from))
    }

    async fn rest(&self) {
        self.fleet.outside.sleep(Duration::from_secs(10)).await;
    }

    /// It returns the consumer's position, after ten commits that the database is about to lose.
    async fn send_ten(&self, start: Lsn) -> Lsn {
        self.post(10..20).await;
        let (count, position) = self.hear("everything", start, self.present().await).await.unwrap();
        assert_eq!(count, 10);
        position
    }

    async fn expect_refusal(&self, position: Lsn) {
        self.post(20..50).await;
        let heard = self.hear("everything", position, self.present().await).await;
        assert!(heard.as_ref().is_err_and(|it| it.starts_with("55000")), "{heard:?}");
        assert_eq!(self.value(STATUS).await, "lost");
    }
}

#[test]
fn a_renamed_publication_gives_what_was_recorded_under_its_former_name() {
    play(0, async |shop, _| {
        shop.value("CREATE PUBLICATION purses FOR TABLE purse; SELECT 1").await;
        let start = shop.copy("feed").await.unwrap().position;
        shop.post(0..3).await;
        shop.value("ALTER PUBLICATION everything RENAME TO warehouse; SELECT 1").await;
        shop.post(3..5).await;
        let end = shop.present().await;
        assert_eq!(shop.hear("warehouse", start, end).await.unwrap().0, 5);
        assert_eq!(shop.hear("purses", start, end).await.unwrap().0, 0);
        assert!(shop.hear("everything", start, end).await.unwrap_err().starts_with("42704"));
    });
}

/// It gets the position of a slot, whose backlog has no ids until the cluster is upgraded.
fn play_before_ids(story: impl AsyncFnOnce(&Shop, Lsn) + Send + 'static) {
    let in_fourteen = |it: SqlStack| it.in_format(Format::FOURTEEN, 3);
    play_with(0, Some(3), in_fourteen, async |shop, _| {
        story(shop, shop.copy("feed").await.unwrap().position).await
    });
}

impl Shop {
    async fn upgrade(&self) {
        for machine in self.stack.listing.machines.lock().values() {
            machine.formats.lock().newest = Format::NEWEST;
        }
        self.stack.control(&self.fleet, async |it| it.upgrade().await).await.unwrap().unwrap();
        self.rest().await;
    }

    async fn run(&self, statements: &str) {
        self.value(&format!("{statements}; SELECT 1")).await;
    }

    /// Or else the SQLSTATE.
    async fn count(&self, publication: &str, start: Lsn) -> Result<usize, String> {
        let heard = self.hear(publication, start, self.present().await).await;
        heard.map(|it| it.0).map_err(|it| it[..5].into())
    }
}

/// NAME-1.
#[test]
fn what_an_earlier_format_has_recorded_follows_a_publication_whose_name_is_given_again() {
    play_before_ids(async |shop, start| {
        shop.run("CREATE PUBLICATION purses FOR TABLE purse").await;
        shop.run("UPDATE purse SET visits = 1 WHERE id = 0; INSERT INTO letter VALUES (-1, repeat('x', 300000))").await;
        shop.post(0..3).await;
        shop.run("ALTER PUBLICATION purses ADD TABLE letter").await;
        shop.upgrade().await;
        shop.run("BEGIN; ALTER PUBLICATION purses RENAME TO undone; ROLLBACK").await;
        shop.run("ALTER PUBLICATION everything RENAME TO passing").await;
        shop.run("ALTER PUBLICATION passing RENAME TO warehouse").await;
        shop.run("CREATE PUBLICATION everything FOR ALL TABLES").await;
        shop.post(3..5).await;
        shop.run("ALTER PUBLICATION warehouse DROP TABLE letter").await;
        shop.run("ALTER PUBLICATION everything RENAME TO late").await;
        for (publication, count) in [("warehouse", 7), ("purses", 3), ("late", 2)] {
            assert_eq!(shop.count(publication, start).await, Ok(count), "{publication}");
        }
    });
}

/// NAME-2. That release also let `trial` be renamed to `heir`, which would have left the same.
#[test]
fn what_an_earlier_format_has_recorded_for_a_dropped_publication_stops_only_one_that_may_be_its_heir()
 {
    play_before_ids(async |shop, start| {
        shop.run("CREATE TABLE u (id int); CREATE PUBLICATION trial FOR TABLE u, letter").await;
        shop.run("INSERT INTO u VALUES (1)").await;
        shop.post(0..2).await;
        shop.run("DROP PUBLICATION trial; CREATE PUBLICATION heir FOR TABLE u").await;
        shop.upgrade().await;
        assert_eq!(shop.count("everything", start).await, Ok(2));
        assert_eq!(shop.count("heir", start).await, Err("42704".into()));
        shop.run("CREATE PUBLICATION trial FOR TABLE purse").await;
        assert_eq!(shop.count("heir", start).await, Err("42704".into()));
        assert_eq!(shop.count("heir,trial", start).await, Ok(3));
        shop.run("ALTER PUBLICATION trial DROP TABLE purse").await;
        assert_eq!(shop.count("heir", start).await, Ok(0));
    });
}

#[test]
fn a_slot_is_lost_when_its_database_goes_on_from_one_replica() {
    play_on(0, Some(3), async |shop, _| {
        let (fleet, start) = (&shop.fleet, shop.copy("feed").await.unwrap().position);
        fleet.crash(2);
        shop.rest().await;
        let position = shop.send_ten(start).await;
        [0, 1].into_iter().for_each(|it| fleet.crash(it));
        fleet.start(2);
        shop.rest().await;
        for machine in [0, 1] {
            fleet.redundancy.set_forgotten(fleet.id(machine), true);
            let forget =
                async move |it: Arc<Control>| it.forget(&machine.to_string(), Consent::GIVEN).await;
            fleet.insist("forget", async || shop.stack.control(fleet, forget).await?.ok()).await;
        }
        shop.expect_refusal(position).await;
        shop.value("SELECT pg_drop_replication_slot('feed')").await;
        let start = shop.insist(async || shop.copy("feed").await).await.position;
        shop.post(50..52).await;
        assert_eq!(shop.hear("everything", start, shop.present().await).await.unwrap().0, 2);
    });
}

#[test]
fn a_consumer_that_is_ahead_of_old_disks_is_refused_and_one_that_skips_ahead_is_not() {
    play_on(0, Some(3), async |shop, _| {
        let (fleet, start) = (&shop.fleet, shop.copy("feed").await.unwrap().position);
        shop.rest().await;
        let disks = Vec::from_iter(fleet.machines().map(|it| fleet.back_up(it)));
        let position = shop.send_ten(start).await;
        fleet.machines().for_each(|it| fleet.restore(it, &disks[it]));
        fleet.machines().for_each(|it| fleet.start(it));
        shop.rest().await;
        fleet.machines().for_each(|it| fleet.accept(fleet.id(it)));
        shop.expect_refusal(position).await;

        let present = shop.present().await;
        shop.post(50..52).await;
        let end = shop.present().await;
        assert!(
            shop.hear("everything", present, end).await.is_err(),
            "no coincidence ends a doubt"
        );
        shop.value(&format!(
            "SELECT end_lsn FROM pg_replication_slot_advance('feed', '{present}')"
        ))
        .await;
        assert_eq!(shop.hear("everything", present, end).await.unwrap().0, 2);
        assert_eq!(shop.value(STATUS).await, "reserved");

        shop.copy("feed").await.unwrap();
        shop.post(52..54).await;
        let mut copier = shop.connect().await.unwrap();
        copier.query("BEGIN").await.unwrap();
        copier.query("SELECT pg_current_wal_lsn()").await.unwrap();
        copier.query("COMMIT").await.unwrap();
        let told = shop.present().await;
        shop.post(54..57).await;
        assert_eq!(shop.hear("everything", told, shop.present().await).await.unwrap().0, 3);

        let start = shop.copy("feed").await.unwrap().position;
        shop.post(57..67).await;
        let heard = shop.hear("everything", Lsn(start.0 + 200), shop.present().await).await;
        assert!(heard.is_err(), "its consumer may be older than the disks' return");
    });
}

/// SENT-2. The commits that replace the lost ones have the same size.
#[test]
fn a_position_of_lost_commits_is_refused_though_a_monitor_has_just_been_told_it() {
    play_on(0, Some(3), async |shop, _| {
        let (fleet, start) = (&shop.fleet, shop.copy("feed").await.unwrap().position);
        shop.rest().await;
        let disks = Vec::from_iter(fleet.machines().map(|it| fleet.back_up(it)));
        let position = shop.send_ten(start).await;
        fleet.machines().for_each(|it| fleet.restore(it, &disks[it]));
        fleet.machines().for_each(|it| fleet.start(it));
        shop.rest().await;
        fleet.machines().for_each(|it| fleet.accept(fleet.id(it)));
        shop.post(50..60).await;
        assert_eq!(shop.present().await, position);
        shop.connect().await.unwrap().query("IDENTIFY_SYSTEM").await.unwrap();
        shop.expect_refusal(position).await;
    });
}

#[test]
fn a_slot_that_is_made_again_after_a_rewind_refuses_a_position_from_before() {
    play_on(0, Some(3), async |shop, _| {
        let (fleet, to) = (&shop.fleet, Some("/vault".into()));
        let schedule = BackupSchedule { to, every_seconds: None, keep: None, adopted: None };
        let scheduled = shop.stack.control(fleet, async |it| it.schedule_backups(schedule).await);
        scheduled.await.unwrap().unwrap();
        let position = shop.send_ten(shop.copy("feed").await.unwrap().position).await;
        shop.rest().await;
        let order = RewindDatabase { to: "latest".into(), by_clocks: false };
        let rewind = async |it: Arc<Control>| {
            it.rewind_database(&Scope::Operator, &name(0), order, None).await
        };
        shop.stack.control(fleet, rewind).await.unwrap().unwrap();
        shop.rest().await;
        shop.value("SELECT lsn FROM pg_create_logical_replication_slot('feed', 'pgoutput')").await;
        shop.expect_refusal(position).await;
    });
}

#[test]
fn a_slot_keeps_no_more_than_follows_a_position_that_lies_before_the_present() {
    play(0, async |shop, _| {
        shop.copy("feed").await.unwrap();
        let restart = async || {
            Lsn::parse(&shop.value("SELECT restart_lsn FROM pg_replication_slots").await).unwrap()
        };
        shop.post(0..3).await;
        let first = shop.present().await;
        shop.post(3..6).await;
        let second = shop.present().await;
        shop.post(6..9).await;
        shop.value(&format!("SELECT end_lsn FROM pg_replication_slot_advance('feed', '{first}')"))
            .await;
        assert_eq!(restart().await, first);

        let mut consumer = shop.connect().await.unwrap();
        consumer
            .query(&format!("START_REPLICATION SLOT feed LOGICAL {second} {OPTIONS}"))
            .await
            .unwrap();
        consumer.event(&mut Decoder::default()).await.unwrap();
        consumer.confirm(second).await.unwrap();
        consumer.stop().await.unwrap();
        assert_eq!(restart().await, second);
        assert_eq!(shop.hear("everything", Lsn(0), shop.present().await).await.unwrap().0, 3);
    });
}

#[test]
fn an_entry_of_the_backlog_that_takes_several_reads_is_sent_whole() {
    play(0, async |shop, _| {
        let start = shop.copy("feed").await.unwrap().position;
        shop.value(
            "INSERT INTO letter VALUES (1, repeat('x', 3000000)); DELETE FROM letter; SELECT 1",
        )
        .await;
        assert_eq!(shop.hear("everything", start, shop.present().await).await.unwrap().0, 2);
    });
}

#[test]
fn commits_that_share_no_partition_come_in_their_real_order_whatever_the_clocks_say() {
    play_on(0, Some(4), async |shop, _| {
        let (fleet, order) = (&shop.fleet, SplitDatabase { partitions: 4, by: Cut::Hash });
        let split = async |it: Arc<Control>| it.split_database(&name(0), order).await;
        shop.stack.control(fleet, split).await.unwrap().unwrap();
        fleet.insist("split", || shop.stack.settled(fleet, 0)).await;
        shop.copy("feed").await.unwrap();
        fleet.machines().for_each(|it| fleet.set_clock_error(it, it as i64 * 5_000_000));
        for step in 0..36 {
            let purse = step * 5 % ACCOUNTS;
            shop.value(&format!(
                "UPDATE purse SET visits = {step} WHERE id = {purse} RETURNING id"
            ))
            .await;
        }
        let (mut consumer, mut decoder) = (shop.connect().await.unwrap(), Decoder::default());
        consumer
            .query(&format!("START_REPLICATION SLOT feed LOGICAL 0/0 {OPTIONS}"))
            .await
            .unwrap();
        let mut steps = Vec::<usize>::new();
        while steps.len() < 36 {
            if let Event::Committed(it) = consumer.event(&mut decoder).await.unwrap() {
                steps.push(it.changes[0].2.as_ref().unwrap()[2].parse().unwrap());
            }
        }
        assert!(steps.is_sorted(), "{steps:?}");
    });
}

#[test]
fn a_table_is_made_while_the_end_of_the_capture_waits_for_an_idle_writer() {
    play(0, async |shop, _| {
        shop.copy("feed").await.unwrap();
        let mut writer = shop.connect().await.unwrap();
        writer.query("BEGIN; INSERT INTO letter VALUES (1, 'x')").await.unwrap();
        shop.value("SELECT pg_drop_replication_slot('feed')").await;
        shop.fleet.outside.sleep(Duration::from_secs(3)).await;
        let mut other = shop.connect().await.unwrap();
        other.query("SET lock_timeout = '2s'; CREATE TABLE unrelated (id int)").await.unwrap();
        writer.query("COMMIT").await.unwrap();
        shop.expect_no_cost().await;
    });
}
