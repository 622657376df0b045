//! Disks that work, but slowly.

use crate::support::{Local, delay_syncs, eventually, run};

#[test]
fn no_permit_is_granted_until_a_slow_voters_disk_is_quick_again() {
    let mesh = Local::with_slowable_disks(3);
    let (slow, seat) = (&mesh.local.nodes()[0], mesh.local.nodes()[1].seat.to_string());
    let permit = |timeout| run(&mut mesh.command(&["order", "permit", &seat, timeout]));
    mesh.healthy();
    delay_syncs(slow, 600);
    eventually("the node notices", || std::fs::read_to_string(&slow.log).unwrap().find("is slow"));
    permit("--timeout=5").fails(3, "slow disk");
    delay_syncs(slow, 0);
    permit("--timeout=120").ok();
}
