//! Disks that work, but slowly.

use crate::support::{Local, delay_syncs, run};

#[test]
#[should_panic(expected = "the permit was granted")]
fn known_issue_no_permit_is_granted_beside_a_voter_with_a_slow_disk() {
    let mesh = Local::with_slowable_disks(3);
    let (slow, seat) = (&mesh.local.nodes()[0], mesh.local.nodes()[1].seat.to_string());
    let permit = |timeout| run(&mut mesh.command(&["order", "permit", &seat, timeout]));
    mesh.healthy();
    delay_syncs(slow, 600);
    assert_ne!(permit("--timeout=120").code, Some(0), "the permit was granted");
}
