//! The keeper's process. It has no log and no port: its host hands it a socket for each node.

use crate::keeper_link::KeeperLink;
use crate::log::EndSealer;
use crate::threads::{lock, spawn};
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use tallyguard_control::keeper::{KeeperOrder, KeeperReport};
use tallyguard_enclave::channel;
use tallyguard_node_core::{Keeper, LinkMemory};
use tallyguard_protocol::ids::{CellId, MemberId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::parking::ToKeeper;
use tallyguard_protocol::token::Credentials;

struct KeeperProcess {
    credentials: Credentials,
    /// Whoever reports to the host holds this lock.
    keeper: Mutex<Keeper>,
}

/// Returns once it is told to stop.
pub fn run(credentials: Credentials) -> io::Result<()> {
    rustix::thread::set_name(c"tallyguard-keep").ok();
    let keeper = Mutex::new(Keeper::new(&credentials, Secret::random()));
    let process = Arc::new(KeeperProcess { credentials, keeper });
    let mut links: Vec<(UnixStream, JoinHandle<()>)> = Vec::new();
    report(&KeeperReport::Holds(Vec::new()))?;
    loop {
        match channel::receive(io::stdin())? {
            (KeeperOrder::Link, []) => {
                let ((), [socket]) = channel::receive(io::stdin())?;
                links.retain(|(_, thread)| !thread.is_finished());
                match process.clone().start_link(socket.into()) {
                    Ok(link) => links.push(link),
                    Err(why) => tracing::warn!(%why, "the keeper cannot take a node's link"),
                }
            }
            (KeeperOrder::End(cell), []) => process.end(Some(cell), &mut links)?,
            (KeeperOrder::Stop, []) => return process.end(None, &mut links),
        }
    }
}

impl KeeperProcess {
    fn start_link(self: Arc<Self>, socket: UnixStream) -> io::Result<(UnixStream, JoinHandle<()>)> {
        Ok((socket.try_clone()?, spawn("keeper link", move || self.serve(socket))?))
    }

    fn serve(&self, socket: UnixStream) {
        let mut memory = lock(&self.keeper).open_link();
        let link = match KeeperLink::respond(&self.credentials, socket) {
            Ok(link) => link,
            Err(why) => return tracing::warn!(%why, "a node did not link to the keeper"),
        };
        link.receive_all(|message| self.answer(&link, &mut memory, message));
        lock(&self.keeper).link_down(link.peer.member);
    }

    /// A node may have only just parked, so every link is first read to its end. A baton that has
    /// just been erased can still leave, and a node that runs on gets another link.
    fn end(
        &self,
        cell: Option<CellId>,
        links: &mut Vec<(UnixStream, JoinHandle<()>)>,
    ) -> io::Result<()> {
        for (socket, thread) in links.drain(..) {
            socket.shutdown(Shutdown::Read).ok();
            thread.join().expect("a panic ends the process");
        }
        let mut keeper = lock(&self.keeper);
        let files = keeper.end(cell);
        if cell.is_some() {
            report(&KeeperReport::Holds(held(&keeper)))?;
        }
        let files = files.iter().filter_map(|file| EndSealer::unpack(&file.sealed)).collect();
        report(&KeeperReport::Ended(files))
    }

    fn answer(&self, link: &KeeperLink, memory: &mut LinkMemory, message: ToKeeper) {
        let mut keeper = lock(&self.keeper);
        // A launch that was killed cannot give its baton back.
        if matches!(message, ToKeeper::Take(_)) && !link.is_open() {
            return;
        }
        let before = held(&keeper);
        if let Some(reply) = keeper.receive(&link.peer, memory, message) {
            link.send(&reply).ok();
        }
        if held(&keeper) != before {
            // A host that has gone takes the keeper with it.
            report(&KeeperReport::Holds(held(&keeper))).ok();
        }
    }
}

fn held(keeper: &Keeper) -> Vec<MemberId> {
    keeper.parked().iter().map(|parked| parked.member).collect()
}

fn report(report: &KeeperReport) -> io::Result<()> {
    channel::send(io::stdin(), report, &[])
}
