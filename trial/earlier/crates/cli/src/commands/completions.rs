use crate::output::OutputMode;
use clap::CommandFactory;
use serde_json::json;

/// Print a completion script for a shell.
#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "tallyguard", &mut script);
    let script = String::from_utf8(script)?;
    Ok(output.print(&json!({"script": script}), &script)?)
}
