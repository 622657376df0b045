# A reader of the config hid its writer from a relay

Status: fixed
Found by: a tester of release 0.6

**How it showed.** A process opened the config just before a copy did, and closed it while the copy stalled after the first cell. The agent dropped the second cell.

**Cause.** The relay counts opens and closes, and inotify joins equal events that follow each other. So two opens counted as one.

**Fix.** The relay watches the file as well as its directory. Each open then gives two different events, and none is joined. Two opens on two cores within the same microsecond still could be.

**Rejected.** Counting nothing, and waiting for a close after each write: a change of the file's time looks like a write, and the relay would wait for ever. A lease would be exact, but only the file's owner may ask for one.

**Test.** `a_reader_that_opens_the_file_just_before_a_writer_does_not_hide_it`
