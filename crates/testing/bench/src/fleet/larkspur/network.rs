//! One round trip for everybody. Every packet to a node's address, or from it, is routed into a TUN
//! device, from which threads of this program take it, and to which they return it half a round trip later.
//!
//! So TCP's handshakes, name lookups and replication are delayed like all else, and no server does
//! any of the work. The threads poll, so that a sender never pays for waking one.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::rig::confine;
use crate::process::printed;

/// A packet waits for half a pause to be taken, and for another half to be returned.
const POLL_PAUSE: Duration = Duration::from_micros(50);
const PACKETS_AT_ONCE: usize = 64;
const PACKET_BYTES_MAX: usize = 9000;
const PROBE_PAUSE: Duration = Duration::from_millis(10);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
const DEVICE: &str = "delay";
const PROBE_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 254);

pub fn address_of(node: usize) -> IpAddr {
    Ipv4Addr::new(10, 200, 0, node as u8 + 1).into()
}

/// Takes over this network namespace, with a thread on each of the cores, until the process ends.
pub fn start(nodes: usize, cores: &[usize], round_trip: Duration) -> Result<()> {
    for &core in cores {
        let queue = open_queue().context("open a TUN device")?;
        thread::spawn(move || {
            let Err(error) = delay_packets(queue, core, round_trip);
            eprintln!("error: the network failed: {error:#}");
            std::process::exit(1);
        });
    }
    let ip = |words: &str| printed(Command::new("ip").args(words.split(' '))).map(drop);
    ip("link set lo up")?;
    ip(&format!("link set {DEVICE} mtu {PACKET_BYTES_MAX} txqueuelen 20000 up"))?;
    for address in (0..nodes).map(address_of).chain([PROBE_ADDRESS.into()]) {
        ip(&format!("address add {address}/32 dev {DEVICE}"))?;
    }
    // What is sent goes to the device, though its address is local. What comes back is delivered.
    ip(&format!("route add 10.200.0.0/24 dev {DEVICE} src {PROBE_ADDRESS} table 77"))?;
    ip("rule add preference 10 iif lo lookup 77")?;
    ip("rule add preference 20 lookup local")?;
    ip("rule delete preference 0")?;
    for (setting, value) in [("accept_local", "1"), ("rp_filter", "0")] {
        for device in ["all", DEVICE] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{setting}"), value)?;
        }
    }
    Ok(())
}

#[allow(unsafe_code)]
fn open_queue() -> Result<File> {
    let mut options = File::options();
    let queue =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| *DEVICE.as_bytes().get(at).unwrap_or(&0) as _),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _,
        },
    };
    // SAFETY: this call takes an `ifreq`, and keeps no pointer to it.
    let result = unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(result == 0, io::Error::last_os_error());
    Ok(queue)
}

fn delay_packets(
    mut queue: File,
    core: usize,
    round_trip: Duration,
) -> Result<std::convert::Infallible> {
    confine(&[core])?;
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let (mut on_the_way, mut buffer) = (VecDeque::new(), vec![0; PACKET_BYTES_MAX]);
    loop {
        let mut taken = 0;
        while taken < PACKETS_AT_ONCE {
            let bytes = match queue.read(&mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                read => read?,
            };
            let due = Instant::now() + round_trip / 2 - POLL_PAUSE;
            on_the_way.push_back((due, buffer[..bytes].to_vec()));
            taken += 1;
        }
        let now = Instant::now();
        while let Some((_, packet)) = on_the_way.pop_front_if(|(due, _)| *due <= now) {
            queue.write_all(&packet)?;
        }
        if taken < PACKETS_AT_ONCE {
            thread::sleep(POLL_PAUSE.saturating_sub(now.elapsed()));
        }
    }
}

/// The round trips that a packet really takes from now to `end`, in microseconds and sorted.
pub fn probe(end: Instant) -> Result<Vec<u32>> {
    let mut trips = Vec::new();
    while Instant::now() < end {
        // A new port each time, so that every queue is tried.
        let socket = UdpSocket::bind((PROBE_ADDRESS, 0))?;
        socket.connect(socket.local_addr()?)?;
        socket.set_read_timeout(Some(PROBE_PATIENCE))?;
        let sent = Instant::now();
        for _ in ["there", "back"] {
            socket.send(&[0])?;
            // A lost packet shows as a long trip.
            _ = socket.recv(&mut [0]);
        }
        trips.push(sent.elapsed().as_micros() as u32);
        thread::sleep(PROBE_PAUSE);
    }
    trips.sort_unstable();
    Ok(trips)
}
