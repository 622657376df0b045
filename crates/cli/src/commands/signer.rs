use crate::args::MeshArg;
use crate::output::Output;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::keys;

/// Make a signing key, which signs manifests and orders on the roots' behalf.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new key to FILE, and FILE.delegation for the roots to sign. Keep the two together.
    New {
        file: PathBuf,
        /// 1 for the first key, and higher for each that replaces one.
        #[arg(long, value_name = "NUMBER")]
        serial: u32,
    },
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let Verb::New { file, serial } = args.verb;
    let key = keys::create_signer(&args.mesh.open()?.authority, serial, &file)?;
    let delegation = keys::delegation_path(&file);
    Ok(output.print(
        &json!({"key": key, "serial": serial}),
        format_args!("signing key {key}\nNext, have the roots sign {delegation:?}."),
    )?)
}
