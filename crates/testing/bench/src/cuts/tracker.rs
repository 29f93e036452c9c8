//! An issue tracker, as an ORM would write it.
//!
//! Every key is a serial id, and rows are found by an id or an address alone. What groups them is
//! the organisation, three foreign keys away from a comment, and no request names it. New tasks,
//! users and organisations are used as soon as they have committed.

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::app::{App, Connection, inserts, skewed};

/// For each organisation, and for each project, at first.
const USERS: usize = 8;
const PROJECTS: usize = 4;
const TASKS: usize = 10;
const LABELS: i64 = 20;
/// Of comments, those by a user of another organisation.
const GUEST_SHARE: f64 = 0.05;

pub struct Tracker {
    /// The busiest first.
    organisations: RwLock<Vec<Organisation>>,
    script: Vec<String>,
}

#[derive(Clone, Default)]
pub struct Organisation {
    emails: Vec<String>,
    projects: Vec<i64>,
    tasks: Vec<i64>,
}

pub enum Request {
    Comment { email: String, task: i64 },
    View { task: i64 },
    Open { organisation: usize, project: i64, label: i64 },
    Assign { email: String, task: i64 },
    Board { project: i64 },
    Inbox { email: String },
    SignUp { email: String },
}

pub enum Made {
    Nothing,
    Task { organisation: usize, id: i64 },
    Organisation(Organisation),
}

impl Tracker {
    /// Comments by guests, and sign-ups, whose addresses must be checked against all others.
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.35 * GUEST_SHARE + 0.005;

    pub fn new(count: usize, seed: u64) -> Tracker {
        let dice = &mut SmallRng::seed_from_u64(seed);
        // For each child in order of id, the place of its parent.
        let mut deal = |parents: usize, each: usize| {
            let mut dealt: Vec<_> = (0..parents * each).map(|it| it % parents).collect();
            dealt.shuffle(dice);
            dealt
        };
        let (users, projects) = (deal(count, USERS), deal(count, PROJECTS));
        let (tasks, mut all) = (deal(projects.len(), TASKS), vec![Organisation::default(); count]);
        let email = |id: i64| format!("user{id}@example.com");
        users.iter().zip(1..).for_each(|(&at, id)| all[at].emails.push(email(id)));
        projects.iter().zip(1..).for_each(|(&at, id)| all[at].projects.push(id));
        tasks.iter().zip(1..).for_each(|(&at, id)| all[projects[at]].tasks.push(id));
        let users = users.iter().zip(1..).map(|(at, id)| format!("({}, '{}')", at + 1, email(id)));
        let script = [
            vec![include_str!("tracker.sql").to_owned()],
            inserts("organisations (name)", (0..count).map(|at| format!("('firm {at}')"))),
            inserts("users (organisation_id, email)", users),
            inserts(
                "projects (organisation_id, tasks_count)",
                projects.iter().map(|at| format!("({}, {TASKS})", at + 1)),
            ),
            inserts(
                "tasks (project_id, label_id)",
                tasks.iter().map(|at| format!("({}, 1)", at + 1)),
            ),
        ];
        all.shuffle(dice);
        Tracker { organisations: all.into(), script: script.concat() }
    }
}

impl App for Tracker {
    type Request = Request;
    type Made = Made;

    const ADDED: &str = "SELECT (SELECT count(*) FROM comments) + (SELECT count(*) FROM tasks)";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM tasks
        LEFT JOIN (SELECT task_id, count(*) FROM comments GROUP BY 1) c ON task_id = id
        WHERE comments_count <> coalesce(count, 0)",
        "SELECT count(*) FROM users
        LEFT JOIN (SELECT author_id, count(*) FROM comments GROUP BY 1) c ON author_id = id
        WHERE comments_count <> coalesce(count, 0)",
        "SELECT count(*) FROM projects
        LEFT JOIN (SELECT project_id, count(*) FROM tasks GROUP BY 1) t ON project_id = id
        WHERE tasks_count <> coalesce(count, 0)",
        "SELECT count(*) - count(DISTINCT id) FROM comments",
        "SELECT count(*) - count(DISTINCT id) FROM tasks",
    ];

    fn script(&self) -> Vec<String> {
        self.script.clone()
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let all = self.organisations.read();
        let organisation = skewed(dice, all.len());
        let (own, any) = (&all[organisation], &all[skewed(dice, all.len())]);
        let [project, task] =
            [&own.projects, &own.tasks].map(|ids| *ids.choose(dice).expect("it was made with one"));
        let [email, guest] =
            [own, any].map(|it| it.emails.choose(dice).expect("it was made with one").clone());
        match dice.random_range(0..1000) {
            ..350 if dice.random_bool(GUEST_SHARE) => Request::Comment { email: guest, task },
            ..350 => Request::Comment { email, task },
            350..600 => Request::View { task },
            600..800 => {
                Request::Open { organisation, project, label: dice.random_range(1..=LABELS) }
            }
            800..900 => Request::Assign { email, task },
            900..950 => Request::Board { project },
            950..995 => Request::Inbox { email },
            995.. => Request::SignUp { email: format!("{:x}@example.com", dice.random::<u64>()) },
        }
    }

    fn kind(request: &Request) -> &'static str {
        match request {
            Request::Comment { .. } => "comment",
            Request::View { .. } => "view",
            Request::Open { .. } => "open",
            Request::Assign { .. } => "assign",
            Request::Board { .. } => "board",
            Request::Inbox { .. } => "inbox",
            Request::SignUp { .. } => "sign-up",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request, Request::Comment { .. } | Request::Open { .. } | Request::SignUp { .. })
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<Made> {
        match request {
            Request::Comment { email, task } => comment(sql, email, *task).await?,
            Request::View { task } => view(sql, *task).await?,
            Request::Assign { email, task } => assign(sql, email, *task).await?,
            Request::Board { project } => board(sql, *project).await?,
            Request::Inbox { email } => inbox(sql, email).await?,
            &Request::Open { organisation, project, label } => {
                return Ok(Made::Task { organisation, id: open(sql, project, label).await? });
            }
            Request::SignUp { email } => return sign_up(sql, email).await.map(Made::Organisation),
        }
        Ok(Made::Nothing)
    }

    fn committed(&self, made: Made) {
        match made {
            Made::Nothing => {}
            Made::Task { organisation, id } => {
                self.organisations.write()[organisation].tasks.push(id)
            }
            Made::Organisation(new) => self.organisations.write().push(new),
        }
    }
}

