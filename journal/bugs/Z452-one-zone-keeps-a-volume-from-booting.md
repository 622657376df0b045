# One zone keeps a volume from booting in the others

Status: open
Found by: a tester of the stores' trust

**How it shows.** An owner skipped one zone, which then fetched from the owner's slow store, though the third was idle. Boots failed for 73 s. Beside
a busy owner that skips a zone, up to half of the boots end `unavailable`.

**Cause.** A fetch leaves a peer only if one piece takes over 2 s. A store that reads a later head answers `Passed`, and the boot starts again, though
a fetch would have given its receipt.

**The fix to try.** Race a second zone into a separate draft. Taking only late pieces from it is unsafe, since files are checked whole. Let a boot
that has one zone's receipt keep its question for 2 s.

**Tests.** None yet.
