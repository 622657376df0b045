# A launch got another directory than its watch

Status: fixed
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** The data path led elsewhere during a launch, and came back before the supervisor's first look. The node joined and kept its log in the other directory for good, where no recovery would look.

**Cause.** The supervisor opened the path once for its watch, and again for the launch. Seconds can pass between those, and between the launch and the first look.

**Fix.** The launch gets the very directory that the watch holds.

**Test.** `a_node_logs_where_its_path_leads_though_that_led_elsewhere_during_its_launch`, in `crates/cli/tests/cluster/parking/data_paths.rs`.
