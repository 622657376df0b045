//! This binary is also the image of the sample programs, and it can be signed as a node too.
//! A manifest's signed arguments choose what it does.

use std::process::ExitCode;
use tallyguard_adversary::{controls, lying_store, test_node};
use tallyguard_enclave::DefaultPlatform;
use tallyguard_platform::shim;

/// What `tallyguard enclave NAME` or its shim runs. Started by hand, each finds no platform and exits.
pub fn entry() -> Option<fn() -> ExitCode> {
    let args: Vec<_> = std::env::args_os().skip(1).collect();
    match &args[..] {
        [only] if only == shim::ARGUMENT => Some(shim::main),
        [first, name] if first == "enclave" => match controls::plant(name.to_str()?) {
            "node" => Some(|| {
                crate::aborts::stop_the_node_in_order();
                crate::allocator::keep_large_blocks_off_the_heap();
                tallyguard_node::main(DefaultPlatform::default())
            }),
            "store" => Some(|| tallyguard_store::main(DefaultPlatform::default())),
            "slow-store" => Some(tallyguard_bench::become_slow_store),
            "verify" => Some(tallyguard_samples::verifier::main),
            name => tallyguard_samples::sample(name)
                .or(controls::entry(name))
                .or(lying_store::entry(name))
                .or(test_node::entry(name).inspect(|_| crate::aborts::stop_the_node_in_order())),
        },
        [first, name, ..] if first == "enclave" && name == "mount" => Some(tallyguard_mount::main),
        [first, name, ..] if first == "enclave" => tallyguard_samples::sample(name.to_str()?),
        _ => None,
    }
}
