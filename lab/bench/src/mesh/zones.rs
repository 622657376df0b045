//! The distance between zones, on the links that agents and gateways open.
//!
//! Each node and gateway gets a proxy that callers from other zones go through. The proxies are
//! processes, since together they hold more open files than one process may.

use crate::machine::Cores;
use crate::workload::Workload;
use anyhow::Result;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::Duration;
use tallyguard_adversary::net::Proxy;
use tallyguard_dev::{Daemons, Reserved};
use tallyguard_platform::tied_command;

/// A node's client port, or a gateway's.
pub struct Destination {
    zone: usize,
    address: SocketAddr,
    proxy: Option<(SocketAddr, Daemons)>,
}

/// Starts the proxies, if the workload has a delay between zones.
pub struct Zones<'a> {
    pub workload: &'a Workload,
    pub image: &'a Path,
    pub dir: &'a Path,
    pub cores: &'a Cores,
}

impl Zones<'_> {
    /// Puts the node or gateway with this `number` in its zone.
    pub fn place(
        &self,
        number: usize,
        address: SocketAddr,
        ports: &mut Reserved,
    ) -> Result<Destination> {
        let (zone, round_trip) = (self.workload.zone_of(number), self.workload.zone_rtt());
        if round_trip.is_zero() {
            return Ok(Destination { zone, address, proxy: None });
        }
        let listen = ports.another()?;
        let mut command = tied_command(self.image);
        command.args(["bench", "proxy", &listen.to_string(), &address.to_string()]);
        command.arg(round_trip.as_micros().to_string()).process_group(0);
        let log = self.dir.join("proxies.log");
        let process = self.cores.run(|| Daemons::start(vec![command], log))??;
        Ok(Destination { zone, address, proxy: Some((listen, process)) })
    }
}

impl Destination {
    pub fn seen_from(&self, zone: usize) -> String {
        let proxy = self.proxy.as_ref().filter(|_| zone != self.zone);
        proxy.map_or(self.address, |(address, _)| *address).to_string()
    }
}

/// What a proxy's process does. It carries links for as long as the result is kept.
pub fn start_proxy(listen: SocketAddr, to: SocketAddr, round_trip: Duration) -> Result<Proxy> {
    tallyguard_daemon::raise_file_limit()?;
    Ok(Proxy::start(tallyguard_daemon::bind(listen)?, to, [round_trip / 2; 2], || {})?)
}
