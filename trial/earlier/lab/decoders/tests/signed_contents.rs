//! Sends a live cell what is validly signed and hostile.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use std::cell::RefCell;
use tallyguard_decoders::signed_contents::{Taken, play};

#[test]
fn nothing_from_outside_stops_a_node_or_a_recovery() {
    let config =
        Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..<_>::default() };
    let total = RefCell::new(Taken::default());
    let outcome = TestRunner::new(config).run(&vec(any::<u8>(), 200..800), |bytes| {
        let (taken, mut total) = (play(&bytes), total.borrow_mut());
        total.orders += taken.orders;
        total.imports += taken.imports;
        total.commands += taken.commands;
        Ok(())
    });
    assert_eq!(outcome, Ok(()));
    let total = total.into_inner();
    assert!(total.orders.min(total.imports).min(total.commands) > 100, "{total:?}");
}
