//! Lets a node stop in good order when it aborts. Stable Rust has no hook for a failed allocation.

#[allow(unsafe_code)]
pub fn stop_the_node_in_order() {
    use signal_hook::{consts::SIGABRT, low_level::register};
    // SAFETY: the handler uses only atomics, `gettid`, `send`, `nanosleep` and `_exit`.
    unsafe { register(SIGABRT, tallyguard_node::stop_after_abort) }
        .expect("SIGABRT can have a handler");
}
