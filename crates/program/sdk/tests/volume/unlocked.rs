//! Transactions whose bodies run outside the volume's lock.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Error, Volume};

fn open(mesh: &MemoryMesh, disk: &MemoryDisk) -> Volume {
    mesh.open("v", disk).unwrap().pipelined().clone()
}

fn plus_one(value: Option<&[u8]>) -> [u8; 4] {
    (value.map_or(0, |value| u32::from_le_bytes(value.try_into().unwrap())) + 1).to_le_bytes()
}

#[test]
fn no_update_is_lost_among_locked_and_unlocked_transactions() {
    let volume = open(&MemoryMesh::new(0), &MemoryDisk::default());
    let locked = || volume.transact(|tx| tx.put("n", plus_one(tx.get("n"))));
    let unlocked = || {
        volume.transact_unlocked(|tx| {
            let next = plus_one(tx.get("n")?);
            thread::yield_now();
            tx.put("n", next)
        })
    };
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..500).for_each(|_| assert!(locked().wait().is_ok())));
            scope.spawn(|| (0..500).for_each(|_| assert!(unlocked().wait().is_ok())));
        }
    });
    assert_eq!(volume.get("n").wait().unwrap().unwrap(), 4000_u32.to_le_bytes());
}

#[test]
fn a_body_sees_its_own_writes_holds_up_no_read_and_cannot_write_by_another_way() {
    let volume = open(&MemoryMesh::new(0), &MemoryDisk::default());
    let earlier = volume.put("a", "old");
    let committed = volume.transact_unlocked(|tx| {
        earlier.wait()?;
        tx.put("b", "new")?;
        tx.delete("a")?;
        assert_eq!(tx.get("a")?, None);
        assert_eq!(tx.get("b")?, Some(&b"new"[..]));
        assert_eq!(volume.scan("").wait()?, [(b"a".to_vec(), b"old".to_vec())]);
        assert_eq!(volume.put("c", "").wait().unwrap_err().code(), Code::BadRequest);
        let nested = volume.transact_unlocked(|tx| tx.put("c", ""));
        assert_eq!(nested.wait().unwrap_err().code(), Code::BadRequest);
        Ok::<_, Error>(())
    });
    assert_eq!(committed.wait().unwrap().counter, volume.epoch() + 2);
    assert_eq!(volume.scan("").wait().unwrap(), [(b"b".to_vec(), b"new".to_vec())]);
}

#[test]
fn a_body_that_fails_or_panics_writes_nothing_and_a_fenced_one_reveals_nothing() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let volume = open(&mesh, &disk);
    let declined =
        || volume.transact_unlocked(|tx| tx.put("a", "").and(Err::<(), _>(Error::Closed)));
    assert_eq!(declined().wait(), Err(Error::Closed));
    let panics = || volume.transact_unlocked(|tx| tx.put("a", "").map(|()| panic!("a bug")));
    assert!(catch_unwind(AssertUnwindSafe(panics)).is_err());
    assert_eq!(volume.put("b", "").wait(), Ok(volume.epoch() + 1));
    assert_eq!(volume.get("a").wait(), Ok(None));

    let _successor = open(&mesh, &disk);
    assert_eq!(declined().wait(), Err(Error::Fenced));
}

#[test]
fn a_call_from_inside_a_locked_body_is_refused_and_hangs_nothing() {
    let volume = open(&MemoryMesh::new(0), &MemoryDisk::default());
    let (inner, (done, has_ended)) = (volume.clone(), std::sync::mpsc::channel());
    thread::spawn(move || {
        let calls = || {
            [
                inner.get("limit").wait().map(drop),
                inner.put("limit", "").wait().map(drop),
                inner.transact_unlocked(|tx| tx.put("limit", "")).wait().map(drop),
                inner.clone().close().wait(),
                Err(inner.ended().wait()),
            ]
            .map(|result| result.unwrap_err().code())
        };
        let written = inner.transact(|_| Ok::<_, Error>(calls())).wait().unwrap().value;
        done.send([written, inner.read(|_| calls()).wait().unwrap()]).unwrap();
    });
    let refusals = has_ended.recv_timeout(std::time::Duration::from_secs(20));
    assert_eq!(refusals, Ok([[Code::BadRequest; 5]; 2]));
    volume.put("a", "it goes on").wait().unwrap();
}

#[test]
fn reading_ones_own_write_again_keeps_no_further_copy() {
    let volume = open(&MemoryMesh::new(0), &MemoryDisk::default());
    let committed = volume.transact_unlocked(|tx| {
        tx.put("a", "first")?;
        let first = tx.get("a")?.unwrap().as_ptr();
        tx.put("b", "other")?;
        assert_eq!(tx.get("b")?, Some(&b"other"[..]));
        assert_eq!(tx.get("a")?.unwrap().as_ptr(), first);
        tx.put("a", "second")?;
        assert_eq!(tx.get("a")?, Some(&b"second"[..]));
        tx.delete("a")?;
        assert_eq!(tx.get("a")?, None);
        tx.drop_writes();
        assert_eq!(tx.get("b")?, None);
        Ok::<_, Error>(())
    });
    committed.wait().unwrap();
}
