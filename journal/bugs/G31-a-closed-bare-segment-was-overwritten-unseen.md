# A closed segment of a bare log was overwritten unseen

Status: fixed

Found by: a tester of the second fixes to the SDK.

**How it showed.** A log was kept in segments that were filled with zeros. A backup of the active segment was copied over it
after it had been closed. The next write was acked, and then no disk booted.

**Cause.** The fix of F06 compared the end of a closed file's data only while its first zeros were not used up. For other files it
trusted the length, which shows nothing when the backup has zeros in place of the later records.

**Fix.** The shortcut is gone. Each sync compares the last 16 bytes of data of every file in use.

**Test.** `an_overwritten_segment_is_noticed_after_its_records_have_used_up_its_zeros` in `crates/sdk/tests/bare/writes.rs`.
The known-issue test of A01 lost a file's last bytes, which is now noticed. It now loses bytes in the middle, and still shows A01.

**Cost.** Each sync opens and reads every closed file in use, one at a time, where it only looked most of them up. This was not
timed. A change that keeps a file's length and those 16 bytes is still found only by the next boot.

**Rejected.** Remembering whether a file ever ended in zeros. A later launch cannot know that.

A tester then timed it once, on a busy machine: with 3,000 closed files an append went from 9 to 26 ms. It also caused G52.
