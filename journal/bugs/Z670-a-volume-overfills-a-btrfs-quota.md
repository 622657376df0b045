# A small volume sometimes overfilled a Btrfs quota, and then refused deletions

Status: fixed, though which of its routes the failing run took is not known
Found by: the project's own random test of full disks

**How it showed.** In one full run of the tests on a loaded machine, `kv` held 21 MiB under a quota of 24, where the rule for room should stop it at about 10. After a relaunch a deletion was `too_large`. The same test passed in the two full runs before.

**Cause.** The run did not repeat, and six traced runs showed no failure but the `EDQUOT` of a probe. Its figures fit one missed look, since the next comes only when the files have grown by 8 MiB. The code had four ways to miss one:

- A look counted as done before it was made. So one that failed was not repeated, and it answered with the file system's free room, though a quota was known.
- Any error of a probe counted as room.
- A reserve with holes counted as none, so the launch's first question made no look.
- A look on the checkpoints' thread can take seconds on a loaded Btrfs, and the log went on meanwhile with the earlier answer.

**Fix.** A look is owed until it has ended. A quota is forgotten only once two probes in a row have held room past it. A small volume logs at most 2 MiB while a question is open.

**Tests.** `and_out_of_a_full_quota` is the random test, which runs by default again. `a_look_for_a_quota_that_fails_is_made_again_and_forgets_none` is beside it in `crates/cli/tests/cluster/room.rs`, and `writes_do_not_outrun_a_slow_answer_about_the_room` is in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** A small volume's writes wait for a slow look, after 2 MiB.

**What its tester tried.** Fast writes under Btrfs quotas of 24 and 70 MiB stopped with `too_large`, and after a kill every deletion was taken. That was one run each.