/// The user's id and organisation.
async fn log_in(sql: &mut Connection, email: &str) -> Result<(i64, i64)> {
    let user = sql.row("SELECT id, organisation_id FROM users WHERE email = $1", &[&email]).await?;
    Ok((user.try_get(0)?, user.try_get(1)?))
}

async fn comment(sql: &mut Connection, email: &str, task: i64) -> Result<()> {
    let (user, _) = log_in(sql, email).await?;
    let count = "UPDATE tasks SET comments_count = comments_count + 1 WHERE id = $1 RETURNING id";
    sql.row(count, &[&task]).await?;
    let insert = "INSERT INTO comments (task_id, author_id) VALUES ($1, $2) RETURNING id";
    sql.row(insert, &[&task, &user]).await?;
    let count = "UPDATE users SET comments_count = comments_count + 1 WHERE id = $1 RETURNING id";
    sql.row(count, &[&user]).await.map(drop)
}

async fn view(sql: &mut Connection, task: i64) -> Result<()> {
    let found = sql.row("SELECT * FROM tasks WHERE id = $1", &[&task]).await?;
    let comments =
        sql.rows("SELECT * FROM comments WHERE task_id = $1 ORDER BY id", &[&task]).await?;
    let (counted, listed) = (found.try_get::<_, i32>("comments_count")?, comments.len() as i32);
    ensure!(counted == listed, "task {task} has {counted} comments, and {listed} were listed");
    Ok(())
}

async fn open(sql: &mut Connection, project: i64, label: i64) -> Result<i64> {
    let insert = "INSERT INTO tasks (project_id, label_id) VALUES ($1, $2) RETURNING id";
    let count = "UPDATE projects SET tasks_count = tasks_count + 1 WHERE id = $1 RETURNING id";
    sql.row(count, &[&project]).await?;
    Ok(sql.row(insert, &[&project, &label]).await?.try_get(0)?)
}

async fn assign(sql: &mut Connection, email: &str, task: i64) -> Result<()> {
    let (user, organisation) = log_in(sql, email).await?;
    let owner = "SELECT organisation_id FROM tasks JOIN projects ON projects.id = project_id
        WHERE tasks.id = $1";
    let owner: i64 = sql.row(owner, &[&task]).await?.try_get(0)?;
    ensure!(owner == organisation, "task {task} is of organisation {owner}, not {organisation}");
    let update = "UPDATE tasks SET assignee_id = $2 WHERE id = $1 RETURNING id";
    sql.row(update, &[&task, &user]).await.map(drop)
}

async fn board(sql: &mut Connection, project: i64) -> Result<()> {
    let found = sql.row("SELECT * FROM projects WHERE id = $1", &[&project]).await?;
    let count = sql.row("SELECT count(*) FROM tasks WHERE project_id = $1", &[&project]).await?;
    let (counted, listed): (i32, i64) = (found.try_get("tasks_count")?, count.try_get(0)?);
    ensure!(i64::from(counted) == listed, "project {project} has {counted} tasks, not {listed}");
    Ok(())
}

async fn inbox(sql: &mut Connection, email: &str) -> Result<()> {
    let (user, _) = log_in(sql, email).await?;
    let assigned = "SELECT id, title, assignee_id FROM tasks WHERE assignee_id = $1 LIMIT 10";
    for task in sql.rows(assigned, &[&user]).await? {
        ensure!(task.try_get::<_, i64>(2)? == user, "user {user} was shown another's task");
    }
    Ok(())
}

async fn sign_up(sql: &mut Connection, email: &str) -> Result<Organisation> {
    let insert = "INSERT INTO organisations (name) VALUES ($1) RETURNING id";
    let id: i64 = sql.row(insert, &[&email]).await?.try_get(0)?;
    let insert = "INSERT INTO users (organisation_id, email) VALUES ($1, $2) RETURNING id";
    sql.row(insert, &[&id, &email]).await?;
    let insert = "INSERT INTO projects (organisation_id) VALUES ($1) RETURNING id";
    let project = sql.row(insert, &[&id]).await?.try_get(0)?;
    let tasks = vec![open(sql, project, 1).await?];
    Ok(Organisation { emails: vec![email.to_owned()], projects: vec![project], tasks })
}
