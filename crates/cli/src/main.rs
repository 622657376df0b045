//! The `tallyguard` command. Each subcommand is a thin file in [`commands`].

mod aborts;
mod allocator;
mod arena;
mod args;
mod commands;
mod dev_proxy;
mod dev_time;
mod enclave;
mod errands;
mod failure;
mod kept_images;
mod known_addresses;
mod launch_warnings;
mod launcher;
mod mounting;
mod proxying;
mod service;
mod stopping;
mod store_status;
mod table;
mod trust;

use clap::Parser;
use service::{output, signals};
use std::process::ExitCode;

/// Rollback and fork protection for the sealed state of enclave programs.
#[derive(Parser)]
#[command(name = "tallyguard", version)]
struct Cli {
    #[command(flatten)]
    output: output::OutputFlags,
    #[command(subcommand)]
    command: commands::CliCommand,
}

fn main() -> ExitCode {
    if let Some(enclave) = enclave::entry() {
        return enclave();
    }
    if let Some(exit) = errands::run() {
        return exit;
    }
    let cli = Cli::try_parse().unwrap_or_else(|error| failure::exit_on_bad_arguments(error));
    let run = |output| {
        cli.command.run(output).map_or_else(|error| failure::report(&error, output), |()| 0)
    };
    cli.output.run(run)
}
