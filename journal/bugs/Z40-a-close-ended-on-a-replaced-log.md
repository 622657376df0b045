# A close lost a volume whose log had been replaced by a link

Status: fixed
Found by: random damage under a running `kv`, before any release had healing

**How it showed.** The open log was replaced by a symbolic link. At the end of its input the program exited 1 with "Too many levels of symbolic links", and had not healed.

**Cause.** A close first trims the log, which it opens by name. Any error but `NotFound` or `PermissionDenied` ended the instance, before its check for damage.

**Fix.** A trim that fails looks for damage, and one that lacks a descriptor is skipped. A healing also passes over a directory that has taken an old file's name.

**Test.** `an_owner_heals_its_files_before_it_acks_a_write_or_closes`, with a link, a directory and a socket.
