//! The platform's command line.

use super::output::OutputMode;
use super::signals;
use anyhow::Context;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_platform::{Isolation, OnExit, Server};

/// Run this machine's platform, which stands in for enclave hardware.
///
/// It launches every node and program on the machine, and they run on if it stops. As root it
/// keeps hosts from the keys by separate users; as an ordinary user, by Landlock.
#[derive(clap::Args)]
pub struct Args {
    /// The file that enrolling this machine wrote.
    #[arg(long, value_name = "FILE", env = "TALLYGUARD_SECRETS")]
    secrets: PathBuf,
    // Gains keeping a retired key from the sealing keys; nothing to measure. Off, since a platform
    // cannot know the serial. Set it once you have retired a key. See
    // journal/reading-the-manual.md.
    /// Launch nothing that a signing key with a lower serial signed.
    #[arg(long, value_name = "SERIAL", env = "TALLYGUARD_SIGNER_FLOOR", default_value_t = 0)]
    signer_floor: u32,
    /// Also listen on a socket in this directory, for `run` in a container.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_PLATFORM_DIR")]
    platform_dir: Option<PathBuf>,
    // Gains leaving no process behind; nothing to measure. Off, since restarting three platforms
    // then closed a cell. Turn it on only for throwaway meshes. See journal/platform-restart.md.
    /// Kill every enclave when the platform ends. `dev` stops in this way, like a power cut.
    #[arg(long, hide = true)]
    kill_enclaves_on_exit: bool,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    signals::stop_only_when_told()?;
    let mut server = Server::open(&args.secrets)
        .with_context(|| format!("cannot start a platform with {:?}", args.secrets))?
        .with_signer_floor(args.signer_floor);
    if let Some(dir) = &args.platform_dir {
        server.listen_in(dir).with_context(|| format!("cannot make a socket in {dir:?}"))?;
    }
    let (isolation, trusted) = match server.isolation() {
        Isolation::Users => ("users", "root"),
        Isolation::Landlock => ("landlock", "root and this user's processes outside the sandbox"),
    };
    let machine = server.machine();
    output.announce(
        &json!({"ready": true, "machine": machine, "isolation": isolation}),
        format_args!("ready: machine {machine}, which trusts {trusted}"),
    )?;
    server.serve(match args.kill_enclaves_on_exit {
        true => OnExit::KillEnclaves,
        false => OnExit::LeaveEnclaves,
    })
}
