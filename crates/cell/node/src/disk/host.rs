//! The socket on standard input, over which the host has its say in the disk, addresses and the keeper.

use super::caretaker::Chore;
use crate::input::{DiskEvent, Input};
use crate::mailbox::Mailbox;
use crate::parking::KeeperListener;
use crate::threads::spawn;
use rustix::net::SendFlags;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use tallyguard_control::settings::{Instruction, Notice};
use tallyguard_daemon::Endpoint;
use tallyguard_enclave::channel;
use tallyguard_protocol::token::Credentials;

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
    let mut change = 0;
    // The caretaker may be waiting for a disk, so the core hears at once.
    let mut note_change = || {
        change += 1;
        core.post(Input::Disk(DiskEvent::PathChanged(change)));
        change
    };
    loop {
        match channel::receive(io::stdin())? {
            (Instruction::Report(obstacle), []) => core.post(Input::RestartObstacle(obstacle)),
            (Instruction::Learn(name, found), []) => Endpoint::new(&name)?.learn(found),
            (Instruction::LinkToKeeper, []) => {
                let ((), [socket]) = channel::receive(io::stdin())?;
                keeper.turn_to(Some(socket.into()));
            }
            (Instruction::NoKeeper, []) => keeper.turn_to(None),
            (Instruction::LaunchesSecond, []) => {}
            (Instruction::LeftDirectory(_), []) => {
                let ((), [_lender]) = channel::receive(io::stdin())?;
            }
            (Instruction::PathLeadsElsewhere, []) => _ = note_change(),
            (Instruction::ChangeDirectory | Instruction::ChangeDirectoryOf0_4, []) => {
                let change = note_change();
                let ((), [dir]) = channel::receive(io::stdin())?;
                chores.send(Chore::MoveTo(change, dir)).ok();
            }
        }
    }
}

pub fn tell_host(notice: Notice) {
    rustix::net::send(io::stdin(), &notice, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).ok();
}
