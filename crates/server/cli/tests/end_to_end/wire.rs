//! A client that speaks the protocol message by message, and writes what it hears as short text.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

pub struct Wire {
    pub socket: TcpStream,
    /// What a cancel request must quote.
    pub key: Vec<u8>,
}

impl Wire {
    /// Connects, and says nothing.
    pub fn dial(url: &str) -> Wire {
        let address = url.rsplit_once('@').unwrap().1.split_once('/').unwrap().0;
        let socket = TcpStream::connect(address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        Wire { socket, key: Vec::new() }
    }

    pub fn open(url: &str) -> Wire {
        Wire::open_with(url, &[]).unwrap()
    }

    /// With more startup parameters. Fails with what the server said.
    pub fn open_with(url: &str, parameters: &[&str]) -> Result<Wire, String> {
        let config: postgres::Config = url.parse().unwrap();
        let names = ["user", config.get_user().unwrap(), "database", config.get_dbname().unwrap()];
        let mut wire = Wire::dial(url);
        wire.send_opening(3 << 16, &strings(&[&names, parameters, &[""]].concat()));
        let mut scram = ScramSha256::new(
            config.get_password().unwrap_or_default(),
            ChannelBinding::unsupported(),
        );
        loop {
            let (tag, body) = wire.receive().ok_or("closed")?;
            match (tag, &body[..]) {
                (b'R', [0, 0, 0, 10, ..]) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    wire.send(b'p', &[b"SCRAM-SHA-256\0", &length[..], scram.message()].concat());
                }
                (b'R', [0, 0, 0, 11, challenge @ ..]) => {
                    scram.update(challenge).unwrap();
                    wire.send(b'p', scram.message());
                }
                (b'R', [0, 0, 0, 12, proof @ ..]) => scram.finish(proof).unwrap(),
                (b'K', _) => wire.key = body,
                (b'E', _) => return Err(show(tag, &body)),
                (b'Z', _) => return Ok(wire),
                _ => {}
            }
        }
    }

    pub fn send_opening(&mut self, code: u32, body: &[u8]) {
        let length = body.len() as u32 + 8;
        self.send_bytes(&[&length.to_be_bytes(), &code.to_be_bytes(), body].concat());
    }

    pub fn send(&mut self, tag: u8, body: &[u8]) {
        self.send_bytes(&frame(tag, body));
    }

    /// A server that has hung up shows in what is heard next.
    pub fn send_bytes(&mut self, bytes: &[u8]) {
        _ = self.socket.write_all(bytes);
    }

    /// Sends messages, written as [`encode`] reads them, in one write.
    pub fn say(&mut self, lines: &[&str]) {
        self.send_bytes(&lines.iter().flat_map(|line| encode(line)).collect::<Vec<u8>>());
    }

    pub fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        if let Err(error) = self.socket.read_exact(&mut header) {
            assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the server says nothing");
            return None;
        }
        let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
        self.socket.read_exact(&mut body).unwrap();
        Some((header[0], body))
    }

    pub fn hear_one(&mut self) -> String {
        self.receive().map_or("closed".into(), |(tag, body)| show(tag, &body))
    }

    /// Up to ReadyForQuery, or the end of the connection.
    pub fn hear(&mut self) -> String {
        let mut heard = vec![self.hear_one()];
        while heard.last().is_some_and(|last| !last.starts_with("ready") && last != "closed") {
            heard.push(self.hear_one());
        }
        heard.join(" | ")
    }

    pub fn query(&mut self, text: &str) -> String {
        self.say(&[&format!("query {text}")]);
        self.hear()
    }
}

