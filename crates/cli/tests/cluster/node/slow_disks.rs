//! Disks that work, but slowly.

use crate::support::{Local, delay_syncs, eventually, run};

#[test]
fn a_voter_with_a_slow_disk_is_named_and_no_permit_is_granted_until_it_is_quick_again() {
    let mesh = Local::with_slowable_disks(3);
    let (slow, seat) = (&mesh.local.nodes()[0], mesh.local.nodes()[1].seat.to_string());
    let permit = |timeout| run(&mut mesh.command(&["order", "permit", &seat, timeout]));
    mesh.healthy();
    delay_syncs(slow, 600);
    // An idle cell learns of it at its next writes.
    let write = || run(&mut mesh.command(&["order", "cancel-permit"])).ok();
    eventually("the slow disk is named", || {
        write();
        let status = run(&mut mesh.command(&["status", "--json"])).json();
        (status["nodes"][0]["disk"] == "slow" && status["healthy"] == false).then_some(())
    });
    permit("--timeout=5").fails(3, "healthy");
    delay_syncs(slow, 0);
    mesh.healthy();
    permit("--timeout=120").ok();
}

#[test]
fn a_voter_with_a_slow_disk_gets_a_permit_to_stop() {
    let mesh = Local::with_slowable_disks(3);
    let slow = &mesh.local.nodes()[0];
    mesh.healthy();
    delay_syncs(slow, 600);
    eventually("the slow disk is named", || {
        run(&mut mesh.command(&["order", "cancel-permit"])).ok();
        let status = run(&mut mesh.command(&["status", "--json"])).json();
        (status["nodes"][0]["disk"] == "slow" && status["healthy"] == false).then_some(())
    });
    let permit =
        run(&mut mesh.command(&["order", "permit", &slow.seat.to_string(), "--timeout=120"]));
    assert_eq!(permit.code, Some(0), "the slow voter may not stop: {}", permit.stderr);
}
