//! The socket on standard input, over which the host has its say in the disk, addresses and the keeper.

use super::caretaker::Chore;
use crate::input::{DiskEvent, Input, KeeperEvent};
use crate::log::OldDir;
use crate::mailbox::Mailbox;
use crate::parking::KeeperListener;
use crate::threads::spawn;
use rustix::net::SendFlags;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use tallyguard_control::settings::{Instruction, Notice};
use tallyguard_enclave::{Dir, channel};
use tallyguard_protocol::token::Credentials;
use tallyguard_serve::Endpoint;

pub fn listen(
    chores: Sender<Chore>,
    credentials: Arc<Credentials>,
    core: Arc<Mailbox<Input>>,
) -> io::Result<()> {
    let work = move || {
        let Err(why) = follow(&chores, KeeperListener::new(credentials, core.clone()), &core);
        if !channel::is_hang_up(&why) {
            tracing::warn!(%why, "the node takes no more instructions on standard input");
        }
    };
    spawn("host", work).map(drop)
}

fn follow(
    chores: &Sender<Chore>,
    mut keeper: KeeperListener,
    core: &Arc<Mailbox<Input>>,
) -> io::Result<Infallible> {
    loop {
        match channel::receive(io::stdin())? {
            (Instruction::Report(obstacle), []) => {
                core.post(Input::RestartObstacle(obstacle));
                continue;
            }
            (Instruction::Learn(name, found), []) => {
                Endpoint::new(&name)?.learn(found);
                continue;
            }
            (Instruction::LinkToKeeper, []) => {
                let ((), [socket]) = channel::receive(io::stdin())?;
                keeper.turn_to(Some(socket.into()));
                continue;
            }
            (Instruction::NoKeeper, []) => {
                keeper.turn_to(None);
                continue;
            }
            (Instruction::LaunchesSecond, []) => {
                core.post(Input::Keeper(Box::new(KeeperEvent::HostLaunchesSecond)));
                continue;
            }
            (Instruction::LeftDirectory(path), []) => {
                let ((), [host]) = channel::receive(io::stdin())?;
                let dir = OldDir::Lent { path: path.into(), host: host.into() };
                core.post(Input::Disk(DiskEvent::WasLeft(dir)));
                continue;
            }
            (Instruction::ChangeDirectory | Instruction::ChangeDirectoryOf0_4, []) => {}
        }
        let ((), [dir]) = channel::receive(io::stdin())?;
        match Dir::from_fd(dir) {
            Ok(dir) => drop(chores.send(Chore::MoveTo(dir))),
            Err(why) => tracing::error!(%why, "cannot open the new data directory"),
        }
    }
}

pub fn tell_host(notice: Notice) {
    rustix::net::send(io::stdin(), &notice, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).ok();
}
