//! `host:port`, looked up off the event loop, since a slow name server would stall every link.

use crate::RelayError;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub(crate) enum UpstreamAddress {
    Literal(SocketAddr),
    Named(Arc<HostName>),
}

#[derive(Debug)]
pub(crate) struct HostName {
    text: String,
    lookup: Mutex<Lookup>,
}

#[derive(Debug)]
struct Lookup {
    found: Vec<SocketAddr>,
    /// When the next look-up may start. None while one is running.
    next: Option<Instant>,
}

impl UpstreamAddress {
    pub fn parse(text: &str) -> Result<Self, RelayError> {
        let text = text.trim();
        if let Ok(address) = text.parse() {
            return Ok(Self::Literal(address));
        }
        tallyguard_serve::port_of(text).ok_or_else(|| RelayError::BadAddress(text.to_owned()))?;
        let lookup = Mutex::new(Lookup { found: Vec::new(), next: Some(Instant::now()) });
        Ok(Self::Named(Arc::new(HostName { text: text.to_owned(), lookup })))
    }

    /// Where to dial. Successive attempts try each of a name's addresses, as last looked up.
    pub fn resolve(&self, attempt: usize) -> io::Result<SocketAddr> {
        let name = match self {
            Self::Literal(address) => return Ok(*address),
            Self::Named(name) => name,
        };
        let mut lookup = name.lock();
        if lookup.next.is_some_and(|next| next <= Instant::now()) {
            let name = Arc::clone(name);
            thread::Builder::new().name("look-up".into()).spawn(move || name.look_up())?;
            lookup.next = None;
        }
        let at = attempt.checked_rem(lookup.found.len());
        at.map(|at| lookup.found[at]).ok_or_else(|| io::Error::other("the name has no address yet"))
    }
}

impl HostName {
    fn lock(&self) -> MutexGuard<'_, Lookup> {
        self.lookup.lock().expect("nothing panics with this lock")
    }

    fn look_up(&self) {
        let found = self.text.to_socket_addrs();
        let mut lookup = self.lock();
        match found {
            Ok(found) => lookup.found = found.collect(),
            Err(error) => tracing::warn!(address = self.text, %error, "cannot look up a name"),
        }
        lookup.next = Some(Instant::now() + LOOK_UP_EVERY);
    }
}

impl fmt::Display for UpstreamAddress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Literal(address) => address.fmt(f),
            Self::Named(name) => name.text.fmt(f),
        }
    }
}
