//! PostgreSQL's messages: in any order, with parameters of every type, and spoiled.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::bytes::{last_words, show};
use super::{Attack, INTERNAL_ERROR};
use crate::database::Database;
use crate::wire::Wire;

const CONNECTIONS_PER_SEED: usize = 20;
const EXCHANGES_PER_CONNECTION: usize = 40;

/// A type, and a value of it in the text and the binary format.
const VALUES: [(&str, &str, &[u8]); 19] = [
    ("bool", "t", b"\x01"),
    ("int2", "-7", b"\xff\xf9"),
    ("int8", "1_0", b"\0\0\0\0\0\0\0\x0a"),
    ("float4", "1.5e3", b"\x3f\xc0\0\0"),
    ("numeric", "-12345.6700e2", b"\0\x02\0\x01\x40\0\0\x04\0\x01\x09\x29"),
    ("text", "é", b"\xc3\xa9"),
    ("char(3)", "ab", b"ab"),
    ("\"char\"", "\\101", b"A"),
    ("bytea", "\\x00ff", b"\0\xff"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", b"0123456789abcdef"),
    ("date", "0044-03-15 BC", b"\0\0\x22\x3e"),
    ("time", "23:59:60.5", b"\0\0\0\x14\x1d\xd7\x60\0"),
    ("timestamptz", "2024-02-29 12:00:01.5 Europe/Oslo", b"\0\x02\xb5\x84\x3c\x40\0\0"),
    ("interval", "P1Y-2M3DT4H5.5S", b"\0\0\0\0\0\0\0\x01\0\0\0\x02\0\0\0\x03"),
    ("json", r#"{"a": [1e3, "\ud83d\ude00"]}"#, br#"{"a": [1e3]}"#),
    ("jsonb", r#"{"a": [1e3, "\u00e9"]}"#, b"\x01{\"a\": [1e3]}"),
    ("regclass", "public.\"t\"", b"\0\0\x04\xeb"),
    (
        "int4[]",
        "[0:1]={1,NULL}",
        b"\0\0\0\x01\0\0\0\x01\0\0\0\x17\0\0\0\x02\0\0\0\x01\0\0\0\x04\0\0\0\x07\xff\xff\xff\xff",
    ),
    ("text[]", r#"{"a\"b", c}"#, b"\0\0\0\x01\0\0\0\0\0\0\0\x19\0\0\0\x01\0\0\0\x01\0\0\0\x01a"),
];
const STATEMENTS: [&str; 14] = [
    "select * from t",
    "select generate_series(1, 5)",
    "insert into t values (default, 'a') returning *",
    "begin",
    "commit",
    "rollback",
    "savepoint s",
    "rollback to s",
    "declare p cursor with hold for select * from t",
    "fetch 2 from p",
    "copy t to stdout (format binary)",
    "copy t from stdin",
    "discard all",
    "",
];
const COPIES: [(&str, &[u8]); 3] = [
    ("text", b"1\ta\\tb\\x41\\101\n2\t\\N\n\\.\n"),
    ("csv", b"1,\"a,\"\"b\r\n\"\r\n2,\r\n"),
    ("binary", b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x04\0\0\0\x01\0\0\0\x01a\xff\xff"),
];

type Message = (u8, Vec<u8>);

impl Attack<'_> {
    pub fn spoil_protocol(&mut self, victim: &Database) -> Result<usize> {
        Wire::connect(victim)?.rows("create table t (id serial, name text)")?;
        for _ in 0..CONNECTIONS_PER_SEED {
            let opening = self.opening(victim);
            converse(Wire::dial(&victim.address())?, &opening)?;
            let mut bytes = Vec::new();
            for _ in 0..EXCHANGES_PER_CONNECTION {
                self.exchange().into_iter().for_each(|message| self.frame(message, &mut bytes));
            }
            converse(Wire::connect(victim)?, &bytes)?;
        }
        Wire::connect(victim)?.rows("select * from t")?;
        Ok(CONNECTIONS_PER_SEED * (1 + EXCHANGES_PER_CONNECTION))
    }

    /// What a stranger says, who has no password.
    fn opening(&mut self, victim: &Database) -> Vec<u8> {
        let config = victim.config();
        let [user, name] = [config.get_user(), config.get_dbname()].map(Option::unwrap_or_default);
        let startup = format!("\0\x03\0\0user\0{user}\0database\0{name}\0options\0-c a.b=c\0\0");
        let mut bytes = match self.dice.random_range(0..8) {
            0 => b"\0\0\0\x08\x04\xd2\x16\x2f\x16\x03\x01".to_vec(),
            1 => b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02".to_vec(),
            _ => [&(startup.len() as u32 + 4).to_be_bytes(), startup.as_bytes()].concat(),
        };
        if self.dice.random() {
            self.spoil(&mut bytes);
        }
        let mut proof = b"c=biws,r=abcdef,p=AAAA".to_vec();
        let mut first = b"SCRAM-SHA-256\0\0\0\0\x0en,,n=,r=abcdef".to_vec();
        let spoiled = if self.dice.random() { &mut first } else { &mut proof };
        self.spoil(spoiled);
        [first, proof].into_iter().for_each(|body| self.frame((b'p', body), &mut bytes));
        bytes
    }

    fn exchange(&mut self) -> Vec<Message> {
        let [statement, portal] = [(); 2].map(|()| *self.choose(&["", "", "", "p"]));
        let text = *self.choose(&STATEMENTS);
        let parse = |text: &str| (b'P', format!("{statement}\0{text}\0\0\0").into_bytes());
        let bind =
            |rest: &[u8]| (b'B', [format!("{portal}\0{statement}\0").as_bytes(), rest].concat());
        let execute =
            (b'E', [portal.as_bytes(), &[0, 0, 0, 0, self.dice.random_range(0..3)]].concat());
        let named = |tag, kind, name| (tag, format!("{kind}{name}\0").into_bytes());
        let sync = (b'S', Vec::new());
        match self.dice.random_range(0..10) {
            0 | 1 => vec![(b'Q', format!("{text}\0").into_bytes())],
            2 => {
                let (format, data) = *self.choose(&COPIES);
                let mut data = data.to_vec();
                self.spoil(&mut data);
                let rest = data.split_off(self.dice.random_range(0..=data.len()));
                let copy = format!("copy t from stdin (format {format})\0").into_bytes();
                vec![(b'Q', copy), (b'd', data), (b'd', rest), (b'c', Vec::new())]
            }
            3..6 => {
                let mut all = vec![parse(text), named(b'D', 'S', statement), bind(&[0; 6])];
                all.extend([
                    named(b'D', 'P', portal),
                    execute.clone(),
                    (b'H', Vec::new()),
                    execute,
                ]);
                all.extend([named(b'C', 'P', portal), named(b'C', 'S', statement), sync]);
                all.extend([(b'f', b"no\0".to_vec()), (b'F', vec![0; 10])]);
                all.into_iter().filter(|_| self.dice.random_bool(0.7)).collect()
            }
            _ => {
                let ((ty, text, binary), is_binary) = (*self.choose(&VALUES), self.dice.random());
                let mut value = if is_binary { binary } else { text.as_bytes() }.to_vec();
                self.spoil(&mut value);
                let (head, length) = ([0, 1, 0, u8::from(is_binary), 0, 1], value.len() as u32);
                let rest = [&head[..], &length.to_be_bytes(), &value, &[0, 1, 0, 1]].concat();
                let query = format!("select $1::{ty}, $1::{ty}::text, to_json($1::{ty})");
                vec![(b'Q', b"rollback\0".to_vec()), parse(&query), bind(&rest), execute, sync]
            }
        }
    }

    /// A spoiled frame mostly ends the connection, and so is rarer than a spoiled body.
    fn frame(&mut self, (tag, mut body): Message, bytes: &mut Vec<u8>) {
        if self.dice.random_bool(0.05) {
            self.spoil(&mut body);
        }
        let mut frame = [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat();
        if self.dice.random_bool(0.003) {
            self.spoil(&mut frame);
        }
        bytes.extend(frame);
    }

    pub fn choose<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        choices.choose(&mut self.dice).expect("there is a choice")
    }
}

fn converse(wire: Wire, bytes: &[u8]) -> Result<()> {
    let answer = last_words(wire.into_stream(), bytes)?;
    let sign = format!("\0C{INTERNAL_ERROR}\0");
    let found = answer.windows(sign.len()).position(|window| window == sign.as_bytes());
    ensure!(found.is_none(), "it answered {}", show(&answer[found.unwrap_or(0)..]));
    Ok(())
}
