# A bare launch hashes a sparse file's holes, and its files again after a backup by hard links

Status: closed, as the cost of the fixes of K108 and X135. The manual states it.

Found by: the tester of the fixes to takeovers.

**How it shows.** With a hole of 4 GiB, a boot took 0.97 s in place of 0.03 s, and the write after `cp -al` 0.88 s in place of 0.005 s.

**Cause.** A new link moves the change time, as does damage that keeps the date. Only a read tells them apart.

**Not built.** A hash that skips holes. It would spare only sparse files.
