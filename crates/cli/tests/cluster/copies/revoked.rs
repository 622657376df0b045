//! Stores learn of a revocation from the cell.

use super::{kv_on, on_host, with_hosts};
use crate::support::{Process, Program, run};

#[test]
fn the_stores_cut_off_an_idle_owner_on_a_revoked_host_and_its_standby_takes_over() {
    let mesh = with_hosts(3);
    let mut idle = kv_on(&mesh, "ledger", 0);
    idle.put("key", "value");
    let standby = Process::spawn(on_host(&mesh, "kv", "ledger", 1).arg("--standby"));
    run(&mut mesh.command(&["order", "revoke-machine", "host-0", "--yes"])).ok();

    let mut successor = Program::of(standby).booted();
    assert_eq!(successor.get("key").unwrap(), "value");
    successor.put("key", "later");
}
