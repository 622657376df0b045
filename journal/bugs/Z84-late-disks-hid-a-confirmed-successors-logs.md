# Late disks hid a confirmed successor's logs, and nothing said so

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** A successor of old copies was confirmed, and the true disks were then mounted on two of three seats. The cell could not go back, and every plan from the successor failed with "too few logs".

**Cause.** A founder leaves as soon as it sees an unread log, which is mostly before its own log has moved to that disk. The successor's logs stayed in the directories that the mounts covered.

**Fix.** The error and the checklist say to put the earlier disks back, after which the recovery goes on. A founder that first waited for its log to move would never leave a full or hung disk.

**Tests.** `a_confirmed_successor_whose_logs_late_disks_have_hidden_leaves_a_way_on`.
