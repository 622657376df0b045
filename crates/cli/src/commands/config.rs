use crate::args::{MachineArg, MeshArg, NodeFilesArg};
use crate::output::OutputMode;
use serde_json::json;
use tallyguard_ops::checkup::{self, NodeFiles};
use tallyguard_ops::local::Throwaway;

/// Check tallyguard.toml and the documents beside it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Exit 2 if anything is wrong. With --json, also print the config as it was understood.
    ///
    /// The node's manifest must match its binary, unless --machine names a machine with no seat.
    Check {
        #[command(flatten)]
        machine: MachineArg,
        #[command(flatten)]
        node: NodeFilesArg,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let Verb::Check { machine, node } = args.verb;
    let mesh = args.mesh.open()?;
    let node = NodeFiles {
        machine: machine.machine.or_else(|| mesh.config.machine.clone()),
        runs_every_seat: Throwaway::is_in(&mesh.path),
        image: node.image(&mesh)?,
        manifest: node.manifest(&mesh),
    };
    let mut lines = checkup::check(&mesh, &node)?;
    let fingerprint = mesh.authority.fingerprint();
    lines.push(format!("the mesh's fingerprint is {fingerprint}"));
    lines.push("the config is valid".into());
    let report = json!({"ok": true, "fingerprint": fingerprint, "config": mesh.config});
    Ok(output.print(&report, lines.join("\n"))?)
}
