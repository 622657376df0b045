mod following;
mod writers;

use crate::args::MeshArg;
use crate::failure::Failure;
use crate::known_addresses;
use crate::output::OutputMode;
use following::{Dialled, complete, follow_config, needs_upstreams};
use serde_json::json;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::Address;
use tallyguard_ops::records::mesh_dir::CONFIG;
pub use tallyguard_relay::RelayKind;
use tallyguard_relay::{RelayError, RelayServer, RelaySettings};
use writers::Writers;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mesh: MeshArg,
    /// Where to listen, as host:port. Port 0 picks a free one.
    #[arg(long, value_name = "ADDRESS", env = "TALLYGUARD_LISTEN")]
    listen: Option<String>,
    /// The client addresses of one cell's nodes, with commas between. Repeat it for each cell.
    #[arg(long = "cell", value_name = "ADDRESSES")]
    cells: Vec<String>,
    /// Gateways that lead to every other cell, with commas between.
    #[arg(long = "gateway", value_name = "ADDRESSES", value_delimiter = ',')]
    gateways: Vec<String>,
    // Gains probes and figures; its cost was not measured. Off, since it opens a port that takes no
    // credentials. Turn it on wherever relays are monitored. It has no journal entry.
    /// Where to serve /metrics, /livez and /readyz, as host:port.
    #[arg(long, value_name = "ADDRESS", env = "TALLYGUARD_METRICS")]
    metrics: Option<String>,
}

pub fn run(kind: RelayKind, args: Args, output: OutputMode) -> anyhow::Result<()> {
    let Args { mesh, mut listen, cells, gateways, mut metrics } = args;
    let cells = cells.iter().map(|nodes| nodes.split(',').map(str::to_owned).collect()).collect();
    let mut given = RelaySettings { kind, cells, gateways, ..RelaySettings::default() };
    // A relay that is told where to listen and where to send needs no mesh directory.
    let mesh = (needs_upstreams(&given) || listen.is_none()).then(|| mesh.open()).transpose()?;
    if let Some(MeshDir { config, .. }) = &mesh {
        let config = if kind == RelayKind::Agent { &config.agent } else { &config.gateway };
        listen = listen.or(config.listen.as_ref().map(Address::to_string));
        metrics = metrics.or(config.metrics.as_ref().map(Address::to_string));
    }
    let missing = || Failure::usage("say where to listen, with --listen or `listen` in the config");
    (given.listen, given.metrics) = (listen.ok_or_else(missing)?, metrics);

    known_addresses::keep(mesh.as_ref().map(|mesh| &*mesh.path))?;
    let settings = mesh.as_ref().map_or_else(
        || given.clone(),
        |mesh| complete(&given, mesh, &Dialled::of(&given, &mesh.config)),
    );
    let server = match RelayServer::bind(&settings) {
        Err(error @ (RelayError::Listen { .. } | RelayError::EventLoop(_))) => Err(error)?,
        bound => bound.map_err(Failure::usage)?,
    };
    if let Some(mesh) = mesh {
        let relay = server.reloader();
        let writers = Writers::of(&mesh.path.join(CONFIG))
            .inspect_err(|why| tracing::warn!(%why, "cannot see who writes the config; replace it only by a rename"))
            .ok();
        let follower = std::thread::Builder::new().name("config".into());
        follower.spawn(move || follow_config(mesh, &given, writers, &relay))?;
    }
    let address = server.local_addr();
    output
        .announce(&json!({"ready": true, "address": address}), format_args!("ready {address}"))?;
    Ok(server.run()?)
}
