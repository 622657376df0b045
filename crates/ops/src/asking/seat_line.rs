//! The addresses of a cell's seats. A name can take seconds to look up, so a command that asks many
//! times looks them all up at once, and once.

use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;

type SharedLookup = Arc<OnceLock<io::Result<Vec<SocketAddr>>>>;

/// The way to one seat's node. Its clones share their lookups.
#[derive(Clone)]
pub(crate) struct SeatLine {
    name: String,
    lookups: Arc<Mutex<Lookups>>,
}

struct Lookups {
    /// The last that found the name, or else the latest.
    used: SharedLookup,
    latest: SharedLookup,
}

impl SeatLine {
    pub fn open(seat: &SeatConfig) -> Self {
        let name = seat.client.to_string();
        let first = look_up(&name);
        Self { name, lookups: Arc::new(Mutex::new(Lookups { used: first.clone(), latest: first })) }
    }

    /// Whether a request would leave at once.
    pub fn is_looked_up(&self) -> bool {
        self.lookup().get().is_some()
    }

    /// Waits for the first lookup, and then at most `timeout` for the reply.
    pub fn ask(&self, request: &AdminRequest, timeout: Duration) -> Hearsay {
        let reply = match self.lookup().wait() {
            Ok(addresses) => Hearsay::ask_at(addresses, request, timeout),
            Err(why) => Hearsay::unreachable(io::Error::new(why.kind(), why.to_string())),
        };
        let mut lookups = self.lookups.lock().unwrap();
        if reply.is_missing() && lookups.latest.get().is_some() {
            // The name may have moved to another machine.
            lookups.settle();
            lookups.latest = look_up(&self.name);
        }
        reply
    }

    fn lookup(&self) -> SharedLookup {
        let mut lookups = self.lookups.lock().unwrap();
        lookups.settle();
        lookups.used.clone()
    }
}

impl Lookups {
    fn settle(&mut self) {
        let has_found = |lookup: &SharedLookup| lookup.get().is_some_and(Result::is_ok);
        if has_found(&self.latest) || !has_found(&self.used) {
            self.used = self.latest.clone();
        }
    }
}

fn look_up(name: &str) -> SharedLookup {
    let (name, lookup) = (name.to_owned(), SharedLookup::default());
    let found = lookup.clone();
    std::thread::spawn(move || _ = found.set(name.to_socket_addrs().map(Vec::from_iter)));
    lookup
}
