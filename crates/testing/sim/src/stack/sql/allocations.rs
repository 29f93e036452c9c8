//! Counts what is allocated for a tenant between its client's socket and the log. See `journal/a-short-path.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use rookery_budget::Budget;
use tokio_postgres::NoTls;

use super::trips::play;

const RUNS: usize = 20;

thread_local! {
    /// Blocks and bytes, while they are being counted. A world has one thread.
    static COUNTS: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(size: usize) {
    if let Some((blocks, bytes)) = COUNTS.get().filter(|_| Budget::current().is_some()) {
        COUNTS.set(Some((blocks + 1, bytes + size)));
    }
}

// SAFETY: every call goes to the system's allocator as it came, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size);
        unsafe { System.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

/// Of the median run, since a few fill caches.
async fn allocations<F: Future>(transaction: impl Fn() -> F) -> (usize, usize) {
    let mut runs = Vec::new();
    for _ in 0..RUNS {
        COUNTS.set(Some((0, 0)));
        transaction().await;
        runs.extend(COUNTS.take());
    }
    runs.sort_unstable();
    runs[RUNS / 2]
}

#[test]
fn a_read_and_a_payment_at_their_leader_allocate_little() {
    play(async |stage| {
        let listing = &stage.stack.listing;
        let stream = listing.dial(&stage.fleet, stage.machines[0]).unwrap();
        let (client, traffic) = listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
        stage.fleet.outside.spawn(async { drop(traffic.await) });
        let prepare = async |text| client.prepare(text).await.unwrap();
        let select = prepare("SELECT n FROM counts WHERE id = $1").await;
        let update = prepare("UPDATE counts SET n = n + 1 WHERE id = $1 RETURNING n").await;
        let insert = prepare("INSERT INTO counts (n) VALUES ($1) RETURNING id").await;

        let read =
            allocations(|| async { drop(client.query_one(&select, &[&1]).await.unwrap()) }).await;
        let payment = allocations(|| async {
            client.batch_execute("BEGIN").await.unwrap();
            client.query_one(&update, &[&1]).await.unwrap();
            client.query_one(&insert, &[&1]).await.unwrap();
            client.batch_execute("COMMIT").await.unwrap();
        });
        let payment = payment.await;
        println!("blocks and bytes: a read {read:?}, a payment {payment:?}");
        assert!((1..=34).contains(&read.0) && read.1 <= 18 << 10);
        assert!(payment.0 <= 170 && payment.1 <= 72 << 10);
    });
}

/// Its search used to be read again around each statement.
#[test]
fn a_cursor_that_skips_locked_rows_works_no_harder_for_its_later_rows() {
    play(async |stage| {
        let listing = &stage.stack.listing;
        let stream = listing.dial(&stage.fleet, stage.machines[0]).unwrap();
        let (client, traffic) = listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
        stage.fleet.outside.spawn(async { drop(traffic.await) });
        let run = async |sql| client.batch_execute(sql).await.unwrap();
        run("CREATE TABLE jobs (id int PRIMARY KEY, is_done bool); INSERT INTO jobs SELECT generate_series(1, 600)").await;
        run("BEGIN; DECLARE due CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED")
            .await;
        let work = || async {
            let job: i32 = client.query_one("FETCH due", &[]).await.unwrap().get(0);
            client.execute("UPDATE jobs SET is_done = true WHERE id = $1", &[&job]).await.unwrap();
        };
        let (early, _) = allocations(work).await;
        run("MOVE 500 IN due").await;
        let (late, _) = allocations(work).await;
        assert!(late < early + 50, "{late} blocks for a late row, and {early} for an early one");
    });
}
