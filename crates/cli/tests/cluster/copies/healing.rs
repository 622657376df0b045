//! A volume has healed only once no receipt of a lost disk can be used.

use super::groups::homes;
use super::signing::{json_of, sign};
use super::{await_copies, destroy_host, kv_on, with_hosts};
use crate::support::{Local, Mesh, eventually, run};
use serde_json::{Value, json};

fn listed(mesh: &Mesh) -> Value {
    json_of(mesh, "volume copies --fewer-than 3")["volumes"].take()
}

fn await_healing(mesh: &Mesh) {
    eventually("no volume is listed", || (listed(mesh) == json!([])).then_some(()));
}

/// Waits until three stores hold the ledger and `host` is the only one that may have lost receipts.
fn assert_has_not_healed(mesh: &Local, host: usize) {
    let count = eventually("the lost disk is named", || {
        let count = await_copies(mesh, "ledger", 3);
        let forgetful =
            count["stores"].as_array()?.iter().filter(|it| it["has_lost_receipts"] == true);
        let forgetful = Value::from_iter(forgetful.map(|it| it["machine"].clone()));
        (forgetful == json!([format!("host-{host}")])).then_some(count)
    });
    assert_eq!((&count["healed"], &listed(mesh)[0]["volume"]), (&json!(false), &json!("ledger")));
    let table = run(&mut mesh.command(&["volume", "copies", "--fewer-than", "3"])).ok().stdout;
    assert!(table.starts_with("1 of 1") && table.contains("launch it again"), "{table}");
}

#[test]
fn a_volume_has_not_healed_from_the_loss_of_a_homes_or_a_spares_disk_until_its_next_launch() {
    let mesh = with_hosts(6);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "value");
    // A first boot may end before the third home has seen the empty head. Two zones must still date the epoch after a loss.
    await_copies(&mesh, "ledger", 3);
    owner = kv_on(&mesh, "ledger", 0);
    let home: usize = homes(&mesh)[1]["host-".len()..].parse().unwrap();
    for host in [home, (home + 3) % 6] {
        await_healing(&mesh);
        destroy_host(&mesh, host);
        mesh.local.hosts()[host].start().unwrap();
        owner.put("key", "written since");
        assert_has_not_healed(&mesh, host);
        // The store remembers that through a restart.
        mesh.local.hosts()[host].kill();
        mesh.local.hosts()[host].start().unwrap();
        assert_has_not_healed(&mesh, host);
        owner = kv_on(&mesh, "ledger", 0);
    }
    await_healing(&mesh);
}

#[test]
fn a_store_that_loses_a_write_past_the_head_while_it_runs_says_so() {
    let mesh = with_hosts(3);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "value");
    await_healing(&mesh);
    let id = json_of(&mesh, "volume inspect ledger")["id"].take();
    let folder = mesh.local.hosts()[0].data_dir.join(id.as_str().unwrap());
    let bytes = || json_of(&mesh, "volume copies ledger")["stores"][0]["bytes"].as_u64().unwrap();
    // Only the first store gets this write, so it is never acked.
    mesh.local.hosts()[1..].iter().for_each(|host| host.kill());
    owner
        .process
        .write_line(&json!({"op": "put", "key": "key", "value": "x".repeat(9000)}).to_string());
    eventually("the store has the write", || (bytes() > 9000).then_some(()));
    drop(owner);
    mesh.local.hosts()[1..].iter().for_each(|host| host.start().unwrap());
    await_healing(&mesh);
    std::fs::rename(folder, mesh.scratch("gone")).unwrap();
    assert_has_not_healed(&mesh, 0);
}

#[test]
fn no_spare_has_lost_anything_because_another_zone_was_down_for_a_first_launch() {
    let mesh = with_hosts(6);
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let home: usize = homes(&mesh)[0]["host-".len()..].parse().unwrap();
    let away = [(home + 3) % 6, (home + 1) % 6, (home + 4) % 6].map(|it| &mesh.local.hosts()[it]);
    away.iter().for_each(|host| host.kill());
    kv_on(&mesh, "ledger", home).put("key", "value");
    away.iter().for_each(|host| host.start().unwrap());
    await_healing(&mesh);
}

#[test]
fn a_store_that_was_only_down_for_a_volumes_first_launch_has_lost_nothing() {
    let mesh = with_hosts(3);
    mesh.local.hosts()[2].kill();
    kv_on(&mesh, "ledger", 0).put("key", "value");
    mesh.local.hosts()[2].start().unwrap();
    await_healing(&mesh);

    mesh.local.hosts()[2].kill();
    let id = json_of(&mesh, "volume inspect ledger")["id"].take();
    std::fs::remove_dir_all(mesh.local.hosts()[2].data_dir.join(id.as_str().unwrap())).unwrap();
    mesh.local.hosts()[2].start().unwrap();
    assert_has_not_healed(&mesh, 2);
}
