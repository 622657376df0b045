//! The one spelling of `host:port`, so that a config and a relay accept the same addresses.

use std::net::SocketAddr;

/// The port, if `text` is `ip:port` or `name:port`. No name is looked up.
pub fn port_of(text: &str) -> Option<u16> {
    if let Ok(numeric) = text.parse::<SocketAddr>() {
        return Some(numeric.port());
    }
    let in_name = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    let (host, port) = text.rsplit_once(':')?;
    port.parse().ok().filter(|_| !host.is_empty() && host.chars().all(in_name))
}
