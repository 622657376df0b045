//! Steers a shared port's connections to its newest listener, away from older ones that may hang.
//!
//! The kernel numbers the listeners of an address as they come, and a filter may choose one by its number.
//! When a listener closes, the last takes that number. A number that is out of range chooses at random.

use nix::libc;
use nix::sys::socket::{setsockopt, sockopt::AttachReusePortCbpf};
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener};

/// Call it before `socket` listens. If one then closes, the count is out of range, and names no older listener.
pub(super) fn count_older(socket: &TcpListener) -> io::Result<u32> {
    let own = socket.local_addr()?;
    Ok(listeners_on(own.port())?.iter().filter(|it| it.ip() == own.ip()).count() as u32)
}

pub(super) fn take_every_connection(newest: &TcpListener, older: u32) -> io::Result<()> {
    if older == 0 {
        return Ok(());
    }
    let code = (libc::BPF_RET | libc::BPF_K) as u16;
    let mut choice = libc::sock_filter { code, jt: 0, jf: 0, k: older };
    Ok(setsockopt(newest, AttachReusePortCbpf, &libc::sock_fprog { len: 1, filter: &mut choice })?)
}

/// The addresses within that of `socket` on which others listen. The kernel prefers those.
pub(super) fn narrower_addresses(socket: &TcpListener) -> io::Result<Vec<SocketAddr>> {
    let own = socket.local_addr()?;
    let has_both_families = own.is_ipv6() && !rustix::net::sockopt::ipv6_v6only(socket)?;
    let covers = |ip: IpAddr| match own.ip().is_unspecified() {
        true => has_both_families || ip.is_ipv4() == own.is_ipv4(),
        false => ip == own.ip().to_canonical(),
    };
    let mut found = listeners_on(own.port())?;
    found.retain(|it| it.ip() != own.ip() && covers(it.ip().to_canonical()));
    found.sort_unstable();
    found.dedup();
    Ok(found)
}

fn listeners_on(port: u16) -> io::Result<Vec<SocketAddr>> {
    let mut found = Vec::new();
    for table in ["tcp", "tcp6"] {
        let rows = match File::open(format!("/proc/thread-self/net/{table}")) {
            Err(error) if table == "tcp6" && error.kind() == ErrorKind::NotFound => continue,
            opened => BufReader::new(opened?).lines().skip(1),
        };
        // A table has all of its listeners before any connection.
        for row in rows {
            let Some(listener) = parse_listener(&row?) else { break };
            found.extend(Some(listener).filter(|it| it.port() == port));
        }
    }
    Ok(found)
}

fn parse_listener(row: &str) -> Option<SocketAddr> {
    const LISTENING: &str = "0A";
    let [_, address, _, LISTENING, ..] = Vec::from_iter(row.split_whitespace())[..] else {
        return None;
    };
    let (ip, port) = address.split_once(':')?;
    let word =
        |at: usize| Some(u32::from_str_radix(ip.get(8 * at..8 * at + 8)?, 16).ok()?.to_ne_bytes());
    let ip = match ip.len() {
        8 => IpAddr::from(word(0)?),
        _ => <[u8; 16]>::try_from([word(0)?, word(1)?, word(2)?, word(3)?].concat()).ok()?.into(),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}
