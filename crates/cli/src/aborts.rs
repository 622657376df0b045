//! Lets a node stop in good order when it aborts. Stable Rust has no hook for a failed allocation.

#[allow(unsafe_code)]
pub fn stop_the_node_in_order() {
    // SAFETY: the handler uses only atomics, `getpid`, `send`, `nanosleep` and `_exit`. No fault
    // raises SIGABRT, so its `siginfo_t` names a sender.
    unsafe {
        signal_hook_registry::register_sigaction(libc::SIGABRT, |signal| {
            tallyguard_node::stop_after_abort(signal.si_pid())
        })
    }
    .expect("SIGABRT can have a handler");
}
