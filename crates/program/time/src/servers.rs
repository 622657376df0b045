//! Which time servers a launch believes, and what a quorum of them says.

use crate::roughtime::{TimeBounds, TimeKey, fresh_request};
use roughenough_protocol::request::MAX_RESPONSE_SIZE;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};
use tallyguard_io::Endpoint;
use tallyguard_sdk::enclave::Enclave;
use tallyguard_sdk::{Error, with_signals_blocked};

pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a quorum that agrees waits for the other servers, whose answers can outvote a liar's.
const GRACE: Duration = Duration::from_millis(200);
/// How often a query looks for the end of a lookup.
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// Keys, which the manifest names, and addresses, which the host may choose.
#[derive(Debug, Clone)]
pub struct TimeServers {
    keys: BTreeSet<TimeKey>,
    quorum: usize,
    addresses: Vec<Endpoint>,
}

impl TimeServers {
    /// Reads each `--time-key KEY`, and `--time-quorum K`, from the manifest's signed arguments.
    /// The host's setting `time` has the addresses, as `HOST:PORT,HOST:PORT`.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if any of those is missing or malformed.
    pub fn of(enclave: &Enclave) -> Result<Self, Error> {
        let args = &enclave.credentials.identity().manifest.args;
        let keys: Result<Vec<_>, _> = values(args, "--time-key").map(str::parse).collect();
        let quorum = values(args, "--time-quorum").last().map(str::parse).transpose();
        let quorum = quorum.map_err(|_| bad_launch("--time-quorum takes a number"))?;
        let addresses: String = tallyguard_sdk::setting(enclave, "time")?.unwrap_or_default();
        Self::new(&keys.map_err(bad_launch)?, quorum, &addresses)
    }

    /// For tests, and for keys that are part of the image. Never take a key from the host.
    ///
    /// Fewer than `quorum` lying servers can shorten no wait. The default is a majority.
    ///
    /// # Errors
    /// Those of [`Self::of`].
    pub fn new(keys: &[TimeKey], quorum: Option<usize>, addresses: &str) -> Result<Self, Error> {
        let keys = BTreeSet::from_iter(keys.iter().copied());
        let quorum = quorum.unwrap_or(keys.len() / 2 + 1);
        // A name starts a thread.
        let addresses: io::Result<_> = with_signals_blocked(|| {
            addresses.split(',').map(|it| Endpoint::new(it.trim())).collect()
        });
        if keys.is_empty() {
            Err(bad_launch("the manifest names no time server; sign it with --time-key KEY"))
        } else if !(1..=keys.len()).contains(&quorum) {
            Err(bad_launch("--time-quorum must be from 1 to the number of distinct time keys"))
        } else if let Ok(addresses) = addresses {
            Ok(Self { keys, quorum, addresses })
        } else {
            Err(bad_launch("say where the time servers are, with --set time=HOST:PORT,HOST:PORT"))
        }
    }

