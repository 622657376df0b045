//! Writes that wait together become one record.

use crate::rig::Rig;
use rand::Rng;
use tallyguard_sdk::Options;

#[test]
fn a_records_size_does_not_show_the_host_whether_two_writes_had_one_key() {
    let stored = |keys: [&str; 3]| -> usize {
        let mut rig = Rig::new(0);
        rig.options = Options::default();
        let program = rig.boot(0).unwrap();
        // The first write finds the disk idle, and the others wait for it together.
        keys.into_iter().for_each(|key| _ = rig.start_put(program, key, &"x".repeat(5000)));
        rig.settle();
        rig.files(0).0.values().map(Vec::len).sum()
    };
    assert_eq!(stored(["a", "b", "b"]), stored(["a", "b", "c"]));
}

#[test]
fn any_order_of_large_values_small_ones_and_deletions_boots_as_it_was_acked() {
    for seed in 0..100 {
        let mut rig = Rig::new(seed);
        rig.options = Options::default();
        let program = rig.boot(0).unwrap();
        for write in 0..12 {
            let mut change = || {
                let sizes = [None, None, Some(5), Some(511), Some(512), Some(3000), Some(600_000)];
                let size = sizes[rig.rng.random_range(0..sizes.len())];
                (rig.rng.random_range(0..3).to_string(), size.map(|size| vec![b'a' + write; size]))
            };
            let changes = [change(), change()];
            let taken = rig.instance(program).transact(|tx| {
                changes.iter().try_for_each(|(key, value)| match value {
                    Some(value) => tx.put(key, value),
                    None => tx.delete(key),
                })
            });
            taken.unwrap().0.unwrap();
        }
        let acked = rig.content(program).unwrap();
        let successor = rig.boot(0).unwrap();
        assert!(rig.content(successor).unwrap() == acked, "seed {seed}");
    }
}
