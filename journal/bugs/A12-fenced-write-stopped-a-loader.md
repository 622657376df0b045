# A fenced instance's file stopped its successor's loader

Status: partly fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A loader took the newest file of each label up to the head. An old instance tried one write in the shared
directory, and was fenced. Once the successor had written, that file was below the head, and the boot was `corrupt`.

**Cause.** A boot removed only the unacked files that it had listed before its claim, and nothing recorded which counters
a claim had jumped over. A draft that was passed over but still referenced left its files in the same way.

**Fix.** Before its first advance a launch syncs a sealed record of the gaps of its own claim and of earlier ones. A boot
hides and removes the files in them. Beginning a draft removes the files of earlier ones that were not advanced to, those
can create no more, and the next sync makes the removal durable.

**Tests.** `crates/sdk/tests/bare/strays.rs`.

**Cost.** One more file in a bare directory, of 16 bytes for each launch that wrote, and two more syncs in a launch's first
write. Release 0.3 ignores the file. The record keeps 4,096 gaps, so an instance that outlives as many writing successors
can still leave a file. Nothing shows the gaps of claims that 0.3 made and wrote past.

**Rejected.** Having the fenced instance remove its files when it is refused: it may be killed first, or never get an answer.
Recording the live files in place of the gaps: a boot on an incomplete copy would then condemn an acked file.

**What is left.** A stray in the gap of a claim that 0.3 made, and wrote past, is still listed.
`known_issue_a_stray_stays_if_its_gap_was_never_recorded` in the same file shows it. So is one from an instance that outlives 4,096
writing successors, as `known_issue_a_gap_is_kept_however_many_launches_follow` in `bare/gaps.rs` shows. The record is rewritten at each launch, so it needs a bound.

**Why no release can mend that.** Take an instance of 0.3 whose head is *h*. It syncs a file for state *h* + 1, and asks to advance.

1. The advance lands. A successor claims on *h* + 1, gives up *n* drafts, and then saves two states.
2. The claim comes first. The successor claims on *h*, gives up *n* + 1 drafts, and then saves two states.

In both, the second state replaces the first one's file, whose name was the only record of the head that the claim was made on. A claim
jumps by a fixed amount, so the second state has the same counter and the same name in both. The old file's name and bytes are the
same too, since they were fixed before the histories parted. The program's bytes for the head may differ, but the SDK cannot read them.

That leaves the mesh's epoch, which differs by one. The next claim replaces it, and any launch of 0.3 may have made that. From then
on the SDK sees the same in both histories. The file is acked data in the first and a stray in the second, so any rule that
hides it loses data. Only the program's own state can tell, and a loader that opens just the files which its state names is not affected.
