//! Documents in workspaces, under UUIDs that the client chooses, and a queue of jobs that all share.
//!
//! Each new key must be shown to be new. Workers take the oldest jobs with SKIP LOCKED, whoever's they are.

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::app::{App, Connection, inserts, skewed};

/// For each workspace, at first.
const DOCUMENTS: usize = 20;

const SCHEMA: &str = "
    CREATE TABLE workspaces (id uuid PRIMARY KEY, documents_count integer NOT NULL);
    CREATE TABLE documents (
        id           uuid PRIMARY KEY,
        workspace_id uuid    NOT NULL REFERENCES workspaces,
        version      integer NOT NULL DEFAULT 0,
        queued       integer NOT NULL DEFAULT 0,
        exported     integer NOT NULL DEFAULT 0
    );
    CREATE TABLE revisions (
        id          uuid PRIMARY KEY,
        document_id uuid NOT NULL REFERENCES documents,
        body        text NOT NULL DEFAULT 'A few words more.'
    );
    CREATE TABLE jobs (id bigserial PRIMARY KEY, document_id uuid NOT NULL REFERENCES documents);
    CREATE INDEX ON documents (workspace_id);
    CREATE INDEX ON revisions (document_id);";

/// In hexadecimal.
type Uuid = String;

pub struct Documents {
    /// Each with its documents, the busiest first.
    workspaces: RwLock<Vec<(Uuid, Vec<Uuid>)>>,
}

pub enum Request {
    Create { place: usize, workspace: Uuid, document: Uuid },
    Edit { document: Uuid, revision: Uuid },
    View { document: Uuid },
    Export { document: Uuid },
    Work,
}

fn uuid(dice: &mut SmallRng) -> Uuid {
    format!("{:032x}", dice.random::<u128>())
}

impl Documents {
    /// The workers' share.
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.02;

    pub fn new(workspaces: usize, seed: u64) -> Documents {
        let dice = &mut SmallRng::seed_from_u64(!seed);
        let workspace = |_| (uuid(dice), (0..DOCUMENTS).map(|_| uuid(dice)).collect());
        Documents { workspaces: Vec::from_iter((0..workspaces).map(workspace)).into() }
    }
}

impl App for Documents {
    type Request = Request;
    type Made = Option<(usize, Uuid)>;

    const ADDED: &str =
        "SELECT (SELECT count(*) FROM documents) + (SELECT count(*) FROM revisions)";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM documents
        LEFT JOIN (SELECT document_id, count(*) FROM revisions GROUP BY 1) r ON document_id = id
        WHERE version <> coalesce(count, 0)",
        "SELECT count(*) FROM documents
        LEFT JOIN (SELECT document_id, count(*) FROM jobs GROUP BY 1) j ON document_id = id
        WHERE queued <> exported + coalesce(count, 0)",
        "SELECT count(*) - count(DISTINCT id) FROM documents",
        "SELECT count(*) - count(DISTINCT id) FROM revisions",
    ];

    fn script(&self) -> Vec<String> {
        let all = self.workspaces.read();
        let workspaces = all.iter().map(|(id, _)| format!("('{id}', {DOCUMENTS})"));
        let documents = all.iter().flat_map(|(workspace, documents)| {
            documents.iter().map(move |id| format!("('{id}', '{workspace}')"))
        });
        let documents = inserts("documents (id, workspace_id)", documents);
        [vec![SCHEMA.to_owned()], inserts("workspaces", workspaces), documents].concat()
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let all = self.workspaces.read();
        let place = skewed(dice, all.len());
        let (workspace, documents) = &all[place];
        let document = documents.choose(dice).expect("it was made with some").clone();
        match dice.random_range(0..100) {
            ..10 => Request::Create { place, workspace: workspace.clone(), document: uuid(dice) },
            10..45 => Request::Edit { document, revision: uuid(dice) },
            45..90 => Request::View { document },
            90..98 => Request::Export { document },
            98.. => Request::Work,
        }
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::Create { .. } => "create",
            Request::Edit { .. } => "edit",
            Request::View { .. } => "view",
            Request::Export { .. } => "export",
            Request::Work => "work",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Create { .. } | Request::Edit { .. })
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<Self::Made> {
        match request {
            Request::Create { place, workspace, document } => {
                create(sql, workspace, document).await?;
                return Ok(Some((*place, document.clone())));
            }
            Request::Edit { document, revision } => edit(sql, document, revision).await?,
            Request::View { document } => view(sql, document).await?,
            Request::Export { document } => export(sql, document).await?,
            Request::Work => work(sql).await?,
        }
        Ok(None)
    }

    fn committed(&self, made: Self::Made) {
        if let Some((place, document)) = made {
            self.workspaces.write()[place].1.push(document);
        }
    }
}

async fn create(sql: &mut Connection, workspace: &Uuid, document: &Uuid) -> Result<()> {
    let count = "UPDATE workspaces SET documents_count = documents_count + 1
        WHERE id = $1::text::uuid RETURNING 1";
    sql.row(count, &[workspace]).await?;
    let insert = "INSERT INTO documents (id, workspace_id) VALUES ($1::text::uuid, $2::text::uuid)";
    sql.rows(insert, &[document, workspace]).await.map(drop)
}

async fn edit(sql: &mut Connection, document: &Uuid, revision: &Uuid) -> Result<()> {
    let count = "UPDATE documents SET version = version + 1 WHERE id = $1::text::uuid RETURNING 1";
    sql.row(count, &[document]).await?;
    let insert = "INSERT INTO revisions (id, document_id) VALUES ($1::text::uuid, $2::text::uuid)";
    sql.rows(insert, &[revision, document]).await.map(drop)
}

async fn view(sql: &mut Connection, document: &Uuid) -> Result<()> {
    let read = "SELECT version FROM documents WHERE id = $1::text::uuid";
    let version: i32 = sql.row(read, &[document]).await?.try_get(0)?;
    let list = "SELECT body FROM revisions WHERE document_id = $1::text::uuid";
    let listed = sql.rows(list, &[document]).await?.len();
    ensure!(version as usize == listed, "{document} is at {version}, and {listed} were listed");
    Ok(())
}

async fn export(sql: &mut Connection, document: &Uuid) -> Result<()> {
    let count = "UPDATE documents SET queued = queued + 1 WHERE id = $1::text::uuid RETURNING 1";
    sql.row(count, &[document]).await?;
    sql.rows("INSERT INTO jobs (document_id) VALUES ($1::text::uuid)", &[document]).await.map(drop)
}

async fn work(sql: &mut Connection) -> Result<()> {
    let take = "SELECT document_id::text, id FROM jobs ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED";
    let jobs = sql.rows(take, &[]).await?;
    let mut jobs: Vec<(Uuid, i64)> = jobs.iter().map(|it| (it.get(0), it.get(1))).collect();
    // In one order, or two workers could deadlock.
    jobs.sort_unstable();
    for (document, job) in jobs {
        let count =
            "UPDATE documents SET exported = exported + 1 WHERE id = $1::text::uuid RETURNING 1";
        sql.row(count, &[&document]).await?;
        sql.row("DELETE FROM jobs WHERE id = $1 RETURNING 1", &[&job]).await?;
    }
    Ok(())
}
