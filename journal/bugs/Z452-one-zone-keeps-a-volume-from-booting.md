# One zone keeps a volume from booting in the others

Status: open
Found by: a tester of the stores' trust

**How it shows.** An owner skipped one zone, which then fetched from the owner's slow store, though the third was idle. Boots failed for 73 s. In release 0.7, up to half of the boots beside a busy owner that skipped a zone also ended `unavailable`.
That no longer shows, in 48 real boots or in the simulator, though no change was aimed at it.

**Cause.** A fetch leaves a peer only if one piece takes over 2 s. A store that reads a later head answers `Passed`, and the boot starts again, though
a fetch would have given its receipt.

**The fix to try.** Race a second zone into a separate draft. Taking only late pieces from it is unsafe, since files are checked whole. Let a boot
that has one zone's receipt keep its question for 2 s.

**Test.** `known_issue_a_store_mends_from_a_quick_peer_and_not_from_a_slow_one`.
