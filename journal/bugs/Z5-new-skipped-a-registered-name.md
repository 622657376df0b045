# `--new` gave a second tenant a name that its own directory had created

Status: fixed
Found by: a review of the operator's tools, with a script on release 0.6

**How it showed.** `manifest program --new` exited 0 for a volume in use, and the new manifest read the first tenant's data. Another directory was refused.

**Cause.** `--new` meant only that the names which the register lacked were new. It signed the others again, so that a retry would pass.

**Fix.** It refuses a registered name, unless the name has this command's ticket. See [who owns a new name](../request-ids.md).

**Tests.** `a_finished_name_is_new_only_to_its_request_in_a_lone_cell`, and the others in `crates/cli/tests/cluster/recovery/copies/births/requests.rs`.

**Cost.** A list of old and new names now takes two commands.
