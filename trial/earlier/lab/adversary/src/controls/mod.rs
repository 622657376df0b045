//! Enclave programs that are wrong on purpose, to show that the attacks have teeth.

mod careless_kv;
mod sealed_limiter;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::process::ExitCode;

pub const SEALED_LIMITER: &str = "sealed-limiter";
pub const CARELESS_KV: &str = "careless-kv";

/// The `main` of the control called `name`.
pub fn entry(name: &str) -> Option<fn() -> ExitCode> {
    match name {
        SEALED_LIMITER => Some(|| serve(sealed_limiter::Limiter::boot, |it, ask| it.answer(ask))),
        CARELESS_KV => Some(|| serve(careless_kv::Cached::boot, |it, ask| it.answer(ask))),
        _ => None,
    }
}

/// Speaks as the samples do: one line for the boot, then one for each request.
fn serve<P, R: DeserializeOwned>(
    boot: fn() -> Result<P>,
    answer: fn(&mut P, R) -> Result<Value>,
) -> ExitCode {
    let booted = boot();
    say(booted.as_ref().map(|_| json!({})));
    let Ok(mut program) = booted else { return ExitCode::FAILURE };
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let request = serde_json::from_str(&line).map_err(anyhow::Error::from);
        say(request.and_then(|request| answer(&mut program, request)));
    }
    ExitCode::SUCCESS
}

fn say(outcome: Result<Value, impl std::fmt::Display>) {
    let ok = outcome.is_ok();
    let mut line = outcome.unwrap_or_else(|error| json!({"message": error.to_string()}));
    line["ok"] = ok.into();
    println!("{line}");
}
