//! Proxies on the links between nodes, which can silence or slow each direction.
//!
//! A cut link stays open and says nothing, not even that its other end has closed. What was sent
//! meanwhile arrives when it heals, as it would over TCP.

use super::doorway::{Doorway, each_chunk};
use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

/// How many chunks a delayed link may have on the wire.
const CHUNKS_IN_FLIGHT: usize = 4096;

/// From one node to another, by number.
type Way = (usize, usize);

/// The proxies of one mesh. They close when it is dropped.
pub struct Switchboard {
    delay: Box<dyn Fn(usize, usize) -> Duration + Send + Sync>,
    gates: Arc<Gates>,
    doorways: Mutex<HashMap<(Way, SocketAddr), Doorway>>,
}

#[derive(Default)]
struct Gates {
    cuts: Mutex<Cuts>,
    changed: Condvar,
}

#[derive(Default)]
struct Cuts {
    made: u64,
    ways: HashMap<u64, HashSet<Way>>,
}

/// A partition, which heals when dropped. Partitions may overlap.
#[must_use = "the cut heals when this is dropped"]
pub struct Cut {
    gates: Arc<Gates>,
    number: u64,
}

impl Switchboard {
    /// `delay` gives the one-way delay from one node to another.
    pub fn new(delay: impl Fn(usize, usize) -> Duration + Send + Sync + 'static) -> Self {
        Self { delay: Box::new(delay), gates: Arc::default(), doorways: Mutex::default() }
    }

    /// The address that node `from` should dial in place of node `to`'s `real` one.
    pub fn reroute(&self, from: usize, to: usize, real: SocketAddr) -> io::Result<SocketAddr> {
        let mut doorways = self.doorways.lock().unwrap();
        if let Some(doorway) = doorways.get(&((from, to), real)) {
            return Ok(doorway.address());
        }
        let lane = |from, to| Lane {
            way: (from, to),
            delay: (self.delay)(from, to),
            gates: self.gates.clone(),
        };
        let (there, back) = (lane(from, to), lane(to, from));
        let doorway = Doorway::open(move |caller| connect(&caller, real, &there, &back))?;
        Ok(doorways.entry(((from, to), real)).or_insert(doorway).address())
    }

    /// Silences everything sent along these ways.
    pub fn cut(&self, ways: impl IntoIterator<Item = (usize, usize)>) -> Cut {
        let mut cuts = self.gates.cuts.lock().unwrap();
        cuts.made += 1;
        let number = cuts.made;
        cuts.ways.insert(number, ways.into_iter().collect());
        Cut { gates: self.gates.clone(), number }
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        self.gates.cuts.lock().unwrap().ways.remove(&self.number);
        self.gates.changed.notify_all();
    }
}

fn connect(caller: &TcpStream, real: SocketAddr, there: &Lane, back: &Lane) -> io::Result<()> {
    there.wait_until_open();
    let callee = TcpStream::connect(real).inspect_err(|_| back.wait_until_open())?;
    callee.set_nodelay(true)?;
    std::thread::scope(|scope| {
        scope.spawn(|| there.carry(caller, &callee));
        back.carry(&callee, caller);
    });
    Ok(())
}

/// One direction of one proxy.
struct Lane {
    way: Way,
    delay: Duration,
    gates: Arc<Gates>,
}

impl Lane {
    fn wait_until_open(&self) {
        let is_cut = |cuts: &mut Cuts| cuts.ways.values().any(|ways| ways.contains(&self.way));
        drop(self.gates.changed.wait_while(self.gates.cuts.lock().unwrap(), is_cut));
    }

    /// Copies bytes until either end closes, and then passes that on.
    fn carry(&self, from: &TcpStream, mut to: &TcpStream) {
        let mut deliver = |chunk: &[u8]| {
            self.wait_until_open();
            to.write_all(chunk).is_ok()
        };
        if self.delay.is_zero() {
            each_chunk(from, deliver);
        } else {
            let (wire, arrivals) = sync_channel(CHUNKS_IN_FLIGHT);
            let due = || Instant::now() + self.delay;
            std::thread::scope(|scope| {
                scope.spawn(move || {
                    each_chunk(from, |new| wire.send((due(), new.to_vec())).is_ok())
                });
                arrivals.into_iter().all(|(due, chunk)| {
                    std::thread::sleep(due.saturating_duration_since(Instant::now()));
                    deliver(&chunk)
                });
            });
        }
        self.wait_until_open();
        let _ = to.shutdown(Shutdown::Both);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::TcpListener;

    /// Node 0's and node 1's ends of a proxied link.
    fn link(board: &Switchboard) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = board.reroute(0, 1, listener.local_addr().unwrap()).unwrap();
        (TcpStream::connect(proxy).unwrap(), listener.accept().unwrap().0)
    }

    fn hear(mut stream: &TcpStream, patience: Option<Duration>) -> io::Result<Vec<u8>> {
        let mut buffer = [0; 16];
        stream.set_read_timeout(patience)?;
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
