//! Ports that stay ours while their servers start and restart.

use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;

pub struct Reserved {
    sockets: Vec<OwnedFd>,
    pub agent: SocketAddr,
    pub gateways: Vec<SocketAddr>,
}

impl Reserved {
    pub fn new(gateways: usize) -> io::Result<Self> {
        let (socket, agent) = hold(Ipv4Addr::LOCALHOST.into())?;
        let mut reserved = Self { sockets: vec![socket], agent, gateways: Vec::new() };
        reserved.gateways = (0..gateways).map(|_| reserved.another()).collect::<Result<_, _>>()?;
        Ok(reserved)
    }

    pub fn another(&mut self) -> io::Result<SocketAddr> {
        self.another_on(Ipv4Addr::LOCALHOST.into())
    }

    pub fn another_on(&mut self, ip: IpAddr) -> io::Result<SocketAddr> {
        let (socket, address) = hold(ip)?;
        self.sockets.push(socket);
        Ok(address)
    }
}

/// Linux gives the port of a bound socket to nobody who asks for a free one. But a server that
/// names it may listen there, if both set `SO_REUSEADDR` and this one does not listen.
fn hold(ip: IpAddr) -> io::Result<(OwnedFd, SocketAddr)> {
    let family = if ip.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::bind(&socket, &SocketAddr::new(ip, 0))?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    let address = net::getsockname(&socket)?.try_into()?;
    Ok((socket, address))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn a_server_can_restart_on_its_port_and_nobody_else_is_given_it() {
        let reserved = Reserved::new(200).unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(reserved.agent).is_err());
            let _server = TcpListener::bind(reserved.agent).unwrap();
            TcpStream::connect(reserved.agent).unwrap();
        }
        for _ in 0..2000 {
            let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
            assert!(!reserved.gateways.contains(&free));
        }
    }
}
