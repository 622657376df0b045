//! Delays that are put in known places must show in their stages. No machine can be quicker.

use super::{Bench, with_faults};

#[test]
fn slow_disks_distant_zones_and_a_frozen_gateway_each_show_in_their_own_stage() {
    let disks =
        r#"at_s = 0, kind = "node-slow-disk", target = 0, count = 5, for_s = 3, delay_ms = 40"#;
    let gateway = r#"at_s = 1, kind = "gateway-pause", for_s = 0.5"#;
    let workload =
        with_faults(&[disks, gateway]).replace("zones = 3", "zones = 3\nzone_rtt_ms = 20");
    let report = Bench::new(&workload).passes(&["--breakdown"]);
    let spent = |stage| report.spent("all", stage);
    assert!(spent("sync") >= 30.0 && spent("round") >= 10.0, "{}", report.0);
    assert!(["host", "agent", "agent_link", "gateway_link"].map(spent).iter().all(|&ms| ms > 0.0));
}
