//! How an error becomes an exit code, and an `error` value under `--json`.

use crate::output::OutputMode;
use serde_json::{Value, json};
use std::fmt::Display;
use std::io;
use tallyguard_ops::asking::attendance::Missing;
use tallyguard_ops::manifests::WrongProgram;
use tallyguard_ops::{Invalid, Unavailable};
use tallyguard_platform::LaunchError;
use tallyguard_protocol::founding::DraftError;
use tallyguard_protocol::order::OrderRefused;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_recovery_rules::SuccessionError;
use tallyguard_sdk::Code;

const EXIT_FAILED: u8 = 1;
const EXIT_USAGE: u8 = 2;
/// The command has done what it can, and goes on once the root holders have signed a file.
pub const EXIT_AWAITS_ROOTS: u8 = 6;

/// An error with an exit code of its own.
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
pub fn report(error: &anyhow::Error, output: OutputMode) -> u8 {
    if let Some(&Exit(exit)) = error.downcast_ref() {
        return exit;
    }
    tallyguard_daemon::logging::say(format_args!("error: {error:#}"));
    if output.json {
        print_json(error);
    }
    classify(error).0
}

/// Prints what some cells gave, and then fails if others are `missing`.
pub fn print_partial(
    mut report: Value,
    text: impl Display,
    missing: &Missing,
    output: OutputMode,
) -> anyhow::Result<()> {
    report["missing"] = json!(missing.names());
    print_beside(report, text, missing.check(), output)
}

/// Prints a result, and then fails if `outcome` is an error, whose fields the JSON gets too.
pub fn print_beside(
    mut report: Value,
    text: impl Display,
    outcome: anyhow::Result<()>,
    output: OutputMode,
) -> anyhow::Result<()> {
    let error = outcome.err();
    if let Some(Value::Object(fields)) = error.as_ref().map(to_json) {
        fields.into_iter().for_each(|(field, value)| report[field] = value);
    }
    output.print(&report, text)?;
    error.map_or(Ok(()), |error| Err(Exit(self::report(&error, OutputMode::new(false))).into()))
}

pub fn exit_on_bad_arguments(error: clap::Error) -> ! {
    crate::service::output::exit_on_bad_arguments(&error, || {
        print_json(&Failure::usage(&error).into())
    })
}

/// The exit code, and the `error` value if one says more than that the command failed.
fn classify(error: &anyhow::Error) -> (u8, Option<Code>) {
    let as_a_program = |code: Code| (code.exit_code(), Some(code));
    let is_refusal = error.is::<OrderRefused>()
        || error.is::<DraftError>()
        || error.is::<Untrusted>()
        || matches!(error.downcast_ref(), Some(SuccessionError::Draft(_)));
    match error.downcast_ref::<Failure>() {
        Some(failure) => (failure.exit, Some(failure.code)),
        None if error.is::<Invalid>() => (EXIT_USAGE, Some(Code::BadRequest)),
        None if error.is::<Unavailable>() => as_a_program(Code::Unavailable),
        None if error.is::<WrongProgram>() => as_a_program(Code::WrongProgram),
        None if is_refusal => as_a_program(Code::BadRequest),
        None if error.is::<SuccessionError>() => (EXIT_USAGE, Some(Code::BadRequest)),
        None => match error.downcast_ref::<LaunchError>() {
            Some(launch) => as_a_program(code_of_launch(launch)),
            None if error.chain().any(|cause| cause.is::<io::Error>()) => as_a_program(Code::Io),
            None => (EXIT_FAILED, None),
        },
    }
}

pub fn code_of_launch(error: &LaunchError) -> Code {
    match error {
        LaunchError::NoPlatform(_) | LaunchError::NoAnswer(_) => Code::Unavailable,
        LaunchError::Untrusted(_)
        | LaunchError::WrongImage { .. }
        | LaunchError::WrongFile { .. } => Code::NotAttested,
        LaunchError::Io(_) => Code::Io,
    }
}

pub fn to_json(error: &anyhow::Error) -> Value {
    let code = classify(error).1.map_or(json!("failed"), |code| json!(code));
    json!({"ok": false, "error": code, "message": format!("{error:#}")})
}

/// One cell's failure, in the report of a command for several.
pub fn of_cell(cell: &str, error: &anyhow::Error) -> Value {
    let mut report = to_json(error);
    report["cell"] = cell.into();
    report
}

fn print_json(error: &anyhow::Error) {
    // Standard error has the message already, should standard output be closed.
    let _ = OutputMode::new(true).print(&to_json(error), "");
}

#[cfg(test)]
mod tests {
    use super::*;
    use anyhow::{Error, anyhow};

    #[test]
    fn only_a_failed_system_call_is_io() {
        let full = io::Error::from(io::ErrorKind::StorageFull);
        for (error, code) in [
            (Error::from(full), Some(Code::Io)),
            (Error::from(DraftError::NoLogs), Some(Code::BadRequest)),
            (Error::from(Untrusted::ForeignAuthority), Some(Code::BadRequest)),
            (anyhow!("the enclave was killed"), None),
        ] {
            assert_eq!(classify(&error.context("while doing it")), (EXIT_FAILED, code));
        }
    }
}
