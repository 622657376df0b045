# A launch that its platform's restart had cut short ended with exit code 1, and writes in doubt

Status: fixed

Found by: a tester of the fix of J61. It is in release 0.3.

**How it showed.** The platform was stopped just after it had started a launch's shim. `run` exited 1 in 9 runs of 20, and said that
unanswered writes were in doubt, though the enclave never had its credentials.

**Cause.** The host hears of its enclave before the handover. If the platform goes in between, the enclave is killed, and the host could
not tell that from a kill at any later time.

**Fix.** The platform tells the shim before it hands anything over. A shim that was never told says so to the host, after the exit status.
`run` then exits 3 with that reason. The first case now ends with 0 or 3 in 100 runs of 100.

The platform can still die between telling the shim and the handover, which are two sends in a row. The enclave then finds its socket shut, and says so to the shim with the stage `Abandoned`
before it ends. The other order of those sends could tell a host that an enclave had done nothing when it had.

**Test.** `a_launch_that_its_platform_left_says_so`, in `crates/platform/tests/hostile_host`. It fails if the shim says nothing.

**Cost.** One more message to the shim, and one to the host, which a host of 0.3 does not read.

**Rejected.** Telling the host of its enclave only after the handover, so that it could try again unseen. An enclave whose host had given up
would get credentials, and one that is slow to enter would hold up its launch.

Going by the byte that an enclave sends once it has its credentials. A program built with 0.4 or earlier sends none, and would be said to have done nothing.

**Test of the two sends.** `so_does_one_that_it_left_at_the_handover`. It replaces an expected failure whose enclave was killed with its handover waiting, which no stop of the platform brings about.
A program that was built with 0.7 or earlier still exits 1 at that moment.

**What the tester of its fix in 0.8 tried.** The platform was killed during each of 120 launches under systemd. Each exited 0 with its write saved, or 3 with nothing saved.