pub fn frame(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn strings(all: &[&str]) -> Vec<u8> {
    all.iter().flat_map(|string| string.bytes().chain([0])).collect()
}

/// The unnamed statement or portal is written `-`.
pub fn encode(line: &str) -> Vec<u8> {
    let (verb, rest) = line.split_once(' ').unwrap_or((line, ""));
    let (name, more) = rest.split_once(' ').unwrap_or((rest, ""));
    let name = name.trim_matches('-');
    let words: Vec<_> = more.split_whitespace().collect();
    let target = |kind: &[u8]| [kind, &strings(&[name])].concat();
    match verb {
        "query" => frame(b'Q', &strings(&[rest])),
        "parse" => frame(b'P', &strings(&[name, more, "", ""])),
        "bind" | "bind-binary" => {
            let mut body = strings(&[name, words[0].trim_matches('-')]);
            body.extend([0, 0, 0, words.len() as u8 - 1]);
            for argument in &words[1..] {
                body.extend(
                    (argument.len() as u32).to_be_bytes().into_iter().chain(argument.bytes()),
                );
            }
            body.extend([0, 1, 0, (verb == "bind-binary").into()]);
            frame(b'B', &body)
        }
        "execute" => {
            let limit: u32 = words.first().map_or(0, |limit| limit.parse().unwrap());
            frame(b'E', &[&strings(&[name])[..], &limit.to_be_bytes()].concat())
        }
        "describe-statement" => frame(b'D', &target(b"S")),
        "describe-portal" => frame(b'D', &target(b"P")),
        "close-statement" => frame(b'C', &target(b"S")),
        "close-portal" => frame(b'C', &target(b"P")),
        "sync" => frame(b'S', &[]),
        "flush" => frame(b'H', &[]),
        "copy-data" => frame(b'd', rest.replace("\\n", "\n").as_bytes()),
        "copy-done" => frame(b'c', &[]),
        "copy-fail" => frame(b'f', &strings(&[rest])),
        _ => panic!("no such message: {line}"),
    }
}

fn show(tag: u8, body: &[u8]) -> String {
    let parts: Vec<_> = body.split(|byte| *byte == 0).map(String::from_utf8_lossy).collect();
    let field = |code| parts.iter().find_map(|part| part.strip_prefix(code));
    let number = |bytes: &[u8]| i32::from_be_bytes(bytes[..4].try_into().unwrap());
    let list = |item: &dyn Fn(&[u8]) -> (String, usize)| {
        let (mut rest, mut items) = (&body[2..], Vec::new());
        while !rest.is_empty() {
            let (text, length) = item(rest);
            items.push(text);
            rest = &rest[length..];
        }
        items.join(",")
    };
    let column = |bytes: &[u8]| {
        let end = bytes.iter().position(|byte| *byte == 0).unwrap();
        let binary = if bytes[end + 18] == 1 { ":binary" } else { "" };
        (format!("{}:{}{binary}", bytes[..end].escape_ascii(), number(&bytes[end + 7..])), end + 19)
    };
    let cell = |bytes: &[u8]| match usize::try_from(number(bytes)) {
        Ok(length) => (bytes[4..][..length].escape_ascii().to_string(), 4 + length),
        Err(_) => ("NULL".into(), 4),
    };
    let shown = match tag {
        b'E' | b'N' => {
            let position = field('P').map_or(String::new(), |position| format!(" at {position}"));
            format!("{} {}{position}", field('V').unwrap(), field('C').unwrap())
        }
        b'T' => format!("columns {}", list(&column)),
        b't' => format!("parameters {}", list(&|bytes| (number(bytes).to_string(), 4))),
        b'D' => format!("row {}", list(&cell)),
        b'C' => parts[0].to_string(),
        b'S' => format!("{}={}", parts[0], parts[1]),
        b'Z' => format!("ready {}", parts[0]),
        b'd' => format!("data {}", body.escape_ascii()),
        b'v' => format!("negotiate {}", body.escape_ascii()),
        b'R' => format!("authenticate {}", number(body)),
        b'A' => "notification".into(),
        b'1' => "parsed".into(),
        b'2' => "bound".into(),
        b'3' => "released".into(),
        b'n' => "no data".into(),
        b's' => "suspended".into(),
        b'I' => "empty".into(),
        b'G' => "copy in".into(),
        b'H' => "copy out".into(),
        b'c' => "copy done".into(),
        _ => panic!("unexpected message {:?}", tag as char),
    };
    shown.trim_end().to_owned()
}
