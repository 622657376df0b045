//! Feeds each decoder damaged copies of real inputs, and watches its memory.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, RngSeed, TestRunner};
use tallyguard_decoders::{TARGETS, Target};

const CASES: u32 = 1000;
/// Serde reserves up to 1 MiB for a list on the word of its length, and lists nest three deep.
const FIXED_ALLOWANCE: u64 = 4 << 20;
const ALLOWANCE_PER_BYTE: u64 = 64;

#[derive(Debug, Clone)]
enum Damage {
    Flip(u8),
    Cut,
    Insert(Vec<u8>),
    Overwrite(Vec<u8>),
}

impl Damage {
    fn apply(&self, at: Index, bytes: &mut Vec<u8>) {
        let at = at.index(bytes.len() + 1);
        match self {
            Self::Flip(bit) => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << bit),
            Self::Cut => bytes.truncate(at),
            Self::Insert(new) => drop(bytes.splice(at..at, new.iter().copied())),
            Self::Overwrite(new) => bytes[at..].iter_mut().zip(new).for_each(|(a, b)| *a = *b),
        }
    }
}

/// Lengths of 256 MiB and of 4 GiB, as a varint and as a fixed-width number.
fn huge_lengths() -> Vec<Vec<u8>> {
    let varints = [vec![0xff, 0xff, 0xff, 0x7f], vec![0xff, 0xff, 0xff, 0xff, 0x0f]];
    [varints, [vec![0xff, 0xff, 0xff, 0x0f], vec![0xff; 4]]].concat()
}

fn damaged(samples: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let filler = || prop_oneof![select(huge_lengths()), vec(any::<u8>(), 1..40)];
    let damage = prop_oneof![
        (0..8u8).prop_map(Damage::Flip),
        Just(Damage::Cut),
        filler().prop_map(Damage::Insert),
        filler().prop_map(Damage::Overwrite),
    ];
    (select(samples), vec((damage, any::<Index>()), 1..4)).prop_map(|(mut bytes, damages)| {
        damages.iter().for_each(|(damage, at)| damage.apply(*at, &mut bytes));
        bytes
    })
}

fn feed_within_allowance(target: &Target, bytes: &[u8]) {
    let peak = allocation_counter::measure(|| _ = (target.feed)(bytes)).bytes_max;
    let allowance = FIXED_ALLOWANCE + ALLOWANCE_PER_BYTE * bytes.len() as u64;
    assert!(peak <= allowance, "{} took {peak} bytes to read {}", target.name, bytes.len());
}

#[test]
fn each_decoder_accepts_its_samples() {
    for target in TARGETS {
        let samples = (target.samples)();
        assert!(samples.iter().all(|sample| (target.feed)(sample)), "{}", target.name);
    }
}

#[test]
fn no_damage_panics_a_decoder_fools_it_or_bloats_it() {
    let config = Config {
        cases: CASES,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    };
    for target in TARGETS {
        let inputs = prop_oneof![9 => damaged((target.samples)()), 1 => vec(any::<u8>(), 0..300)];
        let outcome = TestRunner::new(config.clone()).run(&inputs, |bytes| {
            feed_within_allowance(target, &bytes);
            Ok(())
        });
        assert_eq!(outcome, Ok(()), "{}", target.name);
    }
}

#[test]
fn a_log_of_format_1_whose_voter_is_no_member_is_refused() {
    let target = TARGETS.iter().find(|target| target.name == "log_records_v1").unwrap();
    let mut log = (target.samples)().remove(0);
    // The checkpoint's empty set of voters becomes one of a single member.
    log.splice(42..43, [1, 8, 7, 7, 7, 7, 7, 7, 7, 7]);
    assert!(!(target.feed)(&log));
}

/// Each file is named after its target, a dot, and what it once did.
#[test]
fn nothing_that_a_fuzzer_has_found_comes_back() {
    let found = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/found")).unwrap();
    for path in found.map(|entry| entry.unwrap().path()) {
        let target = path.file_stem().unwrap().to_str().unwrap();
        tallyguard_decoders::fuzz(target, &std::fs::read(&path).unwrap());
    }
}

#[test]
fn each_decoder_has_a_fuzz_target() {
    let manifest = include_str!("../../../.fuzz/Cargo.toml");
    for Target { name, .. } in TARGETS {
        assert!(manifest.contains(&format!("name = \"{name}\"")), "{name}");
    }
}
