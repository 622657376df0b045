# Tests had become weaker, and CI skipped checks

Status: fixed

Found by: the audit of release 0.5. This is K140 too.

| What had been lost | Now |
|---|---|
| A lost call of `count_stored` | `a_heavy_cell_sends_no_late_copies` |
| A freeing thread that never starts | `a_thread_cuts_the_file_that_has_lost_its_name` |
| A key's memory refuses a twin at `manifest program` | `a_key_that_knows_the_cell_signs_no_program_for_its_twin` |
| A Python closure's `rolled_back` | `test_a_closure_cannot_commit_a_part_of_itself` asserts it again. |
| A rebuilt program on an old cell | `a_rebuilt_program_takes_over_its_volumes_in_a_cell_of_0_5` |
| `TallyguardCallsFailing` on real processes (1f119c1a) | `a_relay_that_answers_busy_for_a_stopped_cell_raises_an_alert`. Two first tries used a program that was still booting, for which a relay sheds nothing. |
| The far zones' limit, raised from 15 thousandths to 25 (f05d43f2) | It stays. The test is deterministic: 1,316 of 70,000 writes are slow with the relief, and 3,661 with its probe taken out. So the first limit was below what the product does, and this one catches the bug. |
| A `vfork` child passes the check for a fork | It stays. That child shares the one instance, so it is no clone. |

With `CI=true`, a tool that cannot be installed now fails the run, and so does a missing `speedtest1`. CI runs the simulator's long tests.
It still skips the advisories, whose database it cannot fetch, and the upgrade tests if its clone lacks the earlier releases' commits.

**Cost.** The long tests take about two hours of processor time.

**What its tester tried.** A second reader got the same two figures for the far zones, saw the first test fail with that call taken out, and
read the others.
