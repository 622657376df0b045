//! No true tag meets a name of the host's in `memcmp`, whose time would show how much of it is right.
//!
//! This program has its own `memcmp` and `bcmp`, so it is apart from the other tests.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::fs;
use std::hint::black_box;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tallyguard_sdk::bare::{Head, Verified};
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{Code, Error};

static TAGS: OnceLock<Vec<[u8; 16]>> = OnceLock::new();
/// How often a side that has one of [`TAGS`] was compared.
static LEAKS: AtomicUsize = AtomicUsize::new(0);

/// The volatile reads keep the compiler from calling `memcmp` here.
unsafe fn difference(left: *const u8, right: *const u8, length: usize) -> c_int {
    // SAFETY: the caller has `length` bytes on each side.
    let byte = |side: *const u8, at| c_int::from(unsafe { side.add(at).read_volatile() });
    (0..length).map(|at| byte(left, at) - byte(right, at)).find(|&it| it != 0).unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn memcmp(left: *const u8, right: *const u8, length: usize) -> c_int {
    for tag in TAGS.get().into_iter().flatten() {
        for start in 0..(length + 1).saturating_sub(tag.len()) {
            // SAFETY: `start` leaves room for a tag.
            let has =
                |side: *const u8| unsafe { difference(side.add(start), tag.as_ptr(), 16) == 0 };
            LEAKS.fetch_add(usize::from(has(left) || has(right)), Relaxed);
        }
    }
    // SAFETY: as for the caller.
    unsafe { difference(left, right, length) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn bcmp(left: *const u8, right: *const u8, length: usize) -> c_int {
    // SAFETY: as for the caller.
    unsafe { memcmp(left, right, length) }
}

fn load(head: &Head) -> Result<(Verified, ()), Error> {
    let Some(counter) = head.counter() else { return Ok((head.verify_empty()?, ())) };
    head.open(counter, "note")?;
    Ok((head.verify(b"")?, ()))
}

#[test]
fn a_boot_on_forged_names_compares_no_tag_in_variable_time() {
    let (mesh, [disk, forged]) =
        (MemoryMesh::new(0), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    // The second launch leaves a record of its gap, which has the volume's own tag.
    for _ in 0..2 {
        let (owner, ()) = mesh.boot_bare("v", disk.path()).unwrap().open(load).unwrap();
        let mut draft = owner.draft().unwrap();
        draft.replace("note").unwrap();
        draft.sync(b"").unwrap().advance().unwrap();
    }
    let (mut tags, wrong) = (Vec::new(), "0".repeat(16));
    for file in fs::read_dir(&disk).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        let tag = name.rsplit(['-', '.']).nth(1).unwrap();
        fs::write(forged.path().join(name.replace(tag, &wrong)), "").unwrap();
        tags.push(tag.to_owned());
    }
    assert!(tags.len() >= 2, "{tags:?}");
    fs::write(forged.path().join(format!("retired-{wrong}-{wrong}-{wrong}.list")), "").unwrap();
    TAGS.set(tags.iter().map(|tag| tag.as_bytes().try_into().unwrap()).collect()).unwrap();

    let refusal = mesh.boot_bare("v", forged.path()).unwrap().open(load).unwrap_err();
    assert_eq!((refusal.code(), LEAKS.load(Relaxed)), (Code::Corrupt, 0));
    assert!(black_box(&tags[0]) != black_box(&wrong));
    assert!(LEAKS.load(Relaxed) > 0, "a plain comparison goes unseen");
}
