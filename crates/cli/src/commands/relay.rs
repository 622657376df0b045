use crate::failure::Failure;
use crate::output::Output;
use serde_json::json;
use tallyguard_host::{RelayError, RelaySettings, Server};

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen, as host:port. Port 0 picks a free one.
    #[arg(long, value_name = "ADDRESS", env = "TALLYGUARD_LISTEN")]
    listen: String,
    /// The client addresses of one cell's nodes, with commas between. Repeat it for each cell.
    #[arg(long = "cell", value_name = "ADDRESSES")]
    cells: Vec<String>,
    /// Gateways that lead to every other cell, with commas between.
    #[arg(long = "gateway", value_name = "ADDRESSES", value_delimiter = ',')]
    gateways: Vec<String>,
    /// Where to serve /metrics, /livez and /readyz, as host:port.
    #[arg(long, value_name = "ADDRESS", env = "TALLYGUARD_METRICS")]
    metrics: Option<String>,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let Args { listen, cells, gateways, metrics } = args;
    let cells = cells.iter().map(|nodes| nodes.split(',').map(str::to_owned).collect()).collect();
    let server = match Server::bind(&RelaySettings { listen, cells, gateways, metrics }) {
        Err(error @ (RelayError::Listen { .. } | RelayError::EventLoop(_))) => Err(error)?,
        bound => bound.map_err(Failure::usage)?,
    };
    let address = server.local_addr();
    output.print(&json!({"ready": true, "address": address}), format_args!("ready {address}"))?;
    Ok(server.run()?)
}
