//! `hashtext`, from which applications make the keys of advisory locks. They may store what it gives,
//! so it is PostgreSQL's to the bit: Bob Jenkins's lookup3, as a little-endian machine computes it.

use crate::argument::pure;
use crate::registry::Registry;

const INITIAL: u32 = 0x9e37_79b9 + 3_923_095;

pub fn register(r: &mut Registry) {
    r.function("hashtext(text) -> int4", pure!(|text: &str| hash(text.as_bytes(), 0) as i32));
    r.function(
        "hashtextextended(text, int8) -> int8",
        pure!(|text: &str, seed: i64| hash(text.as_bytes(), seed as u64) as i64),
    );
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [INITIAL.wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, words(block));
        mix(&mut state);
    }
    let [a, b, c] = words(rest);
    add(&mut state, [a, b, c << 8]);
    for (round, turn) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, other) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[own] = (state[own] ^ other).wrapping_sub(other.rotate_left(turn));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

fn words(bytes: &[u8]) -> [u32; 3] {
    let byte = |at: usize| bytes.get(at).copied().unwrap_or(0);
    [0, 4, 8].map(|start| u32::from_le_bytes([0, 1, 2, 3].map(|at| byte(start + at))))
}

fn add(state: &mut [u32; 3], words: [u32; 3]) {
    state.iter_mut().zip(words).for_each(|(own, word)| *own = own.wrapping_add(word));
}

fn mix(state: &mut [u32; 3]) {
    for (round, turn) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [own, next, last] = [0, 1, 2].map(|ahead| (round + ahead) % 3);
        state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(turn);
        state[last] = state[last].wrapping_add(state[next]);
    }
}