    /// Asks every server now, and blocks for up to a second after any first lookup that it needs.
    ///
    /// # Errors
    /// Fails if no quorum answers.
    pub fn query(&self) -> io::Result<TimeBounds> {
        with_signals_blocked(|| {
            self.addresses.iter().for_each(|it| _ = it.refresh());
            Ok(())
        })?;
        let request = fresh_request();
        let (socket, mut asked) = (self.bind()?, BTreeSet::new());
        let (mut said, mut answer) = (BTreeMap::new(), [0; MAX_RESPONSE_SIZE]);
        let began = Instant::now();
        let mut deadline = began + QUERY_TIMEOUT;
        while said.len() < self.keys.len()
            && let left = deadline.saturating_duration_since(Instant::now())
            && !left.is_zero()
        {
            if said.len() < self.quorum && self.addresses.iter().any(Endpoint::is_new) {
                deadline = Instant::now() + QUERY_TIMEOUT;
            }
            // A server that cannot be found or reached is one that does not answer.
            // While a lookup keeps the query open, each is asked again every second.
            let second = began.elapsed().as_secs();
            for server in self.known().filter(|&server| asked.insert((server, second))) {
                socket.send_to(&request, server).ok();
            }
            socket.set_read_timeout(Some(left.min(BETWEEN_LOOKS)))?;
            let Ok(length) = socket.recv(&mut answer) else { continue };
            let verify = |key: &TimeKey| Some((*key, key.verify(&request, &answer[..length])?));
            said.extend(self.keys.iter().find_map(verify));
            if most_that_agree(&said) >= self.quorum {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        let (found, needed) = (said.len(), self.quorum);
        agreed(said.into_values().collect(), needed).ok_or_else(|| {
            let why = format!("{found} of the {needed} time servers that are needed answered");
            io::Error::new(io::ErrorKind::TimedOut, why)
        })
    }

    fn known(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses.iter().flat_map(Endpoint::known)
    }

    fn bind(&self) -> io::Result<UdpSocket> {
        let is_ipv4 =
            !self.addresses.iter().any(Endpoint::is_awaited) && self.known().all(|it| it.is_ipv4());
        let only_ipv4 = || UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0));
        if is_ipv4 { only_ipv4() } else { bind_both_families().or_else(|_| only_ipv4()) }
    }
}

/// It fails on a machine with no IPv6.
fn bind_both_families() -> io::Result<UdpSocket> {
    let socket = socket_with(AddressFamily::INET6, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    // The host chooses the default, with `net.ipv6.bindv6only`.
    sockopt::set_ipv6_v6only(&socket, false)?;
    bind(&socket, &SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)))?;
    Ok(socket.into())
}

fn most_that_agree(said: &BTreeMap<TimeKey, TimeBounds>) -> usize {
    let allow = |time| said.values().filter(|it| (it.lower..=it.upper).contains(&time)).count();
    said.values().map(|it| allow(it.lower)).max().unwrap_or(0)
}

/// The tightest bounds that `quorum` servers each vouch for.
fn agreed(mut said: Vec<TimeBounds>, quorum: usize) -> Option<TimeBounds> {
    said.sort_by_key(|it| it.upper);
    let upper = said.get(quorum - 1)?.upper;
    said.sort_by_key(|it| std::cmp::Reverse(it.lower));
    Some(TimeBounds { lower: said[quorum - 1].lower, upper })
}

/// Of `FLAG VALUE` and `FLAG=VALUE`.
fn values<'a>(args: &'a [String], flag: &'a str) -> impl Iterator<Item = &'a str> {
    args.iter().enumerate().filter_map(move |(at, arg)| match arg.strip_prefix(flag)? {
        "" => Some(args.get(at + 1).map_or("", String::as_str)),
        rest => rest.strip_prefix('='),
    })
}

fn bad_launch(why: &str) -> Error {
    Error::BadLaunch(why.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn fewer_liars_than_a_quorum_move_neither_bound_past_the_truth(
            lies in prop::collection::vec((0..200u64, 0..200u64), 0..3),
            honest in 0..4usize,
        ) {
            let truth = TimeBounds { lower: 99, upper: 101 };
            let mut said = vec![truth; honest];
            said.extend(lies.iter().map(|&(lower, upper)| TimeBounds { lower, upper }));
            let found = agreed(said, 3);
            prop_assert_eq!(found.is_some(), honest + lies.len() >= 3);
            prop_assert!(found.is_none_or(|it| it.lower <= 99 && it.upper >= 101));
            prop_assert!(honest < 3 || found == Some(truth));
        }
    }

    #[test]
    fn a_key_that_is_named_twice_counts_once() {
        let key: TimeKey = "11".repeat(32).parse().unwrap();
        let keys = [key, key.to_string().parse().unwrap()];
        assert!(TimeServers::new(&keys, Some(1), "127.0.0.1:1").is_ok());
        for quorum in [0, 2] {
            assert!(TimeServers::new(&keys, Some(quorum), "127.0.0.1:1").is_err());
        }
    }
}
