use crate::args::MachineArg;
use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::Result;
use serde_json::json;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::stores::hosts::{StoreHost, StoreHosts};
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::manifest::SignedManifest;

/// Give this host's store the files of a volume that has had one copy, so that it can boot with three.
///
/// Stop its program first, and run this on one of its homes, as the store's user.
#[derive(clap::Args)]
pub struct Args {
    /// The volume's new manifest, which has copies.
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// The directory that has held the volume. Nothing is written there.
    #[arg(long, value_name = "DIR")]
    disk: PathBuf,
    #[command(flatten)]
    machine: MachineArg,
    /// The store's directory, if the config does not say.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_STORE_DIR")]
    dir: Option<PathBuf>,
}

pub fn run(mesh: &MeshDir, args: Args, timeout: Duration, output: OutputMode) -> Result<()> {
    let volume = CopiedVolume::verify(&SignedManifest::load(&args.manifest)?, &mesh.authority)
        .map_err(|why| Failure::usage(format!("{:?}: {why}", args.manifest)))?;
    let host = &StoreHost::named(mesh, &mesh.this_machine(args.machine.machine)?)?;
    if !volume.homes().contains(&host.key) {
        let hosts = StoreHosts::with_keys_in(mesh);
        let homes = volume.homes().map(|home| hosts.name_of(home)).join(", ");
        let why = format!("the volume's homes are {homes}, and this is {}", host.machine);
        return Err(Failure::usage(why).into());
    }
    let store_dir = (mesh.choose_path(args.dir, &mesh.config.store.dir))
        .or_else(|| tallyguard_dev::local_store(mesh, &host.machine).map(|(dir, _)| dir))
        .ok_or_else(|| {
            Failure::usage("name the store's disk, with --dir or `dir` under [store]")
        })?;
    let kept = StoreVisit::open(&mesh.authority, host, timeout)?.volumes()?;
    let known = kept.iter().find(|status| status.volume == volume.id());
    let held = known.filter(|it| it.lacks.is_none()).and_then(|it| it.head);
    let bytes = tallyguard_supervisor::seeding::seed(&volume, &args.disk, (&store_dir, held))?;
    // A store reads a volume's directory when it first hears of the volume, and at each start.
    let next = if known.is_some() { "restart the store, and then launch" } else { "launch" };
    let report =
        json!({"volume": volume.name(), "bytes": bytes, "restart_the_store": known.is_some()});
    let text = format!("the store has been given {}; now {next} the program", ByteSize(bytes));
    Ok(output.print(&report, text)?)
}
