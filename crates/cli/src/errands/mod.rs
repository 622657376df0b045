//! Work that a command gives to another process of this binary, since it may outlast the command.

pub mod disk;
pub mod end_file;
pub mod hook;
mod hook_output;

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

/// Does the errand that this process was started for, if there is one.
pub fn run() -> Option<ExitCode> {
    match &Vec::from_iter(std::env::args_os().skip(1))[..] {
        [errand, program, args @ ..] if errand == hook::ERRAND => Some(hook::watch(program, args)),
        [errand, dir, name] if errand == end_file::ERRAND => {
            Some(end_file::store_input(dir.as_ref(), name.to_str()?))
        }
        [errand, path] if errand == disk::ERRAND => Some(disk::make_now(path.as_ref())),
        _ => None,
    }
}

fn command(errand: &str) -> Command {
    // An upgrade may have replaced the file that this process was started from.
    let mut command = Command::new(tallyguard_platform::OWN_IMAGE);
    command.arg0("tallyguard").arg(errand);
    command
}
