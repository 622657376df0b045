use crate::args::MeshArg;
use crate::output::OutputMode;
use std::path::PathBuf;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::{Hash, PublicKey};

/// Start a mesh directory that trusts these keys. It founds nothing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    /// A root's public key file. Repeat it for each root.
    #[arg(long = "root", value_name = "FILE", required = true)]
    roots: Vec<PathBuf>,
    /// How many roots must sign. Neither this nor the roots can ever change.
    #[arg(long, value_name = "COUNT")]
    threshold: u8,
    /// The platform root's public key file.
    #[arg(long, value_name = "FILE")]
    platform_root: PathBuf,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let authority = Authority {
        roots: args.roots.iter().map(|path| PublicKey::load(path)).collect::<Result<_, _>>()?,
        threshold: args.threshold,
        platform_root: PublicKey::load(&args.platform_root)?,
        nonce: Some(Hash::random()),
    };
    let mesh = MeshDir::init(&args.mesh.mesh, &authority)?;
    let text = format!(
        "{:?} trusts {} of {} root keys.\nGive their holders the mesh's fingerprint, {}.\n\
         Next, enrol machines and list them in tallyguard.toml.",
        mesh.path,
        authority.threshold,
        authority.roots.len(),
        authority.fingerprint()
    );
    Ok(output.print(&authority, text)?)
}
