use crate::args::{Confirm, MachineArg, MeshArg, NodeFilesArg, TimeoutArg};
use crate::output::OutputMode;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_dev::Throwaway;
use tallyguard_ops::checkup::{self, NodeFiles};
use tallyguard_ops::files::config::Name;
use tallyguard_ops::{MeshDir, export, merge};

/// Check tallyguard.toml and the documents beside it, or bring them up to date.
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
    /// Write what machines need of the mesh directory. That has no volume's name and no floor.
    Export {
        /// A new directory, or an earlier export.
        target: PathBuf,
        /// Add this machine's public key, which it needs to launch programs. Seats' machines always have theirs.
        #[arg(long = "machine", value_name = "NAME")]
        machines: Vec<Name>,
    },
    /// Add what another copy of the mesh directory knows. Nothing here is lost.
    ///
    /// It takes the charters that were signed and activated. With --trust, it asks before it takes new floors.
    Merge {
        copy: PathBuf,
        // Gains a whole merge; nothing to measure. Off, since a host could forge those files. Turn
        // it on for a colleague's copy. See journal/bugs/A19-the-merge-believed-a-host.md.
        /// No host can have written to the copy, so also take its machines, cells, floors and register.
        #[arg(long)]
        trust: bool,
        #[command(flatten)]
        confirm: Confirm,
        #[command(flatten)]
        timeout: TimeoutArg,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.mesh.open()?;
    match args.verb {
        Verb::Check { machine, node } => check(mesh, machine, node, output),
        Verb::Export { target, machines } => {
            let files = export::export(&mesh, &target, &machines)?;
            let text = format!("{target:?} has the {files} files that a machine needs");
            Ok(output.print(&json!({"ok": true, "files": files}), text)?)
        }
        Verb::Merge { copy, trust, confirm, timeout } => {
            let planned = merge::plan(&mesh, &copy, trust, timeout.timeout)?;
            merge(planned, &confirm, output)
        }
    }
}

fn merge(mut merge: merge::Merge, confirm: &Confirm, output: OutputMode) -> anyhow::Result<()> {
    if !merge.unsigned_floors.is_empty() {
        let meaning = format!(
            "The copy says that these orders were given, and nothing proves it. The next recovery \
             or new cell would have them for ever:\n  {}",
            merge.unsigned_floors.join("\n  ")
        );
        confirm.ask(&meaning, "merge")?;
    }
    merge.apply()?;
    let mut lines = Vec::from_iter(merge.taken.iter().map(|what| format!("took {what}")));
    lines.extend(merge.taken.is_empty().then(|| "there was nothing to take".into()));
    lines.extend(merge.left_out.iter().map(|what| format!("LEFT OUT {what}")));
    let report = json!({"ok": true, "taken": merge.taken, "left_out": merge.left_out});
    Ok(output.print(&report, lines.join("\n"))?)
}

fn check(
    mesh: MeshDir,
    machine: MachineArg,
    node: NodeFilesArg,
    output: OutputMode,
) -> anyhow::Result<()> {
    let node = NodeFiles {
        machine: machine.machine.or_else(|| mesh.config.machine.clone()),
        runs_every_seat: Throwaway::is_in(&mesh.path),
        image: node.image(&mesh)?,
        manifest: node.manifest(&mesh),
        must_be_checked: node.names_either(),
    };
    tallyguard_ops::records::floor_records::refresh_for_clients(&mesh.path);
    let mut lines = checkup::check(&mesh, &node)?;
    let fingerprint = mesh.authority.fingerprint();
    lines.push(format!("the mesh's fingerprint is {fingerprint}"));
    lines.push("the config is valid".into());
    let report = json!({"ok": true, "fingerprint": fingerprint, "config": mesh.config});
    Ok(output.print(&report, lines.join("\n"))?)
}
