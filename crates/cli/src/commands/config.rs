use crate::args::MeshArg;
use crate::output::Output;
use serde_json::json;
use tallyguard_ops::checkup;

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
    Check,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let (Verb::Check, mesh) = (args.verb, args.mesh.open()?);
    let mut lines = checkup::check(&mesh)?;
    lines.push("the config is valid".into());
    Ok(output.print(&json!({"ok": true, "config": mesh.config}), lines.join("\n"))?)
}
