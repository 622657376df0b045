//! `tallyguard-platform`: the command `tallyguard platform`, with only trusted crates in it.

#[allow(dead_code, reason = "`tallyguard` uses the rest")]
mod service;

use clap::Parser;
use service::output::{OutputFlags, exit_on_bad_arguments};
use service::platform;
use std::process::ExitCode;
use tallyguard_platform::shim;

/// Run this machine's platform, which stands in for enclave hardware.
#[derive(Parser)]
#[command(name = "tallyguard-platform", version)]
struct PlatformCli {
    #[command(flatten)]
    output: OutputFlags,
    #[command(flatten)]
    platform: platform::Args,
}

fn main() -> ExitCode {
    if std::env::args_os().skip(1).eq([shim::ARGUMENT]) {
        return shim::main();
    }
    let cli = PlatformCli::try_parse().unwrap_or_else(|error| exit_on_bad_arguments(&error, || ()));
    cli.output.run(|output| match platform::run(cli.platform, output) {
        Ok(()) => 0,
        Err(error) => {
            tracing::error!("{error:#}");
            1
        }
    })
}
