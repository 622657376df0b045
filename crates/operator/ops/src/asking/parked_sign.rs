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
    let bind = || match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    };
    // Only a connected socket hears of a refusal. Only the other hears a keeper that listens on all
    // its machine's addresses, and answers from another one.
    let (connected, open) = (bind()?, bind()?);
    connected.connect(address)?;
    connected.set_read_timeout(Some(timeout / ATTEMPTS))?;
    open.set_nonblocking(true)?;
    let mut reply = [0; 2 * ANSWER.len()];
    for _ in 0..ATTEMPTS {
        connected.send(QUESTION)?;
        open.send_to(QUESTION, address)?;
        for socket in [&connected, &open] {
            match socket.recv(&mut reply) {
                Err(why) if why.kind() == io::ErrorKind::WouldBlock => {}
                length => return Ok(reply[..length?] == *ANSWER),
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_may_answer_from_another_of_its_addresses() {
        let asked = UdpSocket::bind("127.0.0.2:0").unwrap();
        let (address, other) =
            (asked.local_addr().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        std::thread::spawn(move || {
            while let Ok((_, asker)) = asked.recv_from(&mut [0; QUESTION.len()]) {
                other.send_to(ANSWER, asker).unwrap();
            }
        });
        assert!(is_shown_at(address, Duration::from_secs(9)).unwrap());
    }
}
