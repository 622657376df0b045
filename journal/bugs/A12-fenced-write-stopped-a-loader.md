# A fenced instance's file stopped its successor's loader

Status: fixed, but for gaps that an earlier release never recorded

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
`a_stray_stays_if_its_gap_was_never_recorded` in the same file asserts that limit.

**Why no release can mend that.** Take an instance of 0.3 whose head is *h*. It syncs a file for state *h* + 1, and asks to advance.

1. The advance lands. A successor claims on *h* + 1, gives up *n* drafts, and then saves two states.
2. The claim comes first. The successor claims on *h*, gives up *n* + 1 drafts, and then saves two states.

In both, the second state replaces the first one's file, whose name was the only record of the head that the claim was made on. A claim
jumps by a fixed amount, so the second state has the same counter and the same name in both. The old file's name and bytes are the
same too, since they were fixed before the histories parted. The program's bytes for the head may differ, but the SDK cannot read them.

That leaves the mesh's epoch, which differs by one. The next claim replaces it, and any launch of 0.3 may have made that. From then
on the SDK sees the same in both histories. The file is acked data in the first and a stray in the second, so any rule that
hides it loses data. Only the program's own state can tell, and a loader that opens just the files which its state names is not affected.

## A host that deleted the record

Nothing tied the record to the head, so a host could delete it and have the stray listed. It could also put back the file of a draft that was passed over.

**Fix.** A state's digest covers the end of its last gap. Each record has all that earlier ones had, so any that verifies is enough, and older ones can still go at once. Drafts that
made a file and were passed over are gaps too. Past 4,096 gaps the record lists the old counters that have files, and a state with no files says so in its digest. Files that those two rules hide
are kept and still open by name, so an incomplete copy condemns nothing.

**What failed.** The record became a needed file, and the boot did not sync it with the others. `test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh` caught that.

**Rejected.** A digest over the list of live files. Retired files linger after a crash, so the boot would have to guess which subset was meant.

**Cost.** This is a new format of digest, which 0.5 cannot verify. A directory that lacks its record is `corrupt`. The write after a draft that was passed over takes two more syncs.

**Tests.** `a_host_that_withholds_the_latest_record_of_the_gaps_gets_no_stray_listed` and `a_state_with_no_files_needs_no_record_and_its_loader_ends_on_no_stray` in `crates/sdk/tests/bare/strays.rs`, and `no_file_in_a_gap_is_listed_however_many_launches_follow` in `crates/sdk/src/bare/gaps.rs`.

**What its tester tried.** Bare volumes of 0.5 opened whole: one with dropped drafts and fenced writers, and one after 4,110 launches, even with a return to 0.5 before the first new ack. About 80 boots beside a busy owner that drops drafts all succeeded. But a boot did not sync the record that it now needs, so a power cut lost a volume that had just been moved (X100). Bare volumes of 0.4 were not tried.
