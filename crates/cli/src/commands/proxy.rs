use crate::args::TimeoutArg;
use crate::failure::Failure;
use crate::output::OutputMode;
use crate::proxying::{runtime, warn};
use crate::trust::TrustArgs;
use anyhow::{Context, Result};
use serde_json::json;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use tallyguard_channel::{ChannelError, TlsIdentity};
use tallyguard_gate::GateClient;

/// Let ordinary clients reach a program that runs with a mounted directory.
///
/// It checks each launch as `attest` does, and joins local connections to the program's port. Whoever
/// can connect to it speaks with its key, so run it on the client's machine and never on a host.
#[derive(clap::Args)]
pub struct Args {
    /// The address of the program's gate. Give one for each host that it may run on.
    #[arg(value_name = "HOST:PORT", required = true)]
    gates: Vec<String>,
    /// The caller's certificate and private key, in one PEM file. The manifest must name its pin.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The published port to reach.
    #[arg(long, required_unless_present = "output")]
    port: Option<u16>,
    /// Where clients connect [default: 127.0.0.1:PORT].
    #[arg(long, value_name = "IP:PORT", requires = "port")]
    listen: Option<SocketAddr>,
    /// Only print the program's output, until its launch ends.
    #[arg(long, conflicts_with = "port")]
    output: bool,
    #[command(flatten)]
    timeout: TimeoutArg,
    #[command(flatten)]
    trust: TrustArgs,
}

pub fn run(args: Args, output: OutputMode) -> Result<()> {
    let Args { gates, key, port, listen, timeout, trust, .. } = args;
    trust.require_names()?;
    trust.load()?;
    let unusable =
        |why: &dyn std::fmt::Display| Failure::usage(format!("cannot use {key:?}: {why}"));
    let pem = std::fs::read_to_string(&key).map_err(|why| unusable(&why))?;
    let key = TlsIdentity::from_pem(&pem).map_err(|why| unusable(&why))?;
    let load = move || trust.load().map_err(|why| ChannelError::BadArgument(format!("{why:#}")));
    tallyguard_daemon::raise_file_limit()?;
    let (client, runtime) =
        (GateClient::new(gates, Box::new(load), key, timeout.timeout), runtime()?);
    let Some(port) = port else {
        return runtime
            .block_on(client.follow_output(tokio::io::stdout()))
            .map_err(super::attest::explain);
    };
    let address = listen.unwrap_or((Ipv4Addr::LOCALHOST, port).into());
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    runtime.block_on(client.check(port)).map_err(super::attest::explain)?;
    let address = listener.local_addr()?;
    output.print(
        &json!({"ok": true, "listen": address}),
        format_args!("ready: {address} leads to the program's port {port}"),
    )?;
    Ok(runtime.block_on(client.forward(listener, port, warn))?)
}
