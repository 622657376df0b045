//! The least that a sealed write can take here: two syncs and two round trips.

use crate::waits::Waits;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, HEADER_LEN, Kind};
use tallyguard_protocol::ids::Route;

const LENGTH: Duration = Duration::from_secs(1);
const LEAST_SAMPLES: usize = 20;
const RECORD: [u8; 256] = [0xA5; 256];
const RECORDS_IN_FILE: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Baseline {
    pub waits: Waits,
    /// Each sync alone. Modelled disks draw from these.
    pub syncs: Vec<Duration>,
}

/// What answers the round trips.
#[derive(Clone, Copy)]
pub enum Far {
    /// A thread on loopback, which adds this to every second trip: only one must leave the zone.
    Echo(Duration),
    /// A node of a running mesh, which answers a probe without touching its log.
    Node(SocketAddr, Route),
}

/// Measures with `files` files in `folder` syncing at once.
pub fn measure(folder: &Path, files: usize, far: Far) -> io::Result<Baseline> {
    thread::scope(|scope| {
        let lanes: Vec<_> = (0..files).map(|_| scope.spawn(|| lane(folder, far))).collect();
        lanes.into_iter().try_fold(Baseline::default(), |mut all, lane| {
            let lane = lane.join().expect("a lane does not panic")?;
            all.waits.merge(&lane.waits);
            all.syncs.extend(lane.syncs);
            Ok(all)
        })
    })
}

fn lane(folder: &Path, far: Far) -> io::Result<Baseline> {
    // Space that was written before is the cheapest to sync, which makes this a true lower bound.
    let file = tempfile::tempfile_in(folder)?;
    (0..RECORDS_IN_FILE).try_for_each(|_| (&file).write_all(&RECORD))?;
    file.sync_all()?;
    let mut link = Link::open(far)?;
    let (mut baseline, began) = (Baseline::default(), Instant::now());
    while began.elapsed() < LENGTH || baseline.syncs.len() < 2 * LEAST_SAMPLES {
        let write_began = Instant::now();
        for _ in 0..2 {
            let sync_began = Instant::now();
            file.write_all_at(
                &RECORD,
                (baseline.syncs.len() % RECORDS_IN_FILE * RECORD.len()) as u64,
            )?;
            file.sync_data()?;
            baseline.syncs.push(sync_began.elapsed());
            link.round_trip()?;
        }
        baseline.waits.record(write_began.elapsed());
    }
    Ok(baseline)
}

struct Link {
    stream: TcpStream,
    probe: Vec<u8>,
}

impl Link {
    fn open(far: Far) -> io::Result<Self> {
        let (address, route) = match far {
            Far::Echo(delay) => (start_echo(delay)?, Route([0; 8])),
            Far::Node(address, route) => (address, route),
        };
        let stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let mut link = Self { stream, probe: Vec::new() };
        Envelope { kind: Kind::Probe, route, tag: 1, body: &[] }.write(&mut link.probe);
        if let Far::Node(..) = far {
            // A node speaks first, and that hint answers no probe.
            link.receive()?;
        }
        Ok(link)
    }

    fn round_trip(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.probe)?;
        self.receive()
    }

    fn receive(&mut self) -> io::Result<()> {
        let (mut bytes, mut filled) = ([0; 1024], 0);
        while Envelope::read(&mut &bytes[..filled]).map_err(io::Error::other)?.is_none() {
            match self.stream.read(&mut bytes[filled..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => filled += read,
            }
        }
        Ok(())
    }
}

/// Echoes probes on one link, until it closes.
fn start_echo(delay: Duration) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    thread::spawn(move || -> io::Result<()> {
        let (mut stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        let mut probe = [0; HEADER_LEN];
        loop {
            for wait in [Duration::ZERO, delay] {
                stream.read_exact(&mut probe)?;
                thread::sleep(wait);
                stream.write_all(&probe)?;
            }
        }
    });
    Ok(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_baseline_includes_one_round_trip_between_zones() {
        let baseline =
            measure(&std::env::temp_dir(), 2, Far::Echo(Duration::from_millis(10))).unwrap();
        assert!(baseline.waits.quantile_ms(0.0) >= 10.0);
        assert_eq!(baseline.syncs.len() as u64, 2 * baseline.waits.count());
    }
}
