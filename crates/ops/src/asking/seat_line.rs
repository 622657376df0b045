//! The addresses of a cell's seats. A name can take seconds to look up, so a command that asks many
//! times looks them all up at once, and once.

use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::JoinHandle;
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;

/// The way to one seat's node.
pub(crate) struct SeatLine {
    name: String,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    addresses: Vec<SocketAddr>,
}

impl SeatLine {
    pub fn open(seat: &SeatConfig) -> Self {
        let mut line = Self { name: seat.client.to_string(), lookup: None, addresses: Vec::new() };
        line.look_up();
        line
    }

    fn look_up(&mut self) {
        let name = self.name.clone();
        let lookup = move || Ok(name.to_socket_addrs()?.collect());
        self.lookup.get_or_insert_with(|| std::thread::spawn(lookup));
    }

    /// Waits for the first lookup, and then at most `timeout` for the reply.
    pub fn ask(&mut self, request: &AdminRequest, timeout: Duration) -> Hearsay {
        let reply = match self.take_lookup() {
            Ok(()) => Hearsay::ask_at(&self.addresses, request, timeout),
            Err(why) => Hearsay::unreachable(why),
        };
        if reply.is_missing() {
            // The name may have moved to another machine.
            self.look_up();
        }
        reply
    }

    fn take_lookup(&mut self) -> io::Result<()> {
        let is_needed = self.addresses.is_empty();
        if let Some(lookup) = self.lookup.take_if(|lookup| is_needed || lookup.is_finished()) {
            let found = lookup.join().expect("a lookup does not panic");
            self.addresses = found?;
        }
        Ok(())
    }
}
