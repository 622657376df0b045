# A key-value boot on a mirror that takes each file once fences the owner, and is refused

Status: partly fixed

Found by: a tester of the last fixes. It is in release 0.3.

**How it shows.** `cp -n` ran every 50 ms beside an owner that started several logs a second. 7 of 10 boots on that copy fenced the owner and
ended `stale`, and 3 of 10 with 0.3. With `cp -u` all booted. Nothing is lost.

**Cause.** Each new checkpoint replays further, which counts as a gain, though the rest of a log never comes.

**Fix.** From its second look on, a boot also reads through the two newest logs of the look before. If one has stayed short of the next log, and none has ever been
extended, it does not fence. A log that ends within a record counts for neither, since it is being copied.

**Test.** `a_copy_that_takes_each_file_once_boots_or_fences_nobody`, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** A later look reads up to two logs once more. A mirror that updates files and deletes none ends `unavailable` if its passes are further apart than a log
lasts. Release 0.3 fenced and booted there. Until the fence, such a mirror gets exactly what `cp -n` would, so no rule can serve both, and this one leaves the owner running.
`known_issue_a_copy_that_updates_its_files_less_often_than_logs_start_wins` is expected to fail.

**Still open.** A mirror that takes each file once and also deletes old ones may have dropped a log before the next look. It then looks like a whole copy.
`known_issue_a_copy_that_takes_each_file_once_and_deletes_the_old_boots_or_fences_nobody` is expected to fail. A bare boot cannot tell either, if its owner appends
and the copy has the head by luck twice.

**Rejected.** Fencing only after looks that reached a head, which such a copy does by luck. Always asking for a log that has grown, which keeps a successor out of the
owner's own directory if logs are shorter than its looks.
