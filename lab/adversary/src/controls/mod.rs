//! Enclave programs that are wrong on purpose, to show that the attacks have teeth.

mod careless_kv;
mod hopeful_kv;
mod sealed_limiter;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::process::ExitCode;
use tallyguard_protocol::planted::Bug;

pub const SEALED_LIMITER: &str = "sealed-limiter";
pub const CARELESS_KV: &str = "careless-kv";
pub const HOPEFUL_KV: &str = "hopeful-kv";

/// The bugs that [`plant`] knows.
const PLANTABLE: [Bug; 7] = [
    Bug::OneReceiptIsEnough,
    Bug::AnyTwoStoresWillDo,
    Bug::AnyReceiptCounts,
    Bug::LinkTakesAnyStore,
    Bug::OlderGroupMayClaim,
    Bug::OneStoreSizesTheLog,
    Bug::StoreMendsUnchecked,
];

/// The name under which `tallyguard enclave` runs `entry` with `bug`, in a build for tests.
pub fn with_bug(entry: &str, bug: Bug) -> String {
    format!("{entry}+{bug:?}")
}

/// Plants in this process the bug that such a name has, and returns the entry's own name.
pub fn plant(name: &str) -> &str {
    let entry = name.split_once('+').map_or(name, |it| it.0);
    let bug = PLANTABLE.into_iter().find(|&bug| with_bug(entry, bug) == name);
    if bug.is_some_and(Bug::plant_for_good) { entry } else { name }
}

/// The `main` of the control called `name`.
pub fn entry(name: &str) -> Option<fn() -> ExitCode> {
    match name {
        SEALED_LIMITER => Some(|| serve(sealed_limiter::Limiter::boot, |it, ask| it.answer(ask))),
        CARELESS_KV => Some(|| serve(careless_kv::Cached::boot, |it, ask| it.answer(ask))),
        HOPEFUL_KV => Some(|| serve(hopeful_kv::Hopeful::boot, |it, ask| it.answer(ask))),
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
