# Short records over a long one that was taken back end a bare instance

Status: fixed

Found by: a tester of the fix of J26. Release 0.3 does not have it, since it never compared a log's end.

**How it shows.** A program appends a long record that it never advances to, seeks back, and goes on with short ones. A few syncs later it ends `io`,
"has been overwritten". Nothing is lost. It goes on if it first cuts the long record off, or zeroes it.

**Cause.** The next advance takes the rest of the long record for data, and later syncs compare its last 16 bytes.

**Test.** `known_issue_short_records_may_be_written_over_a_long_one_that_was_never_advanced_to`, in `crates/sdk/tests/bare/writes.rs`, is expected to fail.
`short_records_may_follow_a_long_one_that_was_cut_off_or_zeroed` shows both ways round it.

**Rejected.** No fix was built, since the SDK cannot tell where the program's data ends. The file's position says nothing of a program that uses `pwrite`, or reads
its log, so the check could cover too little, as in [J29](J29-a-successor-acked-on-a-cut-log.md). Without the comparison, a state is acked after a backup has been
copied over its log. A length as an argument of `include` would do, but is a new API that programs of 0.3 do not call.

**Weighed again.** fanotify [now says](X102-damage-during-an-owners-own-write.md) whether another process wrote, so a change by the program itself could be believed. But the SDK would then also ack
after a program has overwritten its acked records by mistake, or wherever fanotify is silent. That trades a stop for a lost volume, so the stop stays.

**Remembering the long record** fails too. The SDK could note what lies past the log's end when a draft begins, and take the part that the draft leaves unchanged for rubbish. But a program may
append a body, begin a draft, and then fill in a header with its counter. Its file goes through the same bytes, and its body is data, which would go unchecked.

**Since release 0.7.** A program cannot seek in [the writer that hashes](../bare-writer.md), and `take_back` cuts the long record off. The test is `short_records_may_follow_a_long_one_that_was_taken_back` in `crates/sdk/tests/bare/appends.rs`.
