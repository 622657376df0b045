//! Where a launch's stores listen, by its host's latest word.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::sync::Mutex;
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::store_settings::StoreAddresses;

/// Six stores take a tenth of this.
const MAX_FILE: u64 = 8 << 10;

pub(super) struct LatestAddresses {
    known: Mutex<StoreAddresses>,
    /// Where the host puts later ones.
    pub dir: Option<Dir>,
}

impl LatestAddresses {
    pub fn new(first: StoreAddresses) -> Self {
        Self { known: Mutex::new(first), dir: None }
    }

    /// A file that is missing or cannot be read leaves the last addresses in place.
    pub fn of(&self, machine: PublicKey) -> io::Result<SocketAddr> {
        let read = |dir: &Dir| {
            let text = io::read_to_string(dir.open(StoreAddresses::FILE).ok()?.take(MAX_FILE));
            text.ok()?.parse::<StoreAddresses>().ok()?.0.remove(&machine)
        };
        let mut known = self.known.lock().expect("nothing panics while it holds the addresses");
        known.0.extend(self.dir.as_ref().and_then(read).map(|address| (machine, address)));
        known.0.get(&machine).copied().ok_or(io::ErrorKind::NotFound.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_address_replaces_the_first_and_outlasts_its_file() {
        let (scratch, machine) = (tempfile::tempdir().unwrap(), PublicKey([7; 32]));
        let file = scratch.path().join(StoreAddresses::FILE);
        let at = |port| StoreAddresses([(machine, ([127, 0, 0, 1], port).into())].into());
        let mut addresses = LatestAddresses::new(at(1));
        addresses.dir = Some(Dir::at(scratch.path()).unwrap());
        let port = || addresses.of(machine).unwrap().port();
        assert_eq!(port(), 1);
        for text in [at(2).to_string(), "junk".into(), String::new()] {
            std::fs::write(&file, text).unwrap();
            assert_eq!(port(), 2);
        }
    }
}
