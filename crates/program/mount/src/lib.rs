//! Runs an unmodified program on a sealed directory.
//!
//! One image has two [parts](tallyguard_enclave::enclosure::LaunchPart). The *file server* is the
//! enclave: it owns the volume, serves its files and keeps the gate. The enclosure's *first process*
//! unpacks the program's root, starts the program, and holds no key. When either ends, so does the launch.
#![forbid(unsafe_code)]

mod enclosure_link;
mod exit_code;
mod file_server;
mod filter;
mod first_process;
mod orders;
mod plan;
mod unpacking;
mod write_call;

pub use file_server::AWAIT_READER;
pub use plan::{MountArgs, MountPlan, PLAN_ENTRY};

use std::process::ExitCode;
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::LaunchPart;
use tallyguard_sdk::Error;

/// What `tallyguard enclave mount` runs.
pub fn main() -> ExitCode {
    // An earlier platform says nothing first, and would wait for this process to speak.
    let has_spoken = rustix::io::ioctl_fionread(std::io::stdin()).is_ok_and(|bytes| bytes > 0);
    match has_spoken.then(|| channel::receive(std::io::stdin())) {
        Some(Ok((LaunchPart::Enclave, []))) => file_server::main(),
        Some(Ok((LaunchPart::FirstProcess, []))) => first_process::main(),
        _ => file_server::exit(Err(Error::BadLaunch(
            "no platform has made this launch's namespaces; it needs `tallyguard run`, and a \
             platform of release 0.7 or later"
                .into(),
        ))),
    }
}
