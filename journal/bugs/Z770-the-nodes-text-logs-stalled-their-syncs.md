# The nodes' text logs stalled their syncs

Status: fixed
Found by: four runs of `bad-day.toml`, which each stalled between 582 and 591 s. The review of 0.7's speed guessed the cause.

**Cause.** Every node logs each claim in 322 bytes, and nothing synced those lines. The kernel writes a file back once its first unwritten page is `vm.dirty_expire_centisecs` old, which was 600 s on those machines.
All nodes had started together, so about 90 MB reached the disk at once, and every voter's sync waited behind it.

**Fix.** A process syncs its log after every 256 KiB, on a thread of its own. Under systemd the log is the journal's, so `deploy/journald.conf` has that synced each second.

**Test.** `a_growing_log_is_synced_and_a_sync_that_hangs_loses_no_line`. [The journal](../bad-day.md#the-stall-near-590-s) has the experiment, the options and the cost.
