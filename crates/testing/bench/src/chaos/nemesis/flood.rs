//! A tenant that was promised little, and asks for all the processor, memory and disk there is.

use anyhow::Result;
use tokio::task::JoinSet;

use super::{CALM_MILLIS, Nemesis};
use crate::database::Database;
use crate::local::Node;

const SIZE_BYTES: u64 = 100 << 20;
const TPS: u32 = 10;
const CLIENTS_PER_STATEMENT: usize = 12;
const STATEMENTS: [&str; 6] = [
    "INSERT INTO flood VALUES ('drop')",
    "INSERT INTO flood SELECT repeat(md5(random()::text), 1000) FROM generate_series(1, 100)",
    "DELETE FROM flood",
    "SELECT count(*) FROM generate_series(1, 30000) AS a, generate_series(1, 30000) AS b",
    "SELECT n FROM generate_series(1, 5000000) AS n ORDER BY md5(n::text) OFFSET 4999999",
    "SELECT repeat('flood', 20000) FROM generate_series(1, 200)",
];

impl Nemesis<'_> {
    /// Before the first fault, since a fleet that is busy takes no new tenant.
    pub(super) async fn create_flooder(&mut self) -> Result<()> {
        let name = format!("flood_{}", rand::random::<u32>());
        let database = self.cluster.status().await?.api().create(&name, SIZE_BYTES, TPS)?;
        database.connect().await?.batch_execute("CREATE TABLE flood (water text)").await?;
        self.flooder = Some(database);
        Ok(())
    }

    pub(super) async fn flood(&mut self, nodes: &[Node]) -> Result<()> {
        let database = self.flooder.clone().expect("it was created for the floods");
        let mut flooders = JoinSet::new();
        for statement in STATEMENTS {
            for node in nodes.iter().cycle().take(CLIENTS_PER_STATEMENT) {
                flooders.spawn(repeat(database.at(&node.sql)?, statement));
            }
        }
        self.wait(CALM_MILLIS).await;
        self.outage(nodes).await
    }
}

/// Any refusal is fair.
async fn repeat(database: Database, statement: &str) -> Result<()> {
    let (client, socket) = database.open().await?;
    let _hang_up = HangUp(socket);
    while !client.is_closed() {
        _ = client.batch_execute(statement).await;
    }
    Ok(())
}

struct HangUp(tokio::task::AbortHandle);

impl Drop for HangUp {
    fn drop(&mut self) {
        self.0.abort();
    }
}
