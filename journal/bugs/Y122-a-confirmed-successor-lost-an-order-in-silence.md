# A confirmed successor that lacked a receipted order was activated in silence

Status: fixed

Found by: a tester of recovery, as a lead.

**How it showed.** The receipt was merged in once a quorum had confirmed. `recover` exited 0 with no word of it.

**Cause.** Receipts were checked only while there was a way back.

**Fix.** `recover` and `recover apply` name the order and stop, at every step up to the activation, and whatever the flags. A quorum's confirmation cannot be undone without risking a fork.
So the cell stays closed until the operator takes the receipt out of the directory, and then gives the order again.

**What failed.** The first fix went on with `--accept-damage`. That broke the promise that no flag overrides a receipt, and old disks often need that flag anyway.
It also missed an installation that was cut off once the successor was current.

**Test.** `no_flag_activates_or_recovers_such_a_one_though_a_quorum_has_confirmed_it`, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.

**Cost.** One step by hand.
