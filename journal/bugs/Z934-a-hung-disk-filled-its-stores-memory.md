# A hung disk filled its store's memory

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** With three busy volumes, a store whose disk hung grew from 56 to 862 MiB in two minutes.

**Cause.** The limit on unwritten bytes belonged to the link. The owner dropped that and dialled again, and each new file began another write that never ended.

**Fix.** A volume begins no write while 8 MiB are outstanding. What then waits belongs to its link, and goes with that. With that alone the store still grew by 12 MiB a minute, since each
file kept the room of its emptied queue. That is now freed too, and the store stays at 118 MiB for four minutes, as it does with a well disk. No test covers that second part.

**Test.** `a_hung_disk_is_given_a_bounded_number_of_bytes_however_often_the_owner_dials`.

**Cost.** None on a well link, whose window is 4 MiB. The bound is for each volume, so it grows with the number of busy ones.

**What its tester tried.** Its script passes, at 137 MiB after two minutes.
