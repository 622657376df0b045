# A hung owner kept its segments' room, and shortened values kept theirs

Status: fixed

Found by: a tester of large volumes

**How it showed.** Beside a hung owner, its successor's overwrites of 293 MiB failed on a disk of 620 MiB. And once a short value had been put over each of 5,000 long ones, 10 MiB of data went on taking over 1 GiB.

**Cause.** The old owner held its segments open, and the successor only unlinked them. And the plan of merges weighed a deletion by what it frees, but any other entry by its own size.

**Fix.** A launch that opens segments posts a notice. While another's is there, a removed segment is emptied, as logs already were, unless it has another name or its room does not matter. A check takes a segment that was
removed meanwhile for missing, and not for damaged.

Runs of far shorter entries are merged into the oldest once they could have replaced two fifths of it. That is a guess. Each one in a row that frees little makes the next need four times as many entries.

**Tests.** `nor_of_the_segments_that_it_has_read`, in `crates/program/sdk/src/os/directory.rs`. `values_that_are_shortened_give_their_room_back_on_a_roomy_disk` and the test after it, in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** One more system call for each removed segment. A volume with many short values between long ones may make a needless full merge or two in each launch.

**Rejected.** To weigh every entry as one of the oldest run's would have such a volume rewritten at every spill.

**What its tester tried.** Not tried.
