# A refused destroy left the instance running, a batch did not stop withholding, and a child of fork ran a body

Status: fixed

Found by: a tester of the fixes of L01 and L77

| How it showed | Cause and fix | Test, which fails without the fix |
|---|---|---|
| After a refused `tg_destroy` nothing could end the instance, and SQL still committed. | L77's fix used up the handle and closed nothing. It now closes the volume. | `test_nor_does_it_destroy_the_volume` |
| An undeclared program's batch said `rolled_back` beside a coroutine, and its `COMMIT` stored the row. | Only a body stopped withholding. A batch now does too. | The case `declared_after_a_batch` in `test_coroutines.py`, which shows the stop and not the commit |
| One child of `fork` in ten hung in `transact`, in release 0.3 too. | `tg_sqlite_withhold` takes no handle, so it never checked the process, and the child reached SQLite's mutexes. It now checks first. | `test_a_child_of_fork_runs_no_body` |

**Cost.** A C program must make its declaration before its first batch too.
