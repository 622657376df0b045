# Refused writes starved the spill that would have made their room

Status: fixed

Found by: a tester of [the rule for room](../room.md)

**How it showed.** A mount filled an ext4 of 350 MiB. In the middle of its first spill nothing moved any more. Clients that tried again did the same to a merge.

**Cause.** Each refusal queued a question for the disk on the spill's thread. On a full ext4 each question was slow, since it tried to grow the reserve, and such a try fails only after a commit of the journal.

**Fix.** One question is open at a time, and the reserve tries for no more than is free.

**Test.** `refused_writes_ask_the_disk_one_question_at_a_time`, in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** None.

**What its tester tried.** The mount's script passes three times, on 335 and 350 MiB, and with the retrying clients puts were taken again after 9 s. A mount kept its files' checksums over several launches on a tight ext4 and a roomy XFS, and `rm` freed the full one. I did not try three copies or signed space.
