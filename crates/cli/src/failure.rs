//! How an error becomes an exit code, and an `error` value under `--json`.

use crate::output::Output;
use serde_json::json;
use std::fmt::Display;
use tallyguard_ops::{Invalid, Unavailable};
use tallyguard_protocol::order::OrderRefused;

/// An error with an exit code of its own. Any other error exits 1, as `io`.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    exit: u8,
    error: &'static str,
    message: String,
}

impl Failure {
    pub fn new(exit: u8, error: &'static str, message: impl Display) -> Self {
        Self { exit, error, message: format!("{message:#}") }
    }

    /// Bad arguments, config or workload.
    pub fn usage(message: impl Display) -> Self {
        Self::new(2, "bad_request", message)
    }
}

/// Ends a command that has already printed its result, with this exit code and no more output.
#[derive(Debug, thiserror::Error)]
#[error("exit code {0}")]
pub struct Exit(pub u8);

/// Prints the error, and returns its exit code.
pub fn report(error: &anyhow::Error, output: Output) -> u8 {
    if let Some(&Exit(exit)) = error.downcast_ref() {
        return exit;
    }
    let (exit, name) = classify(error);
    eprintln!("error: {error:#}");
    if output.json {
        print_json(name, format!("{error:#}"));
    }
    exit
}

pub fn exit_on_bad_arguments(error: clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
        let failure = Failure::usage(&error);
        print_json(failure.error, failure.message);
    }
    error.exit()
}

fn classify(error: &anyhow::Error) -> (u8, &'static str) {
    match error.downcast_ref::<Failure>() {
        Some(failure) => (failure.exit, failure.error),
        None if error.is::<Invalid>() => (2, "bad_request"),
        None if error.is::<Unavailable>() => (3, "unavailable"),
        None if error.is::<OrderRefused>() => (1, "bad_request"),
        None => (1, "io"),
    }
}

fn print_json(error: &str, message: String) {
    // Standard error has the message already, should standard output be closed.
    let _ = Output::new(true).print(&json!({"ok": false, "error": error, "message": message}), "");
}
