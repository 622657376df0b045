# Parked nodes resumed on copies, and acked beside their old logs

Status: fixed
Found by: a check of release 0.6's promises

**How it showed.** Two parked nodes of three were stopped, copied to new disks and started. They acked a deletion. A plain recovery from the old disks lost it, and the deleted key signed again.

**Cause.** A baton names a log's bytes, and any copy has those. The lists of left directories saw only changes that were made while a supervisor ran.

**Fix.** [A member resumes only in the directory that its `.home` file names](../one-home.md).

**Test.** `parked_members_resume_on_copies_only_once_those_are_adopted`, in `crates/cli/tests/cluster/parking/copies.rs`.
