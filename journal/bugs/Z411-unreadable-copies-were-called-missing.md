# Unreadable copies were called missing, for good

Status: fixed
Found by: a tester of outside assumptions, on real processes

**How it showed.** Root restored the stores' files with a umask of 077. The boot ended `missing`, and still did after `chown` and a restart.

**Cause.** The fix of Z146 set aside any file that the store could not open, and nothing brought it back.

**Fix.** Such a file keeps its name, and the store's log names it. While the store has one and lacks the head, it answers `Unusable`, so the boot ends `unavailable`. Its next look finds the file once it can be read.
The file is set aside only when a peer's or the owner's bytes are about to take its name, so one unreadable copy still mends.

**Tests.** `files_that_no_store_may_read_are_not_called_missing_and_count_again_once_they_can_be_read` and `an_unreadable_file_keeps_its_name_until_true_bytes_take_that`.

**Cost.** One more `open` for each new file. A file that a store of 0.7 has set aside must be renamed by hand.

**What its tester tried.** Unreadable folders at a start, and unreadable files under running stores, gave `unavailable`. The volume booted at once after `chmod`.
