# A late disk that held only a successor's logs stopped no plan

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** A plan was drafted from old copies while one seat's disk was not mounted. That disk held no old log, but it held the log of an earlier successor with acked writes.
It was mounted and read before anyone signed, and `recover` went on with the plan. Under a waiver, that successor could be one that had served.

**Cause.** A saved plan was weighed only against logs of the identity being recovered. The files of later identities counted only when a plan was drafted.

**Fix.** Each step also compares the later identities that a seat shows with those that it showed to the plan. See [the disk that a recovery node has now](../present-disks.md).

**Tests.** `a_late_disk_with_only_a_better_successors_logs_stops_the_plan_that_would_drop_it`, `a_waiver_does_not_go_back_on_a_successor_that_served_once_a_late_disk_shows_it` and `a_successors_files_stop_a_plan_just_if_they_are_new_and_may_hold_more`.
