//! The sample enclave programs, written on the public SDK and the crates beside it.
//!
//! Each is one function from a request to an answer. They share a loop that speaks JSON lines, and
//! `limiter` and `vault` can speak HTTPS in its place.
#![forbid(unsafe_code)]

mod args;
mod kv;
mod limiter;
mod requests;
mod serve;
mod service;
mod sql;
mod stored;
mod vault;
pub mod verifier;

pub use args::check_args;

use std::process::ExitCode;

/// A program's `main`, for an enclave to run.
pub type EntryPoint = fn() -> ExitCode;

const SAMPLES: [(&str, EntryPoint); 4] = [
    ("kv", || serve::main(kv::answer)),
    ("limiter", || service::main(limiter::boot())),
    ("sql", || serve::main_of_batches(sql::program())),
    ("vault", || service::main(vault::boot())),
];

pub fn sample(name: &str) -> Option<EntryPoint> {
    SAMPLES.iter().find(|(sample, _)| *sample == name).map(|&(_, entry)| entry)
}
