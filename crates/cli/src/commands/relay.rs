use crate::args::MeshArg;
use crate::failure::Failure;
use crate::output::OutputMode;
use serde_json::json;
pub use tallyguard_host::RelayKind;
use tallyguard_host::{RelayError, RelayServer, RelaySettings};
use tallyguard_ops::files::config::Address;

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

pub fn run(role: RelayKind, args: Args, output: OutputMode) -> anyhow::Result<()> {
    let server = match RelayServer::bind(&settings(role, args)?) {
        Err(error @ (RelayError::Listen { .. } | RelayError::EventLoop(_))) => Err(error)?,
        bound => bound.map_err(Failure::usage)?,
    };
    let address = server.local_addr();
    output
        .announce(&json!({"ready": true, "address": address}), format_args!("ready {address}"))?;
    Ok(server.run()?)
}

/// A relay that is told where to listen and where to send needs no mesh directory.
fn settings(role: RelayKind, args: Args) -> anyhow::Result<RelaySettings> {
    let Args { mesh, mut listen, cells, mut gateways, mut metrics } = args;
    let split = |nodes: &String| nodes.split(',').map(str::to_owned).collect();
    let mut cells: Vec<Vec<String>> = cells.iter().map(split).collect();
    let needs_upstreams = cells.is_empty() && gateways.is_empty();
    if needs_upstreams || listen.is_none() {
        let mesh = mesh.open()?;
        let config =
            if role == RelayKind::Agent { &mesh.config.agent } else { &mesh.config.gateway };
        listen = listen.or(config.listen.as_ref().map(Address::to_string));
        metrics = metrics.or(config.metrics.as_ref().map(Address::to_string));
        if needs_upstreams && role == RelayKind::Agent && !mesh.config.gateways.is_empty() {
            gateways = mesh.config.gateways.iter().map(Address::to_string).collect();
        } else if needs_upstreams {
            cells = mesh.cells().iter().map(|cell| cell.client_addresses()).collect();
        }
    }
    let missing = || Failure::usage("say where to listen, with --listen or `listen` in the config");
    Ok(RelaySettings { kind: role, listen: listen.ok_or_else(missing)?, cells, gateways, metrics })
}
