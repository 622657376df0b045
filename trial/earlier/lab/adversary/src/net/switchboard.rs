//! Proxies on the links between nodes, which can silence, delay or throttle each direction.

use super::proxy::{Control, Impairment, Proxy};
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
    faults: Arc<Mutex<Faults>>,
    proxies: Mutex<HashMap<(Way, SocketAddr), Proxy>>,
}

#[derive(Default)]
struct Faults {
    made: u64,
    current: HashMap<u64, (HashSet<Way>, Impairment)>,
    controls: Vec<(Way, Arc<Control>)>,
}

/// A fault of some links, which heal when it is dropped. Faults may overlap.
#[must_use = "the links heal when this is dropped"]
pub struct LinkFault {
    faults: Arc<Mutex<Faults>>,
    number: u64,
}

impl Switchboard {
    /// `delay` gives the one-way delay from one node to another.
    pub fn new(delay: impl Fn(usize, usize) -> Duration + Send + Sync + 'static) -> Self {
        let (delay, prepare) = (Box::new(delay), Arc::new(|| {}));
        Self { delay, prepare, faults: Arc::default(), proxies: Mutex::default() }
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
        let mut faults = self.faults.lock().unwrap();
        faults.controls.push(((from, to), proxy.control()));
        faults.apply();
        Ok(proxies.entry(((from, to), real)).or_insert(proxy).address())
    }

    /// Silences everything sent along these ways.
    pub fn cut(&self, ways: impl IntoIterator<Item = Way>) -> LinkFault {
        self.impair(ways, Impairment::CUT)
    }

    pub fn impair(&self, ways: impl IntoIterator<Item = Way>, by: Impairment) -> LinkFault {
        let mut faults = self.faults.lock().unwrap();
        faults.made += 1;
        let number = faults.made;
        faults.current.insert(number, (ways.into_iter().collect(), by));
        faults.apply();
        LinkFault { faults: self.faults.clone(), number }
    }
}

impl Faults {
    fn apply(&self) {
        let impairment = |way: Way| {
            let on_it = self.current.values().filter(|(ways, _)| ways.contains(&way));
            on_it.fold(Impairment::default(), |all, &(_, one)| all.and(one))
        };
        for &((from, to), ref control) in &self.controls {
            control.impair([(from, to), (to, from)].map(impairment));
        }
    }
}

impl LinkFault {
    /// Changes what is wrong with its links.
    pub fn set(&self, impairment: Impairment) {
        let mut faults = self.faults.lock().unwrap();
        faults.current.entry(self.number).and_modify(|fault| fault.1 = impairment);
        faults.apply();
    }
}

impl Drop for LinkFault {
    fn drop(&mut self) {
        let mut faults = self.faults.lock().unwrap();
        faults.current.remove(&self.number);
        faults.apply();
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
