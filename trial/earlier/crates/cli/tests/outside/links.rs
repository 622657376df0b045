//! The network between a fleet's services. Each dials the others through a forwarder of its own,
//! so that any one direction between any two can be cut.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};
use std::thread;
use std::time::Duration;

/// The names of a sender and a receiver.
pub type Direction = (String, String);

#[derive(Default)]
struct Cuts {
    directions: RwLock<BTreeSet<Direction>>,
    /// How many reads the present cuts have held up.
    held: AtomicUsize,
}

#[derive(Default)]
pub struct Links {
    /// Each forwarder's address, by its one dialler and the address that it stands for.
    forwarders: BTreeMap<(String, String), String>,
    cuts: Arc<Cuts>,
}

impl Links {
    /// The address at which `dialler` reaches the service `target`, which listens at `host:port`.
    pub fn address(&mut self, dialler: &str, target: &str, host: &str, port: usize) -> String {
        let real = format!("{host}:{port}");
        let forwarder =
            self.forwarders.entry((dialler.into(), real.clone())).or_insert_with(|| {
                let listener = TcpListener::bind((host, 0)).unwrap();
                let address = listener.local_addr().unwrap().to_string();
                let (direction, cuts) = ((dialler.into(), target.into()), self.cuts.clone());
                thread::spawn(move || accept(&listener, &real, &direction, &cuts));
                address
            });
        forwarder.clone()
    }

    /// As on a real network, nobody is told of the cut, and what was held up arrives afterwards.
    pub fn while_cut(&self, directions: BTreeSet<Direction>, meanwhile: impl FnOnce()) {
        self.cuts.held.store(0, Ordering::SeqCst);
        *self.cuts.directions.write().unwrap() = directions;
        meanwhile();
        crate::process::until("the cut holds up some traffic", || {
            (self.cuts.held.load(Ordering::SeqCst) > 0).then_some(())
        });
        self.cuts.directions.write().unwrap().clear();
    }
}

/// From each of `senders` to each of `receivers`.
pub fn one_way(senders: &[String], receivers: &[String]) -> BTreeSet<Direction> {
    let from =
        |sender: &String| Vec::from_iter(receivers.iter().map(|it| (sender.clone(), it.clone())));
    senders.iter().flat_map(from).collect()
}

pub fn both_ways(some: &[String], others: &[String]) -> BTreeSet<Direction> {
    &one_way(some, others) | &one_way(others, some)
}

fn accept(listener: &TcpListener, real: &str, (dialler, target): &Direction, cuts: &Arc<Cuts>) {
    for near in listener.incoming().flatten() {
        let Ok(far) = TcpStream::connect(real) else { continue };
        let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
        for ((from, to), sender, receiver) in
            [((near, far), dialler, target), (back, target, dialler)]
        {
            let (direction, cuts) = ((sender.clone(), receiver.clone()), cuts.clone());
            thread::spawn(move || forward(from, to, &direction, &cuts));
        }
    }
}

/// It looks for a cut after each read, so nothing that is sent during one gets through it.
fn forward(mut from: TcpStream, mut to: TcpStream, direction: &Direction, cuts: &Cuts) {
    let is_cut = || cuts.directions.read().unwrap().contains(direction);
    let mut bytes = vec![0; 1 << 16];
    let _ = to.set_nodelay(true);
    loop {
        let length = from.read(&mut bytes).unwrap_or(0);
        cuts.held.fetch_add(is_cut().into(), Ordering::SeqCst);
        while is_cut() {
            thread::sleep(Duration::from_millis(5));
        }
        if length == 0 || to.write_all(&bytes[..length]).is_err() {
            let _ = to.shutdown(Shutdown::Write);
            return;
        }
    }
}
