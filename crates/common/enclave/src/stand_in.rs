//! The stand-in for enclave hardware, seen from inside.
//!
//! The platform process starts an enclave with a private socket as its standard input. The enclave
//! shields itself and says [`Shielded`]. Only then does the platform send the [`Handover`], with
//! the directory and the real standard input attached. The enclave then reports each [`LaunchStage`]
//! on that socket.

use crate::{Dir, Enclave, NotAttested, Platform, channel, is_launched_process};
use rustix::net::SendFlags;
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, Signal, getpid, kill_process, set_dumpable_behavior,
    set_parent_process_death_signal, setrlimit,
};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, PoisonError};
use tallyguard_protocol::token::Credentials;

/// An enclave that is an ordinary process, kept from the host by the operating system.
#[derive(Debug, Clone, Copy, Default)]
pub struct StandIn;

/// An enclave's word that it is ready to hold secrets.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shielded;

#[derive(Debug, Serialize, Deserialize)]
pub struct Handover {
    pub credentials: Credentials,
    pub settings: Vec<u8>,
}

/// Follows the [`Handover`] if the host has other mounts than the platform. Comes with the `mountinfo` of each.
#[derive(Debug, Serialize, Deserialize)]
pub struct HostsMounts(pub crate::MountOrigin);

/// How far an enclave has come since its handover. It sends one byte at each stage, so the number of
/// unread bytes is the stage.
#[derive(Debug, Clone, Copy)]
pub enum LaunchStage {
    Entered = 1,
    OpensVolume = 2,
    /// It sends all these bytes at once, in place of the others, if the platform went before the handover.
    Abandoned = 3,
}

/// Kept between the two stages.
static STAGE_SOCKET: Mutex<Option<OwnedFd>> = Mutex::new(None);

impl Platform for StandIn {
    fn enter(self) -> Result<Enclave, NotAttested> {
        if !is_launched_process() {
            return Err(NotAttested::EnteredBefore);
        }
        // After the handover, standard input is the host's again, and must be left alone.
        static HAS_ENTERED: Mutex<bool> = Mutex::new(false);
        let mut has_entered = HAS_ENTERED.lock().unwrap_or_else(PoisonError::into_inner);
        if *has_entered {
            return Err(NotAttested::EnteredBefore);
        }
        let entered = receive_handover();
        *has_entered = entered.is_ok();
        if entered.as_ref().is_err_and(channel::is_hang_up) {
            report_stages(rustix::stdio::stdin(), LaunchStage::Abandoned as usize);
            // The platform or the host has died, which would have killed this process a moment
            // later. An error here would raise an alarm over an honest crash.
            kill_process(getpid(), Signal::KILL).map_err(io::Error::from)?;
        }
        Ok(entered?)
    }

    fn report_opening() {
        STAGE_SOCKET.lock().unwrap_or_else(PoisonError::into_inner).take().inspect(report_stage);
    }
}

fn report_stage(socket: &OwnedFd) {
    report_stages(socket.as_fd(), 1);
}

/// The report is only advice, so a platform that has hung up is no error.
fn report_stages(socket: BorrowedFd, count: usize) {
    rustix::net::send(socket, &vec![0; count], SendFlags::NOSIGNAL | SendFlags::DONTWAIT).ok();
}

fn receive_handover() -> io::Result<Enclave> {
    shield_memory()?;
    // A platform of 0.1 or 0.2 has no other way to take us with it. If it has died already, the
    // exchange below fails.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let platform = rustix::stdio::stdin();
    channel::send(platform, &Shielded, &[])?;
    let (Handover { credentials, settings }, [dir, stdin]) = channel::receive(platform)?;
    let kept = platform.try_clone_to_owned().inspect(report_stage);
    *STAGE_SOCKET.lock().unwrap_or_else(PoisonError::into_inner) = kept.ok();
    // A platform that has no table to send shuts the socket.
    let tables = || {
        channel::receive(platform)
            .ok()
            .map(|(HostsMounts(origin), it)| (origin, it.map(Into::into)))
    };
    let dir = Dir::from_fd(dir).and_then(|dir| dir.watch_mount(tables));
    rustix::stdio::dup2_stdin(stdin)?;
    Ok(Enclave { credentials, settings, dir: dir? })
}

/// Closes this process's memory to debuggers, `/proc` and core dumps. Root can still read it.
pub fn shield_memory() -> io::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}
