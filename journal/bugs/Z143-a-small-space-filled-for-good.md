# A volume with a small space filled for good

Status: fixed
Found by: filling and emptying volumes with spaces from 1 to 128 MiB

**How it showed.** With 32 MiB or less, a full SQL volume deleted some rows, and then every deletion ended the program with `io`. A key-value volume of 4 MiB
was emptied, and still took no write. With 48 or 64 MiB, the first spill ended the program once or twice.

**Cause.** A volume keeps a reserve for deletions only once it has spilled, which with copies is at 32 MiB. Until then it has the rules of a small disk, and needs
room for a second copy of its data. Signing took any space from 1 MiB.

**Fix.** The least space is 100 MiB, which the manual already asked for. With that, `kv` and `sql` took values of 1 MB until `too_large`, and neither ended.
Spilling earlier in a small space would allow less, but would add a second threshold for no known use.

**Test.** `a_volume_with_the_least_space_serves_on_when_full_and_can_be_emptied`
