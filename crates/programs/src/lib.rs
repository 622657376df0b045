//! The sample enclave programs, written on the public SDK and its SQLite adapter alone.
//!
//! Each is one function from a request to an answer. They share a loop that speaks JSON lines.
#![forbid(unsafe_code)]

mod kv;
mod limiter;
mod requests;
mod serve;
mod sql;
mod stored;
mod vault;
pub mod verifier;

use std::process::ExitCode;

/// A program's `main`, for an enclave to run.
pub type EntryPoint = fn() -> ExitCode;

const SAMPLES: [(&str, EntryPoint); 4] = [
    ("kv", || serve::main(kv::answer)),
    ("limiter", || serve::main(limiter::program())),
    ("sql", || serve::main_of_batches(sql::program())),
    ("vault", || serve::main(vault::answer)),
];

pub fn sample(name: &str) -> Option<EntryPoint> {
    SAMPLES.iter().find(|(sample, _)| *sample == name).map(|&(_, entry)| entry)
}
