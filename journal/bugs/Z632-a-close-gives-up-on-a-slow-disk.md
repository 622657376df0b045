# A close gives up on a slow disk, and the samples then exit with 0

Status: open
Found by: the second tester of the fixes of the stores and of healing

**How it showed.** A disk needed longer than the timeout to read a volume's logs, and had damaged one. `kv` exited with 0 and no word, and the next boot was `corrupt`. Release 0.7 ends the same way, since it read only the cache.

**Cause.** The fix of Z583 counts a read's progress only for a boot. The samples pass over a close's `unavailable`.

**Fix to try.** Count a close's read as progress too, and have the samples exit with 3 if their files are unchecked.

**Test.** None yet. It needs a slow block device.
