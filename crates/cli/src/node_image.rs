//! `tallyguard-node`: the image that a mesh's nodes run.
//!
//! Every crate that this file names is measured and trusted, and a test holds it to a list.

mod aborts;
mod allocator;

use std::process::ExitCode;
use tallyguard_enclave::DefaultPlatform;

fn main() -> ExitCode {
    let args: Vec<_> = std::env::args_os().skip(1).collect();
    if args == ["enclave", "node"] {
        #[cfg(target_env = "gnu")]
        keep_to_built_in_resolvers();
        aborts::stop_the_node_in_order();
        allocator::keep_large_blocks_off_the_heap();
        return tallyguard_node::main(DefaultPlatform::default());
    }
    if args == ["--version"] {
        println!("tallyguard-node {}", env!("CARGO_PKG_VERSION"));
        return ExitCode::SUCCESS;
    }
    eprintln!(
        "This is the enclave image of a mesh node, which only a platform can launch. Sign it with \
         `tallyguard manifest node`, and run it with `tallyguard node`."
    );
    ExitCode::from(2)
}

/// Otherwise glibc would load the shared libraries that the host's `nsswitch.conf` names, which
/// are not measured. These two sources of host names are part of glibc itself.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn keep_to_built_in_resolvers() {
    use std::ffi::{c_char, c_int};
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
    }
    // SAFETY: both strings are static and end with a NUL, and no other thread exists yet.
    let result = unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
    assert_eq!(result, 0, "glibc knows the hosts database");
}
