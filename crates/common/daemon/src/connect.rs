//! Dialling a node.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;
use tallyguard_io::refuse_self_connection;

/// Connects to the first of a name's addresses that answers. They share `timeout`.
pub fn connect(candidates: &[SocketAddr], timeout: Duration) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for candidate in candidates {
        outcome = outcome.or_else(|_| {
            let stream = TcpStream::connect_timeout(candidate, timeout / candidates.len() as u32)?;
            refuse_self_connection(stream, *candidate)
        });
    }
    let stream = outcome?;
    crate::send_at_once(&stream)?;
    Ok(stream)
}
