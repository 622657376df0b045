# An earlier launch's log was overwritten unnoticed

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A backup was copied over the directory of a restarted program. Its next write was acked, and the next
boot was `corrupt`.

**Cause.** An inherited log had only to keep its inode and one byte. A missing file was also excused by the name of any
later checkpoint, even an empty one.

**Fix.** The boot gives the disk each source's verified length and last tag. Each append checks both for every needed file,
with the code that checked the open log. A file that went between the boot's read and its sync counts as lost. Only a whole
checkpoint that the boot found unfinished excuses a lost file.

**Tests.** In `crates/sdk/tests/volume/real_io.rs`: `an_owner_heals_once_a_backup_has_overwritten_an_earlier_launchs_log`,
`a_checkpoint_that_is_partial_or_that_no_record_names_excuses_no_lost_file` and
`nothing_rests_on_a_file_that_changed_between_the_boots_read_and_its_sync`.

**Cost.** A volume holds each needed file open, at most 16, and each append reads 16 bytes of each.

**What failed.** Opening the files at each append. A server that had run out of descriptors then lost its instance at its next
write, which `test_a_write_needs_no_free_descriptor` in `bindings/tests/test_interruptions.py` now covers.

**Seen to fail.** Each of the three tests, with the inherited length and tag, the check for a whole checkpoint, or the loss of a vanished file taken out.
