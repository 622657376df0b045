//! A volume with copies that is larger than its table.

use super::{await_copies, destroy_host, kv_on, with_hosts};
use crate::support::{Signal, signal};

/// The second spill comes at 64 MiB, and starts a merge of both runs.
const KEYS: usize = 300;

#[test]
fn a_volume_whose_host_dies_as_it_spills_and_merges_boots_on_another() {
    let mesh = with_hosts(3);
    let key = |number: usize| (number * 7919 % 1000).to_string();
    let value = |number: usize| format!("{number:04}").repeat(60_000);
    let mut kv = kv_on(&mesh, "large", 0);
    (0..KEYS).for_each(|number| _ = kv.put(&key(number), &value(number)));
    signal(kv.pid(), Signal::KILL);
    destroy_host(&mesh, 0);

    let mut kv = kv_on(&mesh, "large", 1);
    kv.put("merges", "go on from here");
    assert!((0..KEYS).all(|number| kv.get(&key(number)) == Some(value(number))));
    mesh.local.hosts()[0].start().unwrap();
    await_copies(&mesh, "large", 3);
}
