# A bare boot on a lagging, incomplete copy fenced its owner

Status: fixed. The second fix below and its tests went with [the waits for mirrors](../standbys.md#what-went), and the last took their place.

Found by: a tester of the fixes to the SDK.

**How it showed.** A mirror ran 100 ms behind, and never had the data file. Each boot on it fenced the owner and ended `corrupt`.

**Cause.** A look that ended `stale` counted towards a fence. The key-value loader has replayed the whole disk by then, but the bare API says
it from the names alone. Release 0.3 has the same rule. By reading, its pause of 100 ms before each look hid that at so short a lag, and H37 dropped the pause
for a disk that has just been ahead.

**Fix.** The caller tells `Claimant::judge` whether its check was whole. On the bare API, only a verified state is.

**Test.** `a_copy_that_lags_and_lacks_a_file_that_the_loader_needs_fences_nobody`, in `crates/sdk/tests/bare/boots.rs`.

## A whole copy that lags

That fix made a bare boot end `unavailable` on a whole copy that stayed more than about 100 ms behind. Each look was against a head newer than the copy.
Release 0.3 fenced the owner unverified, and booted.

**Fix.** On both APIs, a boot keeps the heads that it reads. While the disk is behind and growing, it checks the oldest head that the disk has not passed. Such
looks cost no attempt, for up to the timeout. With a lag of 2 s, 4 boots of 4 succeeded, and none of 4 with 0.3.

**Tests.** `a_takeover_ends_on_a_whole_copy_that_always_lags` and the one after it, and `a_claimant_waits_for_its_copy_though_that_lags_far`.

**Cost.** A copy that lags, grows and never verifies is refused only after the timeout, where it took under 2 s.

**What that fix left.** A bare state can be verified only against a head, and a boot reads ten a second. A mirror that takes snapshots of a much faster owner may
have none of them. With a snapshot every 0.3 s and up to a thousand writes a second, 3 boots of 8 succeeded, and 2 of 8 with 0.3. With one every 50 ms, 16 of 16
did, and 7 of 16.

**What failed.** Keeping only one head until the copy had passed it. Each miss then cost a whole lag, and 1 boot of 4 succeeded where 0.3 had 3. Syncing for a claim on a head that was known to
be old: `cp -u` rewrote the log meanwhile, and 2 key-value boots of 10 ended `io`.

**Rejected.** Bringing the pause back, which leaves the fence at any longer lag. Reading heads without a pause, each of which is an entry in the cell's log.

## The refusal as `stale`

Release 0.5 refused a sound mirror at once, with an alarm that looks like a rollback.

**Fix.** A boot follows a copy that grows, for its timeout. It claims as soon as the copy has the head, and otherwise ends `unavailable`. It never fences from a copy that lags.

**Tests.** `a_claimant_waits_for_a_sound_copy_that_lags` and the one before it, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** An old copy is refused a tick later, or 1.5 s later beside a busy owner. A mirror whose owner never pauses for as long as the lag does not boot.

**What its tester tried.** The last fix holds beside a quick writer, but not beside one that writes twice a second (X265).
