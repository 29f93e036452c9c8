//! Spoiling bytes, whatever they mean.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};

use super::Attack;
use crate::wire::Wire;

const KNOCKS_PER_SEED: usize = 20;
/// Lengths and counts at which something may overflow.
const EDGES: [u32; 9] = [0, 1, 3, 4, 0x7fff, 0xffff, 0x7fff_ffff, 0x8000_0000, u32::MAX];
/// The start of a TLS ClientHello.
const HELLO: &[u8] = b"\x16\x03\x01\x00\x40\x01\x00\x00\x3c\x03\x03";

impl Attack<'_> {
    pub fn spoil(&mut self, bytes: &mut Vec<u8>) {
        let dice = &mut self.dice;
        for _ in 0..dice.random_range(1..=3) {
            let at = dice.random_range(0..=bytes.len());
            let end = (at + dice.random_range(1..=4)).min(bytes.len());
            let edge = EDGES.choose(dice).expect("there are some").to_be_bytes();
            let replacement = match dice.random_range(0..7) {
                0 => Vec::new(),
                1 => bytes[at..end].repeat(dice.random_range(2..50)),
                2 => bytes[at..end]
                    .iter()
                    .map(|byte| byte ^ (1 << dice.random_range(0..8)))
                    .collect(),
                3 => (at..end).map(|_| dice.random()).collect(),
                4 if dice.random_bool(0.3) => return bytes.truncate(at),
                _ => edge[4 - (end - at)..].to_vec(),
            };
            bytes.splice(at..end, replacement);
        }
    }

    pub fn knock_as_a_stranger(&mut self) -> Result<usize> {
        for _ in 0..KNOCKS_PER_SEED {
            let mut bytes = vec![0; 1 << self.dice.random_range(0..17)];
            self.dice.fill_bytes(&mut bytes);
            bytes.splice(0..0, HELLO[..self.dice.random_range(0..=HELLO.len())].iter().copied());
            let node = self.status.nodes.choose(&mut self.dice).context("there are no nodes")?;
            last_words(Wire::dial(&node.peers.to_string())?.into_stream(), &bytes)?;
        }
        Ok(KNOCKS_PER_SEED)
    }
}

/// Sends `bytes` and no more, and gives all that is answered. The server must then hang up too.
pub fn last_words(stream: TcpStream, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut answer = Vec::new();
    let read = thread::scope(|scope| {
        // The server need not listen to the end.
        scope.spawn(|| (&stream).write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write)));
        (&stream).read_to_end(&mut answer)
    });
    match read {
        Err(error) if error.kind() != ErrorKind::ConnectionReset => {
            Err(error).with_context(|| format!("no end to the answer to {}", show(bytes)))
        }
        _ => Ok(answer),
    }
}

pub fn show(bytes: &[u8]) -> String {
    bytes[..bytes.len().min(1000)].escape_ascii().to_string()
}
