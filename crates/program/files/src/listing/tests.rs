//! Listings of many pages.

use super::{Listing, MOST_HELD, NAMES_IN_A_PAGE, rank};
use crate::test_mount::with_a_mount;
use crate::{CommitPace, FileOwner, FileSystem, InodeKind, ListedName, NewFile, ROOT};
use std::collections::{BTreeSet, HashMap};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

const NAMES: usize = 4 * NAMES_IN_A_PAGE + 7;

/// Every other name is in the volume, and the rest may be only staged.
fn fill(files: &FileSystem) -> BTreeSet<Vec<u8>> {
    let (kind, owner) = (InodeKind::File, FileOwner::default());
    let new = NewFile { kind, permissions: 0o600, owner, contents: &[] };
    let names = Vec::from_iter((0..NAMES).map(|it| it.to_string().into_bytes()));
    for first in [0, 1] {
        files.acks().wait().unwrap();
        for name in names[first..].iter().step_by(2) {
            files.make((ROOT, name), new).unwrap();
        }
    }
    names.into_iter().collect()
}

fn large_directory() -> (FileSystem, BTreeSet<Vec<u8>>) {
    let volume = MemoryMesh::new(1).open("files", &MemoryDisk::default()).unwrap();
    let files = FileSystem::open(volume.pipelined().clone(), CommitPace::default()).unwrap();
    let names = fill(&files);
    (files, names)
}

/// It takes a few names at a time, as the kernel does.
fn read_from(listing: &mut Listing, files: &FileSystem, mut offset: u64) -> Vec<(u64, Vec<u8>)> {
    let mut read = Vec::new();
    while let names @ [_, ..] = listing.after(files, offset).unwrap() {
        assert!(names.len() <= NAMES_IN_A_PAGE + 2, "it holds more than a page");
        read.extend(names.iter().take(100).map(|(next, it)| (*next, it.name.clone())));
        offset = read.last().unwrap().0;
    }
    read
}

#[test]
fn a_listing_holds_one_page_and_gives_each_name_once() {
    let (files, mut names) = large_directory();
    names.extend([".", ".."].map(Vec::from));
    let read = read_from(&mut Listing::of(ROOT), &files, 0);
    assert_eq!(read.len(), names.len());
    assert_eq!(BTreeSet::from_iter(read.iter().map(|it| it.1.clone())), names);
    // An offset also holds on another handle, while nothing changes.
    assert_eq!(read_from(&mut Listing::of(ROOT), &files, read[1500].0), read[1501..]);
}

/// As with `telldir` and `seekdir`.
#[test]
fn an_offset_keeps_its_place_though_the_names_up_to_it_are_removed() {
    let ((files, _), mut listing) = (large_directory(), Listing::of(ROOT));
    let read = read_from(&mut listing, &files, 0);
    let (removed, kept) = read[2..].split_at(700);
    removed.iter().for_each(|(_, name)| files.remove_file((ROOT, name)).unwrap());
    assert_eq!(read_from(&mut listing, &files, removed[699].0), kept);
    assert_eq!(read_from(&mut listing, &files, 0).len(), 2 + kept.len());
}

#[test]
fn a_program_that_removes_each_name_as_it_reads_it_misses_none() {
    with_a_mount(|log, files, _| {
        fill(files);
        let listing = std::fs::read_dir(log.parent().unwrap()).unwrap();
        let removed = listing.map(|it| std::fs::remove_file(it.unwrap().path()).unwrap()).count();
        assert_eq!((removed, files.list(ROOT).unwrap().len()), (NAMES + 1, 0));
    });
}

fn make(files: &FileSystem, name: &[u8]) {
    let (kind, owner) = (InodeKind::File, FileOwner::default());
    files.make((ROOT, name), NewFile { kind, permissions: 0o600, owner, contents: &[] }).unwrap();
}

