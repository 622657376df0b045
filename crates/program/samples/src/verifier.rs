//! Checks a disk against the mesh's head without claiming the volume, and prints one line.

use crate::serve::{boot_failure, write_line};
use serde_json::json;
use std::process::ExitCode;
use tallyguard_sdk::{Code, blocking};

pub fn main() -> ExitCode {
    let verified = tallyguard_sdk::enter().and_then(blocking::verify_in);
    let (line, exit) = match &verified {
        Ok(found) => (json!(found), 0),
        Err(error) => (boot_failure(error), error.code().exit_code()),
    };
    let written = write_line(&mut std::io::stdout(), verified.is_ok(), line);
    written.map_or(Code::Io.exit_code(), |()| exit).into()
}
