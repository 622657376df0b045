//! The protocol's rules, tried from outside the crate.

mod founding;
mod frames;
mod handshake;
mod head_reader;
mod limits;
mod meshes;
mod operator_records;
mod record;
mod recovery;
mod signatures;
mod sizes;
mod stores;

/// The same cases at every run.
fn seeded() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
