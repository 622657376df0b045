//! The node as a process: its restarts, its peers, its limits and its monitoring.

mod caches;
mod disks;
mod image;
mod impostors;
mod limits;
mod logging;
mod monitoring;
mod restarts;
mod slow_disks;

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use tallyguard_dev::LocalNode;

/// The status code and the body.
pub fn http_get(address: SocketAddr, path: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
    let response = io::read_to_string(stream).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
}

/// The value of one series, named with its labels and without the prefix.
#[track_caller]
pub fn metric(address: SocketAddr, series: &str) -> u64 {
    let (_, text) = http_get(address, "/metrics");
    let prefix = format!("tallyguard_{series} ");
    let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
    value.unwrap_or_else(|| panic!("no {series} in {text}")).parse().unwrap()
}

#[track_caller]
fn total(nodes: &[LocalNode], series: &str) -> u64 {
    nodes.iter().map(|node| metric(node.addresses.metrics, series)).sum()
}
