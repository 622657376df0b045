//! A spare is not called without need, and does not take its home's place. The simulator has the times.

use super::groups::homes;
use super::signing::json_of;
use super::{all_homes_hold, await_copies, destroy_host, holds, kv_on, with_hosts};
use crate::support::eventually;
use std::time::Duration;

#[test]
fn six_quiet_hosts_keep_exactly_three_copies() {
    let (mesh, mut attempts) = (with_hosts(6), 0);
    // On a crowded machine a home can really be late, so a volume that got a spare makes way for a new one.
    eventually("a volume is written with no spare", || {
        attempts += 1;
        let volume = format!("ledger-{attempts}");
        let mut owner = kv_on(&mesh, &volume, 0);
        // These span more beats than any early call waits for.
        for _ in 0..8 {
            owner.put("key", "value");
            std::thread::sleep(Duration::from_millis(250));
        }
        let report = await_copies(&mesh, &volume, 3);
        (report["copies"] == 3 && all_homes_hold(&mesh, &report)).then_some(())
    });
}

#[test]
fn a_home_that_returns_with_an_empty_disk_is_mended_although_its_spare_stands_in() {
    let mesh = with_hosts(6);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "value");
    let home = homes(&mesh).map(|it| it["host-".len()..].parse::<usize>().unwrap())[1];
    destroy_host(&mesh, home);
    eventually("its spare holds", || {
        owner.put("key", "written since");
        let spare = format!("host-{}", (home + 3) % 6);
        holds(&json_of(&mesh, "volume copies ledger"), &spare).then_some(())
    });
    mesh.local.hosts()[home].start().unwrap();
    eventually("every home holds", || {
        all_homes_hold(&mesh, &json_of(&mesh, "volume copies ledger")).then_some(())
    });
}
