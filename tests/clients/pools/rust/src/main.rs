//! See ../../README.md.

use std::env::var;
use std::error::Error;
use std::time::Duration;

use deadpool_postgres::tokio_postgres::NoTls;
use deadpool_postgres::{Manager, Pool};
use tokio::task::JoinSet;

async fn request(pool: &Pool, kind: usize, worker: i32) -> Result<(), Box<dyn Error>> {
    let mut client = pool.get().await?;
    if kind > 0 {
        let sign = ["+", "-"][kind - 1];
        let transaction = client.transaction().await?;
        let update = format!("UPDATE account SET balance = balance {sign} 1 WHERE id = $1");
        let update = transaction.prepare_cached(&update).await?;
        transaction.execute(&update, &[&worker]).await?;
        transaction.commit().await?;
    }
    if kind != 1 {
        client.query_one("SELECT balance FROM account WHERE id = $1", &[&worker]).await?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let pause_ms: u64 = var("PAUSE_MS")?.parse()?;
    let manager = Manager::new(var("DATABASE_URL")?.parse()?, NoTls);
    let pool = Pool::builder(manager).max_size(8).build()?;
    let work = |pool: Pool, worker| async move {
        loop {
            tokio::time::sleep(Duration::from_millis(fastrand::u64(..2 * pause_ms))).await;
            match request(&pool, fastrand::usize(..3), worker).await {
                Ok(()) => println!("ok"),
                Err(error) => println!("error {error}"),
            }
        }
    };
    JoinSet::from_iter((0..8).map(|worker| work(pool.clone(), worker))).join_all().await;
    Ok(())
}
