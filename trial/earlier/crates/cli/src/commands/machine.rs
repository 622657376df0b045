use crate::args::MeshArg;
use crate::output::OutputMode;
use serde_json::json;
use std::path::PathBuf;
use tallyguard_ops::files::config::Name;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys;
use tallyguard_ops::records::machines;
use tallyguard_platform::PlatformRoot;

/// Enrol machines, as the maker of their processors would.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Write a new platform root key to FILE, and its public half to FILE.pub.
    ///
    /// Whoever holds it can unseal every volume, so keep it offline.
    NewRoot { file: PathBuf },
    /// Make a machine's secrets, and record its public key in the mesh directory.
    Enrol {
        /// What the config calls the machine.
        name: Name,
        /// The platform root's secret key.
        #[arg(long, value_name = "FILE")]
        platform_root: PathBuf,
        /// Where to write the secrets, which belong on that machine alone.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        mesh: MeshArg,
    },
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let (key, text) = match args.verb {
        Verb::NewRoot { file } => {
            let (key, public) = (keys::create_platform_root(&file)?, keys::public_path(&file));
            (key, format!("platform root {key}\nKeep {file:?} offline. Give {public:?} to `init`."))
        }
        Verb::Enrol { name, platform_root, out, mesh } => {
            let root = PlatformRoot::load(&platform_root)?;
            let key = machines::enrol(&mesh.open()?, &root, &name, &out)?;
            (key, format!("machine {name} is {key}\nMove {out:?} there, for `platform --secrets`."))
        }
    };
    Ok(output.print(&json!({"key": key}), text)?)
}
