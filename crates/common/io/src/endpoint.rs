//! `host:port`, with the addresses that the name last had.
//!
//! A name server may be down or slow for hours while no address changes. So each process keeps what
//! it has found, and looks names up again on other threads. Only a lookup that succeeds replaces it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use std::{fmt, thread};

const BETWEEN_LOOKUPS: Duration = Duration::from_secs(1);
/// A sound name server answers within this, and a node's restart is not delayed by much.
const FRESH_WITHIN: Duration = Duration::from_millis(50);
/// How long a first lookup has, before an earlier process's address is used. That may be out of date.
const RECALL_AFTER: Duration = Duration::from_secs(2);
/// Orders name the addresses of moves, so the names that a node meets have no bound of their own.
const MOST_NAMES: usize = 256;
const NO_PANIC: &str = "nothing panics with this lock";

static NAMES: Mutex<BTreeMap<String, Arc<NamedHost>>> = Mutex::new(BTreeMap::new());
static RECALLED: OnceLock<AddressesByName> = OnceLock::new();

type AddressesByName = BTreeMap<String, Vec<SocketAddr>>;

/// What this process has found, with ports of no meaning.
pub fn known_names() -> AddressesByName {
    let names = NAMES.lock().expect(NO_PANIC);
    let found = names.iter().map(|(name, host)| (name.clone(), host.lock().found.clone()));
    found.filter(|(_, found)| !found.is_empty()).collect()
}

/// Takes what an earlier process found, to stand in for first lookups that fail or hang. Call it once.
pub fn recall_names(known: AddressesByName) {
    RECALLED.get_or_init(|| known);
}

#[derive(Debug, Clone)]
pub struct Endpoint(Target);

#[derive(Debug, Clone)]
enum Target {
    Numeric(SocketAddr),
    Named(Arc<NamedHost>, u16),
}

#[derive(Debug, Default)]
struct NamedHost {
    name: String,
    record: Mutex<HostRecord>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct HostRecord {
    found: Vec<SocketAddr>,
    /// Only an earlier process has found them.
    is_recalled: bool,
    is_looking: bool,
    looked_at: Option<Instant>,
    /// Why the last lookup failed, if it did.
    failure: Option<io::Error>,
}

/// The first address of `host:port`, for a caller that will keep it.
///
/// It waits for a name's first lookup. Later, the last address stands in for one that fails or is slow.
pub fn resolve(text: &str) -> io::Result<SocketAddr> {
    let addresses = resolve_all(text)?;
    let none = || io::Error::new(ErrorKind::NotFound, format!("{text} has no address"));
    addresses.first().copied().ok_or_else(none)
}

/// All of its addresses, in the same way.
pub fn resolve_all(text: &str) -> io::Result<Vec<SocketAddr>> {
    Endpoint::new(text)?.refresh_within(FRESH_WITHIN).addresses()
}

impl Endpoint {
    /// Starts to look the name up, unless this process has met it before.
    pub fn new(text: &str) -> io::Result<Self> {
        if let Ok(numeric) = text.parse() {
            return Ok(Self(Target::Numeric(numeric)));
        }
        let (Some(port), Some((name, _))) = (crate::port_of(text), text.rsplit_once(':')) else {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                format!("{text:?} is not host:port"),
            ));
        };
        let host = NamedHost::called(name);
        host.look_up_if(|record| record.looked_at.is_none());
        Ok(Self(Target::Named(host, port)))
    }

    pub fn is_named(&self) -> bool {
        matches!(self.0, Target::Named(..))
    }

    /// The addresses that are known now, which may be none.
    pub fn known(&self) -> Vec<SocketAddr> {
        match &self.0 {
            Target::Numeric(address) => vec![*address],
            Target::Named(host, port) => {
                let mut found = host.lock().found.clone();
                found.iter_mut().for_each(|address| address.set_port(*port));
                found
            }
        }
    }

    /// The known addresses. It waits only while there are none and a lookup is under way.
    pub fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        if let Target::Named(host, _) = &self.0 {
            let record =
                host.changed.wait_while(host.lock(), |it| it.is_awaited()).expect(NO_PANIC);
            if let Some(why) = record.failure.as_ref().filter(|_| record.found.is_empty()) {
                return Err(io::Error::new(why.kind(), format!("cannot resolve {self}: {why}")));
            }
        }
        Ok(self.known())
    }

    /// Whether a lookup has just given an address. Any other may be of any age.
    pub fn is_resolved(&self) -> bool {
        let Target::Named(host, _) = &self.0 else { return true };
        let record = host.lock();
        !record.found.is_empty()
            && !record.is_recalled
            && record.failure.is_none()
            && record.looked_at.is_some_and(|at| at.elapsed() < 2 * BETWEEN_LOOKUPS)
    }

    /// Whether [`Self::addresses`] would wait.
    pub fn is_awaited(&self) -> bool {
        matches!(&self.0, Target::Named(host, _) if host.lock().is_awaited())
    }

    /// Whether the name's first lookup has yet to give an address or to fail.
    pub fn is_new(&self) -> bool {
        self.is_awaited()
            && matches!(&self.0, Target::Named(host, _) if host.lock().looked_at.is_none())
    }

    /// Starts another lookup, at most once a second, so that a name that has moved is followed.
    pub fn refresh(&self) -> &Self {
        if let Target::Named(host, _) = &self.0 {
            host.look_up_if(|it| it.looked_at.is_none_or(|at| at.elapsed() >= BETWEEN_LOOKUPS));
        }
        self
    }

    /// Starts another lookup now, and gives it `patience` to end.
    fn refresh_within(&self, patience: Duration) -> &Self {
        if let Target::Named(host, _) = &self.0 {
            host.look_up_if(|_| true);
        }
        self.await_lookup(patience)
    }

    /// Whether a lookup is under way, so that the known addresses may be about to change.
    pub fn is_looking(&self) -> bool {
        matches!(&self.0, Target::Named(host, _) if host.lock().is_looking)
    }

    /// Gives a lookup that is under way `patience` to end.
    pub fn await_lookup(&self, patience: Duration) -> &Self {
        if let Target::Named(host, _) = &self.0 {
            drop(host.changed.wait_timeout_while(host.lock(), patience, |it| it.is_looking));
        }
        self
    }

    /// Takes what another process has found for the name.
    pub fn learn(&self, found: Vec<SocketAddr>) {
        if let (Target::Named(host, _), false) = (&self.0, found.is_empty()) {
            host.lock().found = found;
            host.changed.notify_all();
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.0 {
            Target::Numeric(address) => address.fmt(f),
            Target::Named(host, port) => write!(f, "{}:{port}", host.name),
        }
    }
}

