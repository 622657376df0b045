//! This binary is also the enclave image. A manifest's signed arguments choose what it does.

use std::process::ExitCode;

/// What `tallyguard enclave NAME` runs. Started by hand, each finds no platform and exits.
pub fn entry() -> Option<fn() -> ExitCode> {
    let args: Vec<_> = std::env::args_os().skip(1).collect();
    match &args[..] {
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
