//! Schools under names. A mark is read and written back without FOR UPDATE, and a report reads in two statements.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const FORMS: i32 = 12;
const PUPILS_PER_FORM: i32 = 8;
const RECENT_MARKS: i64 = 5;

const SCHEMA: &str = "
    CREATE TABLE pupils (
        school text, form integer, seat integer, marks integer NOT NULL DEFAULT 0, points integer NOT NULL DEFAULT 0,
        PRIMARY KEY (school, form, seat)
    );
    CREATE TABLE marks (
        school text, form integer, seat integer, number integer, points integer NOT NULL, remark jsonb,
        PRIMARY KEY (school, form, seat, number)
    );";

pub struct Schools(pub usize);

pub struct Request {
    act: Act,
    school: String,
    form: i32,
    seat: i32,
}

enum Act {
    Mark { points: i32 },
    Report,
    Rank,
    Compare { other: String },
}

impl Schools {
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.01;
}

impl App for Schools {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM marks";
    const FLAWS: &[&str] = &["SELECT count(*) FROM pupils
        LEFT JOIN (SELECT school, form, seat, count(*), sum(points) FROM marks GROUP BY 1, 2, 3) m USING (school, form, seat)
        WHERE (marks, points) <> (coalesce(count, 0), coalesce(sum, 0))"];

    fn script(&self) -> Vec<String> {
        let fill = format!(
            "INSERT INTO pupils SELECT 'school-' || n, form, seat FROM generate_series(0, {} - 1) n,
                generate_series(1, {FORMS}) form, generate_series(1, {PUPILS_PER_FORM}) seat",
            self.0
        );
        vec![SCHEMA.to_owned(), fill]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let [school, other] = [(); 2].map(|()| format!("school-{}", skewed(dice, self.0)));
        let act = match dice.random_range(0..100) {
            ..40 => Act::Mark { points: dice.random_range(0..=10) },
            40..70 => Act::Report,
            70..99 => Act::Rank,
            99.. => Act::Compare { other },
        };
        let (form, seat) = (dice.random_range(1..=FORMS), dice.random_range(1..=PUPILS_PER_FORM));
        Request { act, school, form, seat }
    }

    fn kind(request: &Request) -> &'static str {
        match request.act {
            Act::Mark { .. } => "mark",
            Act::Report => "report",
            Act::Rank => "rank",
            Act::Compare { .. } => "compare",
        }
    }

    fn adds_row(request: &Request) -> bool {
        matches!(request.act, Act::Mark { .. })
    }

    fn is_one_statement(request: &Request) -> bool {
        matches!(request.act, Act::Rank)
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        let Request { act, school, form, seat } = request;
        let read = "SELECT marks, points FROM pupils WHERE school = $1 AND form = $2 AND seat = $3";
        match act {
            Act::Mark { points } => {
                let pupil = sql.row(read, &[school, form, seat]).await?;
                let [number, total] =
                    [(0, 1), (1, *points)].map(|it| pupil.get::<_, i32>(it.0) + it.1);
                let add = r#"INSERT INTO marks VALUES ($1, $2, $3, $4, $5, '{"homework": true}')"#;
                sql.rows(add, &[school, form, seat, &number, points]).await?;
                let count = "UPDATE pupils SET marks = $4, points = $5
                    WHERE school = $1 AND form = $2 AND seat = $3 RETURNING 1";
                sql.row(count, &[school, form, seat, &number, &total]).await?;
            }
            Act::Report => {
                let marks: i32 = sql.row(read, &[school, form, seat]).await?.try_get(0)?;
                let list =
                    "SELECT number, remark FROM marks WHERE school = $1 AND form = $2 AND seat = $3
                    ORDER BY number DESC LIMIT $4";
                let listed = sql.rows(list, &[school, form, seat, &RECENT_MARKS]).await?;
                let expected = (1..=marks).rev().take(RECENT_MARKS as usize);
                ensure!(
                    listed.iter().map(|it| it.get::<_, i32>(0)).eq(expected),
                    "a report is torn"
                );
            }
            Act::Rank => {
                let rank = "SELECT seat, rank() OVER (ORDER BY points DESC) FROM pupils WHERE school = $1 AND form = $2";
                let ranked = sql.rows(rank, &[school, form]).await?.len();
                ensure!(ranked == PUPILS_PER_FORM as usize, "{school} lacks a pupil");
            }
            Act::Compare { other } => {
                for school in [school, other] {
                    let mean =
                        "SELECT avg(points)::float8 FROM pupils WHERE school = $1 AND form = $2";
                    sql.row(mean, &[school, form]).await?.try_get::<_, f64>(0)?;
                }
            }
        }
        Ok(())
    }

    fn committed(&self, (): ()) {}
}
