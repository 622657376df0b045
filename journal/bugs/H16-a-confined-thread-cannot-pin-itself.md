# A limited key's program could not pin a thread by its id

Status: partly fixed

Found by: a tester of the fixes to the node and the platform

**How it showed.** `pthread_setaffinity_np(pthread_self(), ...)` failed with `ENOSYS` under a limited key. It worked on 0.3.

**Cause.** glibc passes the thread's id, and [F85](F85-confined-program-pins-other-processes.md) allowed only 0.

**Fix.** The process's own id is allowed too, which mends its first thread.

**Still open.** Any other thread, by its id. A filter cannot tell those ids from a node's. A PID namespace needs privileges that a
platform may lack. Having the shim judge each call needs a seccomp listener, which `seccompiler` does not offer, and which the kernel
refuses where a container's runtime has one. Neither was built. F85 was worse, so it stays. `sched_setaffinity(0, ...)` works in every
thread.

**Tests.** `a_limited_keys_enclave_pins_its_first_thread_by_its_id`, and
`known_issue_a_limited_keys_enclave_cannot_pin_a_later_thread_by_its_id`, in `crates/platform/tests/hostile_host/escapes.rs`.

**Cost.** The C library's wake on a warm core is lost for those threads; that was not measured.
