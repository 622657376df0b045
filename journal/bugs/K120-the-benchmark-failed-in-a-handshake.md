# The benchmark failed in a handshake, and two boots ended `unavailable`

Status: open for the two boots and the hang, which did not recur, and whose causes are not known. The handshake is fixed.

Found by: the twelfth check. Its drivers and logs were not kept.

## The handshake

**How it showed.** We repeated recoveries under `bench --mesh --host-disk none`, on release 0.5. It exited 1 with an error of the handshake in two ways, though no promise had broken.

**Causes.** Both were in the benchmark's bare sessions. The SDK tries again in each case.

1. A first boot met a successor that was not yet activated. Only later boots waited for that. This is what the check had guessed.
2. A second recovery came between a welcome and its activation.

**Fix.** Every boot waits, and the second case starts a new launch. That showed two more faults of the same judge. It did not allow for a first claim whose answer a recovery had cut off.
And it wanted a new generation for each claim after news of a recovery, though the news can come after the first claim there. It now wants the generation that the news named.

**Tests.** `the_first_boots_of_bare_sessions_wait_for_a_recovery_to_end`, in `crates/cli/tests/cluster/bench/running.rs`, and those in `lab/bench/src/driver/program.rs`. The second cause is a race with no test.
After the fix, six runs with a recovery amid the first boots were clean, and so were four with six recoveries each.

**Cost.** A run against a successor that is never activated waits until it is stopped. It did so already after a recovery in mid-run, which may be the try that hung.

## The two boots

They were in *Near majority*, seed 000, whose links one Python process carried. We repeated its kinds of fault on release 0.5, with links in the kernel: kills, pauses, cuts and recoveries among five voters, beside a benchmark at 25,000 writes a second.
In 110 s at a load of 95, 1,104 boots succeeded. Five ended `unavailable`, and the judge found a fault for each. That fits the check's explanation, and does not prove it.

**What to try.** Keep the logs of every check, so that such a boot can be traced. No test shows it, since it has never been repeated.
