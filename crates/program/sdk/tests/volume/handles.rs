//! The handles that programs hold, on real threads and with the real handshake.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::blocking::{self, Volume};
use tallyguard_sdk::limits::{MAX_KEY, MAX_TRANSACTION, MAX_VALUE};
use tallyguard_sdk::testbed::{MemoryCell, MemoryDisk, MemoryMesh};
use tallyguard_sdk::{BadAttestation, Code, Error, Expected, Options, Pairs, Stall};

fn fresh() -> (MemoryMesh, MemoryDisk, Volume) {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let volume = mesh.open("v", &disk).unwrap();
    (mesh, disk, volume)
}

#[test]
fn calls_take_effect_in_the_order_they_were_made_even_if_dropped() {
    let (mesh, disk, volume) = fresh();
    let eager = volume.pipelined();
    let calls: Vec<_> =
        (0..1000_u32).map(|n| (eager.put("k", n.to_le_bytes()), eager.get("k"))).collect();
    drop(eager.put("dropped", "lands"));
    for (n, (put, get)) in calls.into_iter().enumerate().rev() {
        assert_eq!(get.wait().unwrap().unwrap(), (n as u32).to_le_bytes());
        assert_eq!(put.wait().unwrap(), volume.epoch() + 1 + n as u64);
    }
    volume.clone().close().unwrap();
    let closed = volume.get("k").unwrap_err();
    assert_eq!((closed.code(), closed.is_fatal()), (Code::BadRequest, true));
    assert_eq!(mesh.open("v", &disk).unwrap().get("dropped").unwrap().unwrap(), b"lands");
}

#[test]
fn no_call_on_any_thread_succeeds_after_a_refused_write_was_dropped_unseen() {
    let refusals: [fn(&tallyguard_sdk::Volume, &MemoryDisk); 5] = [
        |volume, disk| {
            let (_slow_disk, value) = (disk.files(), vec![7; MAX_VALUE]);
            (0..100).for_each(|n| drop(volume.put(format!("part/{n:03}"), &value)));
        },
        |volume, _| drop(volume.put("large", vec![0; MAX_VALUE + 1])),
        |volume, _| drop(volume.transact_unlocked(|tx| tx.put("large", vec![0; MAX_VALUE + 1]))),
        |volume, _| {
            drop(volume.transact(|tx| (0..64).try_for_each(|n| tx.put([n], vec![0; MAX_VALUE]))))
        },
        |volume, _| drop(volume.read(|_| drop(volume.put("inside", "a body")))),
    ];
    for refuse in refusals {
        let (mesh, disk, volume) = fresh();
        volume.put("acked", "kept").unwrap();
        refuse(volume.pipelined(), &disk);
        let other = volume.clone();
        assert_eq!(
            std::thread::spawn(move || other.get("a")).join().unwrap(),
            Err(Error::DroppedWrite)
        );
        assert_eq!(volume.put("import", "complete"), Err(Error::DroppedWrite));
        assert_eq!(
            mesh.open("v", &disk.snapshot()).unwrap().get("acked").unwrap().unwrap(),
            b"kept"
        );
    }
}

#[test]
fn a_caller_that_takes_each_refusal_in_any_order_or_declines_to_write_goes_on() {
    let (_mesh, _disk, volume) = fresh();
    let eager = volume.pipelined();
    let puts = [(); 3].map(|()| eager.put("large", vec![0; MAX_VALUE + 1]));
    for put in puts.into_iter().rev() {
        assert_eq!(put.wait().unwrap_err().code(), Code::TooLarge);
        volume.put("large", "smaller").unwrap();
    }
    drop(eager.transact(|_| Err::<(), _>(Error::BadRequest("declined".into()))));
    drop(eager.get(vec![0; MAX_KEY + 1]));
    volume.put("a", "it goes on").unwrap();
}

#[test]
fn no_other_error_excuses_a_dropped_refusal() {
    let (_mesh, _disk, volume) = fresh();
    let refused = || volume.pipelined().put("large", vec![0; MAX_VALUE + 1]);
    let (mine, other_tasks) = (refused(), refused());
    let in_flight = volume.pipelined().put("begun before the drop", "");
    other_tasks.wait().unwrap_err();
    drop(mine);
    assert_eq!(volume.put("later", ""), Err(Error::DroppedWrite));
    assert!(in_flight.wait().is_err());
}

#[test]
fn a_close_that_fails_is_in_doubt_if_a_write_before_it_may_land() {
    for has_written in [false, true] {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
        let volume = Volume::open(mesh.launch("v"), disk, mesh.link(), options).unwrap();
        let _silent_mesh = mesh.cell();
        drop((volume.pipelined().get("a"), has_written.then(|| volume.pipelined().put("a", ""))));
        assert_eq!(volume.close().unwrap_err().in_doubt(), has_written);
    }
}

