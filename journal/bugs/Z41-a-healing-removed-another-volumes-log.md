# A healing removed another volume's log

Status: fixed
Found by: reading the code, before any release had healing

**How it showed.** An idle program's directory was emptied, and a new volume was started there. When the old program healed, it deleted the new volume's only log.

**Cause.** Every volume's first log has the same name, and a healing removed its old files by name.

**Fix.** A file with another header is renamed, and is removed only if it is the very file that the volume had. See [healing](../healing.md#what-a-second-reading-changed).

**Test.** `a_healing_destroys_no_file_of_a_volume_that_has_taken_its_emptied_directory`.
