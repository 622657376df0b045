# No log is sealed on a full disk if the end file's name needs a new block

Status: open
Found by: the tester of the fixes for slow and full disks

**How it shows.** On a full ext4, with the directory padded to just 53 names, no log was `ended`. Load alone did not reach that.

**Cause.** X393's fix keeps room for the bytes, but not for the name. A keeper's supervisor of 0.5 also lacks that fix.

**Not tried.** It was found too late, and has no test. Renaming the marker may also need a free entry, so the name would have to be made with the log.

**Undone.** 14f66bbc has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
