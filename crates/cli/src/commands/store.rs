use crate::args::{MachineArg, MeshArg};
use crate::failure::Failure;
use crate::output::OutputMode;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::signal_name;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_ops::stores::hosts::StoreHost;
use tallyguard_ops::stores::plan::store_manifest_path;
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_supervisor::store::{StoreJob, StoreSupervisor};
use tallyguard_supervisor::supervisor::Policy;

const VISIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Run this host's store, which keeps copies of volumes, and restart it whenever it dies.
///
/// It needs the host's platform and agent. Before stopping it, ask `tallyguard stores safe-to-stop`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    #[command(flatten)]
    machine: MachineArg,
    /// The directory for the copies, which no other store may share. Its parent must exist.
    #[arg(long, value_name = "DIR", env = "TALLYGUARD_STORE_DIR")]
    dir: Option<PathBuf>,
    /// The store's manifest, which must name this binary [default: stores/store.manifest].
    #[arg(long, value_name = "FILE", env = "TALLYGUARD_STORE_MANIFEST")]
    manifest: Option<PathBuf>,
    /// Listen on this address, and not on the one that others dial.
    #[arg(long, value_name = "IP", env = "TALLYGUARD_BIND")]
    bind: Option<IpAddr>,
    /// Serve /metrics here.
    #[arg(long, value_name = "IP:PORT", env = "TALLYGUARD_STORE_METRICS")]
    metrics: Option<SocketAddr>,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let mesh = args.mesh.open()?;
    let (machine, config) = (mesh.this_machine(args.machine.machine)?, &mesh.config.store);
    let (mut host, bind) = (StoreHost::named(&mesh, &machine)?, args.bind.or(config.bind));
    if let Some(ip) = bind {
        // The address that others dial may not lead here from this machine.
        host.config.store = SocketAddr::new(ip, host.store.port()).into();
    }
    let data_dir = mesh.choose_path(args.dir, &config.dir).ok_or_else(|| {
        Failure::usage("name the store's disk, with --dir or `dir` under [store]")
    })?;
    let manifest = mesh.choose_path(args.manifest, &config.manifest);
    let job = StoreJob {
        mesh: mesh.path.clone(),
        machine: machine.clone(),
        image: std::env::current_exe()?,
        manifest: manifest.unwrap_or_else(|| store_manifest_path(&mesh.path)),
        data_dir: data_dir.clone(),
        bind,
        metrics: args.metrics.or(config.metrics),
        log: None,
    };
    crate::known_addresses::keep(Some(&mesh.path))?;
    let supervisor = StoreSupervisor::start(job, Policy { restart: true, pid_file: None })?;
    let (mut signals, mut is_ready) = (Signals::new([SIGINT, SIGTERM])?, false);
    let stop = loop {
        if is_ready {
            break signals.forever().next();
        } else if let Some(signal) = signals.pending().next() {
            break Some(signal);
        }
        is_ready = StoreVisit::open(&mesh.authority, &host, VISIT_TIMEOUT).is_ok();
        match is_ready {
            true => output.announce(
                &json!({"ready": true, "machine": machine}),
                format_args!("ready: store of {machine} on {}", host.store),
            )?,
            false => std::thread::sleep(Duration::from_millis(50)),
        }
    };
    tracing::info!(signal = stop.and_then(signal_name), "stopping the store");
    drop(supervisor);
    if let Err(error) = tallyguard_store::close_history(&data_dir) {
        tracing::warn!(%error, "a copy of the store's directory will count as a new disk");
    }
    Ok(())
}