#[test]
fn transactions_from_many_threads_are_serial() {
    let (mesh, disk, volume) = fresh();
    let increment = || {
        let committed = volume.transact(|tx| {
            let before = tx.get("n").map_or(0, |n| u64::from_le_bytes(n.try_into().unwrap()));
            tx.put("n", (before + 1).to_le_bytes()).map(|()| before + 1)
        });
        let committed = committed.unwrap();
        assert_eq!(committed.counter, volume.epoch() + committed.value);
    };
    std::thread::scope(|threads| {
        for _ in 0..8 {
            threads.spawn(|| (0..500).for_each(|_| increment()));
        }
    });
    assert_eq!(mesh.open("v", &disk).unwrap().get("n").unwrap().unwrap(), 4000_u64.to_le_bytes());
}

#[test]
fn a_transaction_that_fails_or_panics_writes_nothing() {
    let (_mesh, _disk, volume) = fresh();
    let failed = volume.transact(|tx| -> Result<(), Box<dyn std::error::Error>> {
        tx.put("a", "1")?;
        Err("changed my mind".into())
    });
    assert_eq!(failed.unwrap_err().to_string(), "changed my mind");
    let panicking = std::panic::AssertUnwindSafe(|| {
        volume.transact(|tx| tx.put("b", "2").map(|()| panic!("a bug in the program")))
    });
    assert!(std::panic::catch_unwind(panicking).is_err());
    assert_eq!(volume.scan("").unwrap(), []);
    assert_eq!(volume.put("c", "3").unwrap(), volume.epoch() + 1);
}

#[test]
fn each_limit_is_exact_and_nothing_is_lost_past_it() {
    let (mesh, disk, volume) = fresh();
    let too_large = |result: Result<u64, Error>| match result {
        Err(Error::TooLarge { what, .. }) => what,
        other => panic!("{other:?}"),
    };
    let bytes = vec![7; MAX_VALUE + 1];
    assert_eq!(too_large(volume.put(&bytes[..=MAX_KEY], "")), "key");
    assert_eq!(too_large(volume.put("k", &bytes)), "value");
    let put_many = |count: usize, value: &[u8]| {
        volume
            .transact(|tx| (0..count).try_for_each(|n| tx.put([n as u8], value)))
            .map(|it| it.counter)
    };
    let most = MAX_TRANSACTION / MAX_VALUE;
    assert_eq!(too_large(put_many(most, &bytes[..MAX_VALUE - 6])), "transaction");
    put_many(most, &bytes[..MAX_VALUE - 7]).unwrap();
    assert!(
        blocking::verify(mesh.launch("v"), disk.clone(), mesh.link(), Options::default()).is_ok()
    );

    volume.put(&bytes[..MAX_KEY], &bytes[..MAX_VALUE]).unwrap();
    volume.delete(&bytes[..MAX_KEY]).unwrap();
    (0..=255).for_each(|key| assert!(volume.put([key], &bytes[..MAX_VALUE - 1]).is_ok()));
    volume.put("past 256 MiB", &bytes[..MAX_VALUE]).unwrap();
    volume.close().unwrap();
    let volume = mesh.open("v", &disk).unwrap();
    assert!((0..=255).all(|key| volume.get([key]).unwrap().unwrap() == bytes[..MAX_VALUE - 1]));
    assert_eq!(volume.get("past 256 MiB").unwrap().unwrap(), bytes[..MAX_VALUE]);
}

#[test]
fn a_stalled_disk_pushes_back_and_a_silent_mesh_times_out() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let volume = Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options).unwrap();
    let (value, stall) = (vec![1; MAX_VALUE], disk.files());
    let mut puts: Vec<_> = (0..70).map(|_| volume.pipelined().put("k", &value)).collect();
    assert_eq!(puts.pop().unwrap().wait(), Err(Error::Unavailable(Stall::Backlog)));
    let silence = mesh.cell();
    drop(stall);
    let error = puts.remove(0).wait().unwrap_err();
    assert_eq!(
        (error.code(), error.in_doubt(), error.is_fatal()),
        (Code::Unavailable, true, false)
    );
    drop(silence);
    assert!((0..30).find_map(|_| volume.get("k").ok()) == Some(Some(value)));
}