/// Lists a directory while it makes `for_each` ascending names for each that it reads, all before the old name `lock`.
fn list_a_growing_spool(for_each: usize, once_begun: fn(&mut Listing)) {
    let ((files, mut unread), mut listing) = (large_directory(), Listing::of(ROOT));
    make(&files, b"lock");
    unread.insert(b"lock".into());
    let (mut offset, mut read, mut serials) = (0, BTreeSet::new(), 0..);
    while let names @ [_, ..] = listing.after(&files, offset).unwrap() {
        assert!(names.len() <= MOST_HELD, "it holds too many names");
        for (next, it) in names.iter().take(100) {
            assert!(read.insert(it.name.clone()), "a name came twice");
            unread.remove(&it.name);
            offset = *next;
            for serial in serials.by_ref().take(for_each) {
                make(&files, format!("job-{serial:09}").as_bytes());
            }
        }
        assert!(read.len() < 5 * NAMES, "it does not end");
        once_begun(&mut listing);
    }
    assert_eq!(unread, BTreeSet::new());
}

#[test]
fn a_listing_ends_though_its_reader_makes_later_names() {
    list_a_growing_spool(4, |_| {});
}

/// As in a directory of millions of names.
#[test]
fn a_listing_ends_though_its_filter_lets_every_name_through() {
    list_a_growing_spool(1, |listing| listing.first_names.0.fill(u8::MAX));
}

#[test]
fn two_names_of_one_rank_have_an_offset_each() {
    let (files, mut ranks) = (large_directory().0, HashMap::new());
    let listed = |name: u32| ListedName {
        name: format!("twin-{name}").into(),
        number: ROOT,
        kind: InodeKind::File,
    };
    let twins = (0..).find_map(|it| Some([ranks.insert(rank(&listed(it)), it)?, it])).unwrap();
    let twins = twins.map(|it| listed(it).name);
    twins.iter().for_each(|it| make(&files, it));
    let mut listing = Listing::of(ROOT);
    let read = read_from(&mut listing, &files, 0);
    let first = read.iter().position(|it| twins.contains(&it.1)).unwrap();
    assert!(twins.contains(&read[first + 1].1));
    assert_eq!(read_from(&mut listing, &files, read[first].0), read[first + 1..]);
}

/// A listing that took the staged changes' lock twice would wait for ever behind the writer.
#[test]
fn a_listing_goes_back_to_its_first_page_beside_a_writer() {
    let files = std::sync::Arc::new(large_directory().0);
    let reader = std::thread::spawn({
        let (files, mut listing) = (files.clone(), Listing::of(ROOT));
        move || {
            let read = read_from(&mut listing, &files, 0);
            for _ in 0..50 {
                assert_eq!(read_from(&mut listing, &files, read[9].0), read[10..]);
            }
        }
    });
    while !reader.is_finished() {
        files.set_record("busy", Vec::new()).unwrap();
    }
    reader.join().unwrap();
}

/// The kernel sends a `seekdir` to the start just as it sends a `rewinddir`.
#[test]
fn an_offset_keeps_its_place_though_the_listing_goes_back_to_its_start() {
    let ((files, _), mut listing) = (large_directory(), Listing::of(ROOT));
    let read = read_from(&mut listing, &files, 0);
    let (passed, rest) = read.split_at(1000);
    passed[2..102].iter().for_each(|(_, name)| files.remove_file((ROOT, name)).unwrap());
    make(&files, b"0-new");
    listing.after(&files, 0).unwrap();
    assert!(read_from(&mut listing, &files, passed[999].0) == rest, "the mark has shifted");
}

#[test]
fn a_listing_that_begins_again_gives_the_names_of_that_moment() {
    let ((files, old), mut listing) = (large_directory(), Listing::of(ROOT));
    let mut names = BTreeSet::<Vec<u8>>::new();
    old.iter().for_each(|it| files.remove_file((ROOT, it)).unwrap());
    // It grows within a lone page, before it and after it, and then shrinks to nothing.
    for (stem, count) in
        [("m", 0), ("m", 3), ("a", 3000), ("z", 1500), ("zz", 1), ("", 0), ("b", 2)]
    {
        if count == 0 {
            std::mem::take(&mut names).iter().for_each(|it| files.remove_file((ROOT, it)).unwrap());
        }
        for name in (0..count).map(|it| format!("{stem}{it}").into_bytes()) {
            make(&files, &name);
            names.insert(name);
        }
        let (mut offset, mut read) = (0, Vec::new());
        while let part @ [.., (next, _)] = listing.after(&files, offset).unwrap() {
            read.extend(part.iter().map(|it| it.1.name.clone()));
            offset = *next;
        }
        read.sort();
        assert!(read[2..].iter().eq(&names), "after {count} of {stem:?}");
    }
}
