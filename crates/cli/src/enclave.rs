//! This binary is also the enclave image. A manifest's signed arguments choose what it does.

use std::process::ExitCode;
use tallyguard_platform::shim;

/// What `tallyguard enclave NAME` or its shim runs. Started by hand, each finds no platform and exits.
pub fn entry() -> Option<fn() -> ExitCode> {
    let args: Vec<_> = std::env::args_os().skip(1).collect();
    match &args[..] {
        [only] if only == shim::ARGUMENT => Some(shim::main),
        [first, name] if first == "enclave" => match name.to_str()? {
            "node" => Some(tallyguard_node::main),
            "verify" => Some(tallyguard_programs::verifier::main),
            name => {
                tallyguard_programs::sample(name).or(tallyguard_adversary::controls::entry(name))
            }
        },
        _ => None,
    }
}