impl HostRecord {
    fn is_awaited(&self) -> bool {
        self.found.is_empty() && self.is_looking
    }
}

impl NamedHost {
    /// When too many are kept, one that nobody holds makes room. Failing that, this one is not kept.
    fn called(name: &str) -> Arc<Self> {
        let mut names = NAMES.lock().expect(NO_PANIC);
        if let Some(known) = names.get(name) {
            return known.clone();
        }
        if names.len() >= MOST_NAMES {
            let unheld = names.values().filter(|host| Arc::strong_count(host) == 1);
            let stalest = unheld.min_by_key(|host| host.lock().looked_at).cloned();
            stalest.and_then(|host| names.remove(&host.name));
        }
        let host = Arc::new(Self { name: name.into(), ..Self::default() });
        if names.len() < MOST_NAMES {
            names.insert(name.into(), host.clone());
        }
        host
    }

    fn lock(&self) -> MutexGuard<'_, HostRecord> {
        self.record.lock().expect(NO_PANIC)
    }

    fn look_up_if(self: &Arc<Self>, is_due: impl FnOnce(&HostRecord) -> bool) {
        let mut record = self.lock();
        if !record.is_looking && is_due(&record) {
            let host = self.clone();
            match thread::Builder::new().name("look-up".into()).spawn(move || host.look_up()) {
                Ok(_) => record.is_looking = true,
                Err(why) => record.failure = Some(why),
            }
        }
    }

    fn recalled(&self) -> Option<&'static Vec<SocketAddr>> {
        RECALLED.get()?.get(&self.name)
    }

    /// Unless the name gets an address within `patience`.
    fn fall_back(&self, patience: Duration) {
        let waited =
            self.changed.wait_timeout_while(self.lock(), patience, |it| it.found.is_empty());
        let mut record = waited.expect(NO_PANIC).0;
        if let Some(recalled) = self.recalled().filter(|_| record.found.is_empty()) {
            (record.found, record.is_recalled) = (recalled.clone(), true);
            self.changed.notify_all();
        }
    }

    fn look_up(self: Arc<Self>) {
        if self.recalled().is_some() && self.lock().found.is_empty() {
            let host = self.clone();
            thread::Builder::new()
                .name("look-up".into())
                .spawn(move || host.fall_back(RECALL_AFTER))
                .ok();
        }
        let found = (self.name.as_str(), 0).to_socket_addrs();
        if found.is_err() {
            self.fall_back(Duration::ZERO);
        }
        let mut record = self.lock();
        match found {
            Ok(found) => {
                (record.found, record.failure, record.is_recalled) = (found.collect(), None, false)
            }
            Err(why) => {
                if record.failure.is_none() && !record.found.is_empty() {
                    let name = &self.name;
                    tracing::warn!(name, %why, "cannot look up a name; its last address is kept");
                }
                record.failure = Some(why);
            }
        }
        (record.is_looking, record.looked_at) = (false, Some(Instant::now()));
        self.changed.notify_all();
    }
}
