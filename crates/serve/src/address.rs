//! The one spelling of `host:port`, so that a config and a relay accept the same addresses.

use crate::Endpoint;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

/// A sound name server answers within this, and a node's restart is not delayed by much.
const FRESH_WITHIN: Duration = Duration::from_millis(50);

/// The port, if `text` is `ip:port` or `name:port`. No name is looked up.
pub fn port_of(text: &str) -> Option<u16> {
    if let Ok(numeric) = text.parse::<SocketAddr>() {
        return Some(numeric.port());
    }
    let in_name = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    let (host, port) = text.rsplit_once(':')?;
    port.parse().ok().filter(|_| !host.is_empty() && host.chars().all(in_name))
}

/// The first address of `host:port`, for a caller that will keep it.
///
/// It waits for a name's first lookup. Later, the last address stands in for one that fails or is slow.
pub fn resolve(text: &str) -> io::Result<SocketAddr> {
    let addresses = Endpoint::new(text)?.refresh_within(FRESH_WITHIN).addresses()?;
    let none = || io::Error::new(ErrorKind::NotFound, format!("{text} has no address"));
    addresses.first().copied().ok_or_else(none)
}
