# `recover` carried out a revocation whose file had been deleted

Status: fixed
Found by: a tester of recovery

**How it showed.** A plan showed a mistaken pending revocation. Its file was deleted, as the plan advises, and `recover` was run again. It kept the draft, and revoked the machine.

**Cause.** A saved plan had to cover the directory's floors, but could have more.

**Fix.** `recover` drafts again if an unsent plan has a floor that neither its logs nor the directory has.

**Test.** `the_guide_drops_a_draft_once_its_pending_revocation_has_been_deleted`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** None. `recover apply` still applies what the holders have signed.
