# Stores with thousands of volumes hang, and leave some uncopied

Status: open
Found by: a tester of copies at their limits

**How it shows.** A running store lost the files of 8,000 volumes. It answered nobody for one to two minutes, while its metrics counted those copies
as whole. After a zone's loss, spares stopped at about 5,500 idle volumes.

**Cause.** Each failure has every other volume look at its files, so the work is the square of the volumes. `call_spares` makes 512 calls a round from
the start of a list, and forgets them each minute.

**The fix to try.** Give every pass over all volumes a paced cursor, which a new trigger never restarts.

**Test.** `known_issue_spares_are_called_for_every_one_of_many_volumes`. None shows the hang.
