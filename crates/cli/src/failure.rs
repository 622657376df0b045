//! How an error becomes an exit code, and an `error` value under `--json`.

use crate::output::Output;
use serde_json::json;
use std::fmt::Display;
use tallyguard_ops::manifests::WrongProgram;
use tallyguard_ops::{Invalid, Unavailable};
use tallyguard_protocol::order::OrderRefused;
use tallyguard_sdk::Code;

const EXIT_USAGE: u8 = 2;

/// An error with an exit code of its own. Any other error exits 1, as `io`.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    exit: u8,
    code: Code,
    message: String,
}

impl Failure {
    /// Exits as a program that failed with `code` would.
    pub fn new(code: Code, message: impl Display) -> Self {
        Self { exit: code.exit_code(), code, message: format!("{message:#}") }
    }

    /// Bad arguments, config or workload.
    pub fn usage(message: impl Display) -> Self {
        Self { exit: EXIT_USAGE, ..Self::new(Code::BadRequest, message) }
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
    let (exit, code) = classify(error);
    tallyguard_serve::logging::say(format_args!("error: {error:#}"));
    if output.json {
        print_json(code, format!("{error:#}"));
    }
    exit
}

pub fn exit_on_bad_arguments(error: clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
        let failure = Failure::usage(&error);
        print_json(failure.code, failure.message);
    }
    error.exit()
}

fn classify(error: &anyhow::Error) -> (u8, Code) {
    let as_a_program = |code: Code| (code.exit_code(), code);
    match error.downcast_ref::<Failure>() {
        Some(failure) => (failure.exit, failure.code),
        None if error.is::<Invalid>() => (EXIT_USAGE, Code::BadRequest),
        None if error.is::<Unavailable>() => as_a_program(Code::Unavailable),
        None if error.is::<WrongProgram>() => as_a_program(Code::WrongProgram),
        None if error.is::<OrderRefused>() => as_a_program(Code::BadRequest),
        None => as_a_program(Code::Io),
    }
}

fn print_json(code: Code, message: String) {
    // Standard error has the message already, should standard output be closed.
    let _ = Output::new(true).print(&json!({"ok": false, "error": code, "message": message}), "");
}
