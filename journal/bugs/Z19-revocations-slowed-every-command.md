# Revocations slowed every command

Status: fixed
Found by: following the manual of 0.6 on real processes

**How it showed.** After 2,750 revocations, `status` opened 49,444 files.

**Cause.** Each revocation is a file in two or three folders, and one command asked for the floors many times.

**Fix.** A process reads each such file once, since its name fixes its content. It still lists the folders each time. The manual states the limit of 4,096 for a key.

**Test.** `a_floor_that_is_named_after_its_content_is_read_once_but_looked_for_each_time`