#[test]
fn a_client_believes_only_a_fresh_attestation_by_the_owner() {
    let (mesh, disk, volume) = fresh();
    let expected = Expected {
        authority: &mesh.testbed.authority,
        floors: &Default::default(),
        cell: mesh.cell().charter.id(),
        program: "test",
        volume: "v",
        min_security_version: 1,
        min_signer_serial: 1,
    };
    let quote = volume.attest("nonce").unwrap();
    assert_eq!(expected.verify(&quote, b"nonce").unwrap().security_version, 1);
    assert_eq!(expected.verify(&quote, b"other"), Err(BadAttestation::Unexpected("challenge")));
    let stranger = Testbed::new(1).authority;
    for wrong in [
        Expected { authority: &stranger, ..expected },
        Expected { cell: MemoryCell::new(&mesh.testbed).charter.id(), ..expected },
        Expected { program: "other", ..expected },
        Expected { volume: "other", ..expected },
        Expected { min_security_version: 2, ..expected },
        Expected { min_signer_serial: 2, ..expected },
    ] {
        assert!(wrong.verify(&quote, b"nonce").is_err(), "{wrong:?}");
    }
    let _clone = mesh.open("v", &disk).unwrap();
    assert_eq!([volume.attest("1"), volume.attest("2")], [Err(Error::Fenced), Err(Error::Fenced)]);
}

#[test]
fn the_wrong_cell_the_wrong_owner_and_a_reused_launch_are_refused() {
    let (mesh, disk, _volume) = fresh();
    let open = |credentials| {
        Volume::open(credentials, disk.clone(), mesh.link(), Options::default())
            .map_err(|it| it.code())
    };
    let other_cell = MemoryCell::new(&mesh.testbed).charter;
    let stall = |credentials| {
        let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
        Volume::open(credentials, disk.clone(), mesh.link(), options).unwrap_err()
    };
    let elsewhere = mesh.testbed.launch_program(&other_cell, "v");
    assert_eq!(stall(elsewhere), Error::Unavailable(Stall::OtherCell));
    let (stranger, cell) = (Testbed::new(1), mesh.cell().charter.reference());
    let manifest = Testbed::program_manifest(stranger.rules(3, 0).origin(), cell, "v");
    assert_eq!(stall(stranger.launch(0, manifest)), Error::Unavailable(Stall::NodeNotAttested));

    let credentials = tallyguard_protocol::wire::LAUNCH.encode(&mesh.launch("v"));
    let again = || open(tallyguard_protocol::wire::LAUNCH.decode(&credentials).unwrap());
    let first = again().unwrap();
    assert_eq!(again().unwrap_err(), Code::BadRequest);
    first.put("a", "1").unwrap();
}

#[test]
fn codes_have_their_published_names_and_exit_codes() {
    let published: [(u8, &[&str]); 4] = [
        (1, &["io", "too_large", "bad_request"]),
        (3, &["unavailable"]),
        (4, &["fenced"]),
        (
            5,
            &[
                "missing",
                "stale",
                "forked",
                "corrupt",
                "destroyed",
                "wrong_mesh",
                "not_attested",
                "version_too_low",
                "moved",
                "mesh_behind",
                "wrong_program",
                "cell_full",
                "revoked",
            ],
        ),
    ];
    for (exit_code, names) in published {
        for &name in names {
            let code: Code = serde_json::from_value(name.into()).unwrap();
            assert_eq!((code.as_str(), code.exit_code()), (name, exit_code));
        }
    }
}

/// Short keys that share prefixes, and values from nothing to several pages.
fn change() -> impl Strategy<Value = (Vec<u8>, Option<Vec<u8>>)> {
    let length = prop_oneof![8 => 0..400_usize, 1 => 0..14_000_usize];
    let value = (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length]);
    (
        prop::collection::vec(prop_oneof![0..4_u8, Just(255)], 0..4),
        prop::option::weighted(0.6, value),
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_volume_behaves_as_a_sorted_map(
        transactions in prop::collection::vec(prop::collection::vec(change(), 0..8), 0..200),
    ) {
        let (mesh, disk, volume) = fresh();
        let mut model = BTreeMap::new();
        for changes in transactions {
            volume.transact(|tx| {
                for (key, value) in changes {
                    match value {
                        Some(value) => (tx.put(&key, &value)?, model.insert(key.clone(), value)),
                        None => (tx.delete(&key)?, model.remove(&key)),
                    };
                    assert_eq!(tx.get(&key), model.get(&key).map(Vec::as_slice));
                    let prefix = &key[..key.len() / 2];
                    let expected = model.iter().filter(|(key, _)| key.starts_with(prefix));
                    assert!(tx.scan(prefix).eq(expected.map(|(key, value)| (&key[..], &value[..]))));
                }
                Ok::<(), Error>(())
            })?;
        }
        volume.close()?;
        let verified = blocking::verify(mesh.launch("v"), disk.clone(), mesh.link(), Options::default())?;
        prop_assert_eq!(verified.keys, model.len());
        prop_assert_eq!(verified.bytes, model.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>());
        let rebooted = mesh.open("v", &disk)?;
        for (key, value) in &model {
            prop_assert_eq!(&rebooted.get(key)?.unwrap(), value);
        }
        prop_assert_eq!(rebooted.scan("")?, model.into_iter().collect::<Pairs>());
    }
}
