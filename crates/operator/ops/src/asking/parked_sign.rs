//! Asking a seat with no node whether its keeper holds a parked member.
//!
//! While it does, the keeper's host answers on the seat's client address, over UDP, so that the next node
//! can still bind it. The answer is that host's word, and silence shows nothing.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

pub const QUESTION: &[u8] = b"tallyguard parked?";
/// No longer than the question, so that nobody can use it to multiply traffic.
pub const ANSWER: &[u8] = b"tallyguard parked!";
/// A datagram may be lost.
const ATTEMPTS: u32 = 3;

pub(super) fn is_shown_at(address: SocketAddr, timeout: Duration) -> io::Result<bool> {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.connect(address)?;
    socket.set_read_timeout(Some(timeout / ATTEMPTS))?;
    let mut reply = [0; 2 * ANSWER.len()];
    for _ in 0..ATTEMPTS {
        socket.send(QUESTION)?;
        match socket.recv(&mut reply) {
            Err(why) if why.kind() == io::ErrorKind::WouldBlock => {}
            length => return Ok(reply[..length?] == *ANSWER),
        }
    }
    Ok(false)
}
