//! Chat. Most transactions only read, in several statements, and the rooms that they read are those being written.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

use super::app::{App, Connection, skewed};

const ROOMS_PER_TEAM: i64 = 4;
const PEOPLE_PER_TEAM: i64 = 12;
const PAGE: i64 = 20;

const SCHEMA: &str = "
    CREATE TABLE rooms (id bigint PRIMARY KEY, team bigint NOT NULL, last_line bigint NOT NULL DEFAULT 0);
    CREATE TABLE people (id bigint PRIMARY KEY, team bigint NOT NULL, lines bigint NOT NULL DEFAULT 0);
    CREATE TABLE lines (
        room bigint REFERENCES rooms, number bigint, author bigint NOT NULL REFERENCES people, words text NOT NULL,
        PRIMARY KEY (room, number)
    );
    CREATE TABLE bookmarks (
        person bigint REFERENCES people, room bigint REFERENCES rooms, number bigint NOT NULL, PRIMARY KEY (person, room)
    );";

pub struct Rooms(pub usize);

pub struct Request {
    act: Act,
    person: i64,
    room: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Act {
    Say,
    Read,
    Mark,
}

impl Rooms {
    /// Guests of another team.
    pub const SHARE_BETWEEN_GROUPS: f64 = 0.02;
}

impl App for Rooms {
    type Request = Request;
    type Made = ();

    const ADDED: &str = "SELECT count(*) FROM lines";
    const FLAWS: &[&str] = &[
        "SELECT count(*) FROM rooms LEFT JOIN (SELECT room, count(*) FROM lines GROUP BY 1) l ON room = id
        WHERE last_line <> coalesce(count, 0)",
        "SELECT abs((SELECT sum(lines) FROM people) - (SELECT count(*) FROM lines))::bigint",
        "SELECT count(*) FROM bookmarks JOIN rooms ON room = id WHERE number > last_line",
    ];

    fn script(&self) -> Vec<String> {
        let teams = self.0 as i64;
        let fill = |table, each: i64| {
            let last = teams * each - 1;
            format!("INSERT INTO {table} SELECT n, n % {teams} FROM generate_series(0, {last}) n")
        };
        vec![SCHEMA.to_owned(), fill("rooms", ROOMS_PER_TEAM), fill("people", PEOPLE_PER_TEAM)]
    }

    fn request(&self, dice: &mut SmallRng) -> Request {
        let (teams, host) = (self.0 as i64, skewed(dice, self.0) as i64);
        let is_guest = dice.random_bool(Rooms::SHARE_BETWEEN_GROUPS);
        let own = if is_guest { dice.random_range(0..teams) } else { host };
        let act = match dice.random_range(0..10) {
            ..3 => Act::Say,
            3..9 => Act::Read,
            9.. => Act::Mark,
        };
        let room = host + teams * dice.random_range(0..ROOMS_PER_TEAM);
        Request { act, person: own + teams * dice.random_range(0..PEOPLE_PER_TEAM), room }
    }

    fn kind(request: &Request) -> &'static str {
        ["say", "read", "mark"][request.act as usize]
    }

    fn adds_row(request: &Request) -> bool {
        request.act == Act::Say
    }

    async fn transact(&self, sql: &mut Connection, request: &Request) -> Result<()> {
        let Request { act, person, room } = request;
        if *act == Act::Say {
            let next =
                "UPDATE rooms SET last_line = last_line + 1 WHERE id = $1 RETURNING last_line";
            let number: i64 = sql.row(next, &[room]).await?.try_get(0)?;
            let say = "INSERT INTO lines VALUES ($1, $2, $3, 'Has anybody seen the kettle?')";
            sql.rows(say, &[room, &number, person]).await?;
            let count = "UPDATE people SET lines = lines + 1 WHERE id = $1 RETURNING 1";
            return sql.row(count, &[person]).await.map(drop);
        }
        if *act == Act::Mark {
            let mark = "INSERT INTO bookmarks SELECT $1, id, last_line FROM rooms WHERE id = $2
                ON CONFLICT (person, room) DO UPDATE SET number = excluded.number RETURNING 1";
            return sql.row(mark, &[person, room]).await.map(drop);
        }
        let last = "SELECT last_line FROM rooms WHERE id = $1";
        let last: i64 = sql.row(last, &[room]).await?.try_get(0)?;
        let page = "SELECT number, words FROM lines WHERE room = $1 ORDER BY number DESC LIMIT $2";
        let page = sql.rows(page, &[room, &PAGE]).await?;
        let expected = (1..=last).rev().take(PAGE as usize);
        ensure!(page.iter().map(|it| it.get::<_, i64>(0)).eq(expected), "room {room} is torn");
        let mark = "SELECT number FROM bookmarks WHERE person = $1 AND room = $2";
        sql.rows(mark, &[person, room]).await.map(drop)
    }

    fn committed(&self, (): ()) {}
}
