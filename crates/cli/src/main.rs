//! The `tallyguard` command. Each subcommand is a thin file in [`commands`].

mod arena;
mod args;
mod commands;
mod enclave;
mod failure;
mod launcher;
mod output;
mod signals;
mod table;

use clap::Parser;
use output::OutputMode;
use std::process::ExitCode;
use tracing::level_filters::LevelFilter;

/// Rollback and fork protection for the sealed state of enclave programs.
#[derive(Parser)]
#[command(name = "tallyguard", version)]
struct Cli {
    /// Print only JSON on standard output, and log JSON lines to standard error.
    #[arg(long, global = true)]
    json: bool,
    /// The least severe level to log: off, error, warn, info, debug or trace.
    #[arg(long, global = true, value_name = "LEVEL", env = "TALLYGUARD_LOG")]
    #[arg(default_value = "info")]
    log: LevelFilter,
    #[command(subcommand)]
    command: commands::CliCommand,
}

fn main() -> ExitCode {
    if let Some(enclave) = enclave::entry() {
        return enclave();
    }
    let cli = Cli::try_parse().unwrap_or_else(|error| failure::exit_on_bad_arguments(error));
    let output = OutputMode::new(cli.json);
    if let Err(error) = output.log_to_stderr(cli.log) {
        eprintln!("error: cannot start a thread for the log: {error}");
        return ExitCode::FAILURE;
    }
    let exit = cli.command.run(output).map_or_else(|error| failure::report(&error, output), |()| 0);
    tallyguard_serve::logging::flush();
    exit.into()
}
