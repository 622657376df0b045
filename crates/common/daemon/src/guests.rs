//! Serves short connections from callers who may dawdle or flood, sharing its room by their address.

use crate::accept;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv6Addr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread::{Builder, sleep};
use std::time::Duration;

const MAX_SERVED: usize = 32;
const MAX_WAITING: usize = 128;
/// Keeps the threads of a flood to a share of one core.
const GAP: Duration = Duration::from_millis(1);

/// Connections by their source, the oldest first.
struct Crowd<T>(VecDeque<(IpAddr, T)>);

impl<T> Crowd<T> {
    /// Takes the oldest connection of the source whose count has the lowest `rank`.
    fn take(&mut self, rank: fn(isize) -> isize) -> Option<(IpAddr, T)> {
        let mut counts = HashMap::new();
        self.0.iter().for_each(|(source, _)| *counts.entry(*source).or_insert(0) += 1);
        self.0.remove((0..self.0.len()).min_by_key(|&at| rank(counts[&self.0[at].0]))?)
    }

    /// Returns the one that had to make room.
    fn add(&mut self, new: (IpAddr, T), room: usize) -> Option<T> {
        self.0.push_back(new);
        (self.0.len() > room).then(|| self.take(|count| -count)).flatten().map(|(_, cut)| cut)
    }
}

/// Whoever has one IPv6 address usually has its whole /64.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Serves each connection on a short-lived thread of its own.
///
/// The source with the fewest waiting goes first, and the one with the most is cut to make room. So
/// callers that dawdle or flood cannot keep others out, as they could in the kernel's one queue.
pub fn serve_each(
    name: &str,
    listener: TcpListener,
    serve: impl Fn(&TcpStream) + Send + Sync + 'static,
) -> io::Result<()> {
    const POISONED: &str = "no holder of the lock panics";
    let door = Arc::new((Mutex::new(Crowd(VecDeque::new())), Condvar::new()));
    let (inside, serve) = (door.clone(), Arc::new(serve));
    Builder::new().name(name.into()).spawn(move || {
        let (waiting, arrival) = &*door;
        loop {
            let stream = accept(&listener);
            let Ok(from) = stream.peer_addr() else { continue };
            waiting.lock().expect(POISONED).add((source_of(from.ip()), stream), MAX_WAITING);
            arrival.notify_one();
        }
    })?;
    Builder::new().name(name.into()).spawn(move || {
        let ((waiting, arrival), mut served) = (&*inside, Crowd::<Weak<_>>(VecDeque::new()));
        loop {
            let crowd = arrival.wait_while(waiting.lock().expect(POISONED), |it| it.0.is_empty());
            let (source, stream) = crowd.expect(POISONED).take(|count| count).expect("one waits");
            let stream = Arc::new(stream);
            served.0.retain(|(_, guest)| guest.strong_count() > 0);
            let cut = served.add((source, Arc::downgrade(&stream)), MAX_SERVED);
            cut.and_then(|it| it.upgrade()).map(|it: Arc<TcpStream>| it.shutdown(Shutdown::Both));
            let serve = serve.clone();
            // With no thread to be had, the connection closes and its caller tries again.
            Builder::new().spawn(move || crate::contain(|| serve(&stream))).ok();
            sleep(GAP);
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::net::{AddressFamily, SocketType};
    use std::io::{Read, Write};
    use std::net::SocketAddr;

    #[test]
    fn idle_callers_from_one_address_neither_cut_nor_delay_a_caller_from_another() {
        let listener = crate::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let echo = |mut stream: &TcpStream| drop(io::copy(&mut { stream }, &mut stream));
        serve_each("echo", listener, echo).unwrap();
        let call_from = |host: u8| {
            let socket =
                rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            rustix::net::bind(&socket, &SocketAddr::from(([127, 0, 0, host], 0))).unwrap();
            rustix::net::connect(&socket, &address).unwrap();
            TcpStream::from(socket)
        };
        let is_served = |mut stream: &TcpStream| {
            stream.write_all(b"?").is_ok() && stream.read_exact(&mut [0]).is_ok()
        };
        let honest = call_from(1);
        assert!(is_served(&honest));
        let idle: Vec<_> = (0..2 * MAX_WAITING).map(|_| call_from(2)).collect();
        assert!(is_served(&call_from(1)) && is_served(idle.last().unwrap()));
        assert!(is_served(&honest));
    }
}
