use crate::dev_time;
use crate::failure::Failure;
use crate::output::OutputMode;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tallyguard_daemon::logging::say;
use tallyguard_dev::{CellPlan, LocalMesh, LocalOptions};
use tallyguard_ops::MeshDir;
use tallyguard_protocol::cell::{MAX_SEATS, VOTER_COUNTS};

/// Run a whole mesh on this machine, with throwaway keys, until it is interrupted.
///
/// SIGINT or SIGTERM stops everything at once, like a power cut.
#[derive(clap::Args)]
pub struct Args {
    /// Holds the keys, the config and the nodes' disks. Give it to other commands as --mesh.
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes a new mesh has. Of these 3, 5 or 7 vote, and any others are spares. [default: 5]
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..=MAX_SEATS as i64))]
    nodes: Option<u8>,
    /// Also run the machines host-0 and up, each with a store, for `run --copies 3`. Host i is in
    /// zone i % 3. A mesh keeps the hosts that it has had.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(3..=60))]
    hosts: Option<u8>,
    // Gains seeing a cell degrade and close; nothing to measure. Off, since real nodes are
    // restarted. Turn it on to rehearse failures. It has no journal entry.
    /// Leave a node or a store that dies dead.
    #[arg(long)]
    no_restart: bool,
    /// Reopen the stopped mesh in the directory from its logs, under a new identity.
    #[arg(long)]
    recover: bool,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    if let (Some(asked), Ok(mesh)) = (args.nodes, MeshDir::open(&args.dir))
        && let seats = mesh.cells().iter().map(|cell| cell.seats.len()).sum::<usize>()
        && seats != usize::from(asked)
        && args.recover
    {
        let why = format!("the mesh in {:?} has {seats} nodes, and --nodes changes none", args.dir);
        return Err(Failure::usage(why).into());
    }
    if let (Some(asked), Ok(mesh)) = (args.hosts, MeshDir::open(&args.dir))
        && let hosts = mesh.config.hosts.len()
        && hosts > usize::from(asked)
        && args.recover
    {
        let why = format!("the mesh in {:?} has {hosts} hosts, and --hosts only adds", args.dir);
        return Err(Failure::usage(why).into());
    }
    let nodes = args.nodes.unwrap_or(5);
    let voters = VOTER_COUNTS.into_iter().filter(|&voters| voters <= nodes).max().unwrap_or(3);
    let options = LocalOptions {
        cells: vec![CellPlan::new(voters, nodes - voters)],
        hosts: args.hosts.unwrap_or(0).into(),
        restart: !args.no_restart,
        ..LocalOptions::new(&args.dir, tallyguard_platform::OWN_IMAGE)
    };
    // Starting may be cut off at any point, and the kernel then kills what it has started.
    let starting = Arc::new(AtomicBool::new(true));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 1, starting.clone())?;
    }
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let mesh = if args.recover { LocalMesh::recover(options) } else { LocalMesh::found(options) }?;
    let time = dev_time::start(&args.dir)?;
    starting.store(false, Ordering::SeqCst);

    let (id, nodes) = (mesh.charters()[0].id(), mesh.nodes().len());
    output.announce(
        &json!({"ready": true, "mesh_id": id, "nodes": nodes, "agent": mesh.agent(), "time": time}),
        format_args!("ready: mesh {id:.16} has {nodes} nodes, and an agent on {}", mesh.agent()),
    )?;
    if !output.json {
        let dir = shlex::try_quote(&args.dir.to_string_lossy())?.into_owned();
        say(format_args!("next: tallyguard status --mesh {dir}"));
        // The manual keeps its volumes on other disks, so sharing a name would raise an alarm.
        say(format_args!("      tallyguard run kv --mesh {dir} --volume trial --disk {dir}/trial"));
        if !mesh.hosts().is_empty() {
            let flags = "--volume copied --copies 3 --machine host-0";
            say(format_args!("      tallyguard run kv --mesh {dir} {flags}"));
        }
    }
    signals.forever().next();
    Ok(())
}
