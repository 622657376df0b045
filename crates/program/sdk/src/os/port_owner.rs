//! Keeps two volumes from sharing a port by accident. The kernel lets any program of the same user in.
//!
//! The network namespace is the one file that all who can clash have in common, even if they are confined.
//! Each address has a *slot* of bytes in it, and a launch holds a shared lock on its volume's byte there.
//! So a lock on any other byte of the slot is another volume's.

use super::notice::byte_lock;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use tallyguard_protocol::ids::VolumeId;

const NAMESPACE: &str = "/proc/thread-self/ns/net";
const SLOT_BYTES: i64 = 1 << 30;

/// Lasts until the file is closed. If the kernel has just chosen the port, no other has it.
pub(super) fn reserve(address: SocketAddr, volume: VolumeId, is_fresh: bool) -> io::Result<File> {
    let namespace = File::open(NAMESPACE)?;
    let (slot, byte) = (|name: &String| slot_start(address, name), byte_of(volume));
    let (own, overlapping) = slots(address);
    for start in own.iter().chain([&exact_slot(address)]).map(slot) {
        let shared = byte_lock(libc::F_RDLCK, start + byte..start + byte + 1);
        fcntl(&namespace, FcntlArg::F_OFD_SETLK(&shared))?;
    }
    for start in overlapping.iter().map(slot).filter(|_| !is_fresh) {
        for others in [start..start + byte, start + byte + 1..start + SLOT_BYTES] {
            let mut found = byte_lock(libc::F_WRLCK, others);
            fcntl(&namespace, FcntlArg::F_OFD_GETLK(&mut found))?;
            if i32::from(found.l_type) != libc::F_UNLCK {
                let why = "the port is in use by another volume; give each volume its own";
                return Err(io::Error::new(ErrorKind::AddrInUse, why));
            }
        }
    }
    Ok(namespace)
}

/// Whether a launch on `volume` has reserved just this address.
pub(super) fn is_bound_by(address: SocketAddr, volume: VolumeId) -> io::Result<bool> {
    let byte = slot_start(address, &exact_slot(address)) + byte_of(volume);
    let mut found = byte_lock(libc::F_WRLCK, byte..byte + 1);
    fcntl(File::open(NAMESPACE)?, FcntlArg::F_OFD_GETLK(&mut found))?;
    Ok(i32::from(found.l_type) != libc::F_UNLCK)
}

fn slot_start(address: SocketAddr, name: &str) -> i64 {
    let (user, port) = (rustix::process::geteuid().as_raw(), address.port());
    number(&format!("{user} {port} {name}")) * SLOT_BYTES
}

/// It is at neither end of a slot, since an empty range would mean all the rest of the file.
fn byte_of(volume: VolumeId) -> i64 {
    1 + number(&volume.to_string()) % (SLOT_BYTES - 2)
}

fn exact_slot(address: SocketAddr) -> String {
    format!("just {}", address.ip())
}

/// The slots that `address` takes, and those that an address which overlaps it would.
fn slots(address: SocketAddr) -> (Vec<String>, Vec<String>) {
    let ip = address.ip().to_canonical();
    let families: &[u8] = match (ip.is_ipv4(), ip.is_unspecified()) {
        (true, _) => &[4],
        (false, false) => &[6],
        (false, true) => &[4, 6],
    };
    let [every, some] =
        ["every", "some"].map(|it| Vec::from_iter(families.iter().map(|v| format!("{it} {v}"))));
    let only = vec![ip.to_string()];
    match ip.is_unspecified() {
        true => (every.clone(), [every, some].concat()),
        false => ([only.clone(), some].concat(), [only, every].concat()),
    }
}

fn number(text: &str) -> i64 {
    let hash = blake3::hash(text.as_bytes());
    u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_volume_on_an_address_that_overlaps_is_refused() {
        let unused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = unused.local_addr().unwrap().port();
        let take = |ip: &str, volume: &str| {
            let address = SocketAddr::new(ip.parse().unwrap(), port);
            reserve(address, volume.repeat(2 * size_of::<VolumeId>()).parse().unwrap(), false)
        };
        for (one, other, overlaps) in [
            ("127.0.0.1", "127.0.0.1", true),
            ("127.0.0.1", "::ffff:127.0.0.1", true),
            ("127.0.0.1", "0.0.0.0", true),
            ("127.0.0.1", "::", true),
            ("0.0.0.0", "::", true),
            ("::1", "::", true),
            ("127.0.0.1", "127.0.0.2", false),
            ("0.0.0.0", "::1", false),
        ] {
            for (first, second) in [(one, other), (other, one)] {
                let _held = take(first, "a").unwrap();
                take(second, "a").unwrap();
                assert_eq!(take(second, "b").is_err(), overlaps, "{first} and {second}");
            }
        }
    }
}
