//! A round trip before a server, made as `rookery local up --rtt` makes it: all that the server sends
//! is held back for that long. Threads sleep more exactly than the runtime's timers.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const READ_BYTES: usize = 64 << 10;

/// Returns the address of a relay to `server`, which lasts as long as this process.
pub fn delayed(server: String, round_trip: Duration) -> io::Result<String> {
    if round_trip.is_zero() {
        return Ok(server);
    }
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            // The client notices a failure as a closed connection.
            _ = TcpStream::connect(&server).and_then(|server| relay(client, server, round_trip));
        }
    });
    Ok(address)
}

fn relay(mut client: TcpStream, mut server: TcpStream, round_trip: Duration) -> io::Result<()> {
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut from_client, mut to_server) = (client.try_clone()?, server.try_clone()?);
    thread::spawn(move || {
        _ = io::copy(&mut from_client, &mut to_server);
        to_server.shutdown(Shutdown::Write)
    });
    let (sent, on_the_way) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = server.read(&mut buffer) {
            _ = sent.send((Instant::now() + round_trip, buffer[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        // Linux would otherwise add 50 µs to every wait, which it does not add to Rookery's.
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        for (due, bytes) in on_the_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            client.write_all(&bytes)?;
        }
        client.shutdown(Shutdown::Write)
    });
    Ok(())
}
