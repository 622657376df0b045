//! Proxies on the links between nodes, which can silence or slow each direction.

use super::proxy::{Control, Proxy};
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// From one node to another, by number.
type Way = (usize, usize);

/// The proxies of one mesh. They close when it is dropped.
pub struct Switchboard {
    delay: Box<dyn Fn(usize, usize) -> Duration + Send + Sync>,
    prepare: Arc<dyn Fn() + Send + Sync>,
    cuts: Arc<Mutex<Cuts>>,
    proxies: Mutex<HashMap<(Way, SocketAddr), Proxy>>,
}

#[derive(Default)]
struct Cuts {
    made: u64,
    ways: HashMap<u64, HashSet<Way>>,
    controls: Vec<(Way, Arc<Control>)>,
}

/// A partition, which heals when dropped. Partitions may overlap.
#[must_use = "the cut heals when this is dropped"]
pub struct Cut {
    cuts: Arc<Mutex<Cuts>>,
    number: u64,
}

impl Switchboard {
    /// `delay` gives the one-way delay from one node to another.
    pub fn new(delay: impl Fn(usize, usize) -> Duration + Send + Sync + 'static) -> Self {
        let (delay, prepare) = (Box::new(delay), Arc::new(|| {}));
        Self { delay, prepare, cuts: Arc::default(), proxies: Mutex::default() }
    }

    /// Adds `round_trip` between nodes whose zones differ. `zones` gives each node's.
    pub fn between_zones<Zone>(zones: Vec<Zone>, round_trip: Duration) -> Self
    where
        Zone: PartialEq + Send + Sync + 'static,
    {
        Self::new(move |from, to| round_trip / 2 * u32::from(zones[from] != zones[to]))
    }

    /// Has each proxy's thread call `prepare` first, such as to choose its cores.
    pub fn preparing_threads(self, prepare: impl Fn() + Send + Sync + 'static) -> Self {
        Self { prepare: Arc::new(prepare), ..self }
    }

    /// The address that node `from` should dial in place of node `to`'s `real` one.
    pub fn reroute(&self, from: usize, to: usize, real: SocketAddr) -> io::Result<SocketAddr> {
        let mut proxies = self.proxies.lock().unwrap();
        if let Some(proxy) = proxies.get(&((from, to), real)) {
            return Ok(proxy.address());
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let delays = [(self.delay)(from, to), (self.delay)(to, from)];
        let prepare = self.prepare.clone();
        let proxy = Proxy::start(listener, real, delays, move || prepare())?;
        let mut cuts = self.cuts.lock().unwrap();
        cuts.controls.push(((from, to), proxy.control()));
        cuts.apply();
        Ok(proxies.entry(((from, to), real)).or_insert(proxy).address())
    }

    /// Silences everything sent along these ways.
    pub fn cut(&self, ways: impl IntoIterator<Item = (usize, usize)>) -> Cut {
        let mut cuts = self.cuts.lock().unwrap();
        cuts.made += 1;
        let number = cuts.made;
        cuts.ways.insert(number, ways.into_iter().collect());
        cuts.apply();
        Cut { cuts: self.cuts.clone(), number }
    }
}

impl Cuts {
    fn apply(&self) {
        let is_cut = |way: Way| self.ways.values().any(|ways| ways.contains(&way));
        for &((from, to), ref control) in &self.controls {
            control.silence([(from, to), (to, from)].map(is_cut));
        }
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        let mut cuts = self.cuts.lock().unwrap();
        cuts.ways.remove(&self.number);
        cuts.apply();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::TcpStream;

    /// Node 0's and node 1's ends of a proxied link.
    fn link(board: &Switchboard) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = board.reroute(0, 1, listener.local_addr().unwrap()).unwrap();
        (TcpStream::connect(proxy).unwrap(), listener.accept().unwrap().0)
    }

    fn hear(mut stream: &TcpStream, timeout: Option<Duration>) -> io::Result<Vec<u8>> {
        let mut buffer = [0; 16];
        stream.set_read_timeout(timeout)?;
        stream.read(&mut buffer).map(|read| buffer[..read].to_vec())
    }

    #[test]
    fn a_cut_silences_one_way_and_delivers_late() {
        for delay in [Duration::ZERO, Duration::from_millis(5)] {
            let board = Switchboard::new(move |_, _| delay);
            let (mut zero, mut one) = link(&board);
            let cut = board.cut([(0, 1)]);
            zero.write_all(b"held").unwrap();
            one.write_all(b"heard").unwrap();
            assert_eq!(hear(&zero, None).unwrap(), b"heard");
            drop(zero);
            assert!(hear(&one, Some(Duration::from_millis(50))).is_err(), "the cut leaked");
            drop(cut);
            assert_eq!(hear(&one, None).unwrap(), b"held");
            assert_eq!(hear(&one, None).unwrap(), b"");
        }
    }
}
