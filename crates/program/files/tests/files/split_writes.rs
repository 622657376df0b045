//! Long writes through a real mount, with a crash before each piece that the server asks about.

use crate::{Site, create};
use std::fs::File;
use std::io::{Seek, SeekFrom, Write, stderr};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use tallyguard_files::{CommitPace, FileSystem, FuseServer, ROOT, WriteCall};

const OLD: &[u8] = b"old";
const MIB: usize = 1 << 20;

type WayToWrite = fn(&Path, &[u8]) -> std::io::Result<usize>;

fn after_a_crash(site: &Site, files: &FileSystem) -> Vec<u8> {
    files.acks().wait().unwrap();
    let files = site.crashed().boot(CommitPace::default()).unwrap();
    let (log, inode) = files.look_up((ROOT, b"log")).unwrap();
    // What was taken back must not return when the file grows.
    files.allocate(log, inode.size, 2 * MIB as u64).unwrap();
    let mut contents = files.read(log, 0, usize::MAX).unwrap();
    assert!(contents.drain(inode.size as usize..).all(|byte| byte == 0));
    contents
}

/// The sizes that the crashes amid `write` leave, and then the size that one after it leaves.
fn sizes_after_crashes(write: impl FnOnce(&Path)) -> Option<(Vec<usize>, usize)> {
    let (site, sizes) = (Arc::new(Site::new()), Arc::new(Mutex::new(Vec::new())));
    let files = Arc::new(site.boot(CommitPace::default()).unwrap());
    files.write(create(&files, "log"), 0, OLD).unwrap();
    let shared = (site.clone(), files.clone(), sizes.clone());
    let find = move |thread| {
        shared.2.lock().unwrap().push(after_a_crash(&shared.0, &shared.1).len());
        WriteCall::of(thread)
    };
    let folder = tempfile::tempdir().unwrap();
    let session = FuseServer::new(files.clone(), 0, Box::new(find)).mount(folder.path());
    let skip =
        |why| stderr().write_all(format!("SKIPPED: cannot mount: {why}\n").as_bytes()).unwrap();
    let _mounted = session.map_err(skip).ok()?.spawn().unwrap();
    write(&folder.path().join("log"));
    let last = after_a_crash(&site, &files);
    assert!(last.starts_with(OLD) && last[OLD.len()..].iter().all(|&byte| byte == 1));
    Some((sizes.lock().unwrap().clone(), last.len()))
}

/// Ones that begin with a page of memory.
fn ones(store: &mut Vec<u8>, length: usize) -> &[u8] {
    *store = vec![1; length + 4096];
    &store[store.as_ptr().align_offset(4096)..][..length]
}

fn at_its_end(path: &Path) -> File {
    let mut file = File::options().write(true).open(path).unwrap();
    file.seek(SeekFrom::End(0)).unwrap();
    file
}

#[test]
fn a_write_at_the_end_is_whole_or_absent_however_the_kernel_splits_it() {
    let ways: [WayToWrite; 3] = [
        |path, data| File::options().append(true).open(path)?.write(data),
        |path, data| at_its_end(path).write(data),
        |path, data| File::options().write(true).open(path)?.write_at(data, OLD.len() as u64),
    ];
    // Some of these end just where a piece would have been cut.
    let lengths = [4093, 5000, MIB, MIB + 4093, 3 * MIB, 3 * MIB + 5];
    for (way, length) in (0..ways.len()).flat_map(|way| lengths.map(|it| (way, it))) {
        let write = |path: &Path| {
            assert_eq!(ways[way](path, ones(&mut Vec::new(), length)).unwrap(), length);
        };
        let Some((amid, last)) = sizes_after_crashes(write) else { return };
        assert!(amid.iter().all(|&size| size == OLD.len()), "{way}, {length}: {amid:?}");
        assert!(amid.len() >= length / MIB, "{way}, {length}: too few crashes");
        assert_eq!(last, OLD.len() + length, "{way}");
    }
}

#[test]
fn a_write_that_began_within_the_file_is_never_taken_back() {
    for is_appending in [false, true] {
        let write = |path: &Path| {
            let mut store = Vec::new();
            let mut file = File::options().read(true).write(true).append(is_appending).open(path);
            let file = file.as_mut().unwrap();
            file.seek(SeekFrom::End(0)).unwrap();
            file.write_all(ones(&mut store, 2 * MIB - OLD.len())).unwrap();
            // Its second piece begins at the file's end.
            file.seek(SeekFrom::Start(MIB as u64)).unwrap();
            file.write_all(ones(&mut store, 2 * MIB)).unwrap();
        };
        let Some((_, last)) = sizes_after_crashes(write) else { return };
        assert_eq!(last, if is_appending { 4 * MIB } else { 3 * MIB });
    }
}

#[test]
fn limit_a_crash_can_cut_a_write_that_began_within_the_file() {
    let data = [&OLD[1..], &vec![1; 3 * MIB]].concat();
    let write = |path: &Path| at_its_end(path).write_all_at(&data, 1).unwrap();
    let Some((amid, last)) = sizes_after_crashes(write) else { return };
    assert!(amid.iter().any(|&size| OLD.len() < size && size < last), "{amid:?}");
}
