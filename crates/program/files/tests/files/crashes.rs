//! Random calls, each followed by a crash. The model is a real directory, which gets the same calls.

use crate::{Site, new_file};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use tallyguard_files::{
    AttributeChanges, CommitPace, FileError, FileSystem, InodeKind, InodeNumber, ROOT, Replacing,
};
use tallyguard_protocol::planted::Bug;

const BLOCK: u64 = 4096;
/// Commits fall between any two steps, even of one removal.
const EAGER: CommitPace =
    CommitPace { interval: Duration::from_millis(1), bytes: 1, blocks_in_a_step: 2, ..LAZY };
/// Most calls are still staged when the crash comes.
const LAZY: CommitPace = CommitPace {
    interval: Duration::MAX,
    bytes: 40_000,
    unacked_bytes: usize::MAX,
    blocks_in_a_step: 3,
};

/// By path, a file's links and contents. A directory has none.
type Tree = BTreeMap<String, Option<(u64, Vec<u8>)>>;

#[derive(Debug)]
enum Call {
    MakeFile,
    MakeDirectory,
    /// One that is held returns only once it is saved.
    Write {
        offset: u64,
        byte: u8,
        length: usize,
        is_held: bool,
    },
    Resize(u64),
    Link(String),
    Rename(String, Replacing),
    RemoveFile,
    RemoveDirectory,
}

fn random_call(random: &mut StdRng, tree: &Tree) -> (String, Call) {
    let known = Vec::from_iter(tree.keys().map(String::as_str));
    let path = |random: &mut StdRng, is_known: bool| {
        let (some, name) = (known.choose(random), ["a", "b", "c", "d"].choose(random).unwrap());
        match some {
            Some(some) if is_known => some.to_string(),
            Some(some) if random.random() => format!("{some}/{name}"),
            _ => name.to_string(),
        }
    };
    let place = |random: &mut StdRng| {
        random.random_range(0..9) * BLOCK + [0, 0, 1, 700, BLOCK - 1].choose(random).unwrap()
    };
    let call = match random.random_range(0..16) {
        0..2 => return (path(random, false), Call::MakeFile),
        2 => return (path(random, false), Call::MakeDirectory),
        3..8 => {
            let (offset, length) = (place(random), place(random) as usize);
            let (byte, is_held) = (random.random_range(0..5), random.random_ratio(1, 4));
            Call::Write { offset, byte, length, is_held }
        }
        8..11 => Call::Resize(place(random)),
        11 => Call::Link(path(random, false)),
        12 | 13 => {
            let how =
                [Replacing::Replace, Replacing::Replace, Replacing::Refuse, Replacing::Exchange];
            let is_known = random.random();
            Call::Rename(path(random, is_known), *how.choose(random).unwrap())
        }
        14 => Call::RemoveFile,
        _ => Call::RemoveDirectory,
    };
    (path(random, true), call)
}

fn call_the_model(top: &Path, path: &str, call: &Call) -> std::io::Result<()> {
    let path = top.join(path);
    let open = || File::options().write(true).open(&path);
    match *call {
        Call::MakeFile => File::create_new(&path).map(drop),
        Call::MakeDirectory => fs::create_dir(&path),
        Call::Write { offset, byte, length, .. } => {
            open()?.write_all_at(&vec![byte; length], offset)
        }
        Call::Resize(size) => open()?.set_len(size),
        Call::Link(ref to) => fs::hard_link(&path, top.join(to)),
        Call::Rename(ref to, how) => {
            let flags = match how {
                Replacing::Replace => RenameFlags::empty(),
                Replacing::Refuse => RenameFlags::NOREPLACE,
                Replacing::Exchange => RenameFlags::EXCHANGE,
            };
            Ok(renameat_with(CWD, &path, CWD, top.join(to), flags)?)
        }
        Call::RemoveFile => fs::remove_file(&path),
        Call::RemoveDirectory => fs::remove_dir(&path),
    }
}

fn resolve<'a>(files: &FileSystem, path: &'a str) -> Result<(InodeNumber, &'a [u8]), FileError> {
    let Some((above, name)) = path.rsplit_once('/') else { return Ok((ROOT, path.as_bytes())) };
    Ok((files.look_up(resolve(files, above)?)?.0, name.as_bytes()))
}

fn wait_for(begin: impl FnOnce(Box<dyn FnOnce() + Send>)) {
    let (done, is_done) = mpsc::channel();
    begin(Box::new(move || done.send(()).unwrap()));
    is_done.recv().unwrap();
}

fn call_the_files(files: &FileSystem, path: &str, call: &Call) -> Result<(), FileError> {
    let place = resolve(files, path)?;
    let number = || files.look_up(place).map(|found| found.0);
    let make = |kind| files.make(place, new_file(kind, &[])).map(drop);
    match *call {
        Call::MakeFile => make(InodeKind::File),
        Call::MakeDirectory => make(InodeKind::Directory { parent: 0 }),
        Call::Write { offset, byte, length, is_held: false } => {
            files.write(number()?, offset, &vec![byte; length])
        }
        Call::Write { offset, byte, length, is_held: true } => {
            let held = files.write_held(number()?, offset, &vec![byte; length])?;
            wait_for(|done| held.when_saved(done));
            Ok(())
        }
        Call::Resize(size) => {
            let changes = AttributeChanges { size: Some(size), ..Default::default() };
            files.set_attributes(number()?, changes).map(drop)
        }
        Call::Link(ref to) => files.link(number()?, resolve(files, to)?).map(drop),
        Call::Rename(ref to, how) => files.rename(place, resolve(files, to)?, how),
        // An inode that a rename or the next call leaves without a name waits for the boot.
        Call::RemoveFile => {
            let number = number()?;
            files.remove_file(place)?;
            if files.attributes(number)?.links == 0 { files.purge(number) } else { Ok(()) }
        }
        Call::RemoveDirectory => files.remove_directory(place),
    }
}

fn tree_of_the_model(top: &Path, prefix: &str, tree: &mut Tree) {
    for entry in fs::read_dir(top.join(prefix)).unwrap().map(Result::unwrap) {
        let path = format!("{prefix}{}", entry.file_name().display());
        let file = fs::read(entry.path()).ok().map(|it| (entry.metadata().unwrap().nlink(), it));
        if file.is_none() {
            tree_of_the_model(top, &format!("{path}/"), tree);
        }
        tree.insert(path, file);
    }
}

/// A walk over a file system, which also gathers the keys that it should have.
#[derive(Default)]
struct Walk {
    tree: Tree,
    keys: BTreeSet<Vec<u8>>,
}

impl Walk {
    fn of(files: &FileSystem) -> Self {
        let mut walk = Self { keys: [b"fs/v".into(), b"fs/n".into()].into(), ..Self::default() };
        walk.enter(files, ROOT, "");
        walk
    }

    fn expect(&mut self, kind: &[u8], number: InodeNumber, rest: &[u8]) {
        self.keys.insert([kind, &number.to_be_bytes(), rest].concat());
    }

    fn enter(&mut self, files: &FileSystem, directory: InodeNumber, prefix: &str) {
        let (own, names) = (files.attributes(directory).unwrap(), files.list(directory).unwrap());
        let below = names.iter().filter(|it| it.kind.is_directory()).count() as u32;
        assert_eq!(own.links, 2 + below);
        self.expect(b"fs/i", directory, &[]);
        for listed in names {
            let path = format!("{prefix}{}", String::from_utf8_lossy(&listed.name));
            let (number, inode) = files.look_up((directory, &listed.name)).unwrap();
            assert_eq!((number, inode.kind), (listed.number, listed.kind));
            self.expect(b"fs/d", directory, &listed.name);
            if inode.kind.is_directory() {
                assert_eq!(inode.kind, InodeKind::Directory { parent: directory });
                self.enter(files, number, &format!("{path}/"));
                self.tree.insert(path, None);
                continue;
            }
            let contents = files.read(number, 0, usize::MAX).unwrap();
            let (start, length) = (contents.len().min(4000), 5000);
            let part = &contents[start..contents.len().min(start + length)];
            assert!(files.read(number, 4000, length).unwrap() == part);
            self.expect(b"fs/i", number, &[]);
            for (index, block) in (0_u64..).zip(contents.chunks(BLOCK as usize)) {
                if block.iter().any(|&byte| byte != 0) {
                    self.expect(b"fs/b", number, &index.to_be_bytes());
                }
            }
            self.tree.insert(path, Some((inode.links.into(), contents)));
        }
    }
}

/// Also asserts that the boot has left no stray key.
fn tree_after_a_crash(site: &Site) -> Tree {
    let volume = site.crashed().volume();
    let files = FileSystem::open(volume.pipelined().clone(), EAGER).unwrap();
    files.acks().wait().unwrap();
    let Walk { tree, keys } = Walk::of(&files);
    assert_eq!(BTreeSet::from_iter(volume.scan("").unwrap().into_iter().map(|it| it.0)), keys);
    tree
}

/// Returns how many crashes lost calls that were not synced.
fn play(seed: u64, pace: CommitPace) -> usize {
    let (site, model) = (Site::new(), tempfile::tempdir().unwrap());
    let (files, mut random) = (site.boot(pace).unwrap(), StdRng::seed_from_u64(seed));
    // The states that a crash may still leave, oldest first.
    let (mut allowed, mut losses) = (vec![Tree::new()], 0);
    for step in 0..80 {
        let (path, call) = random_call(&mut random, allowed.last().unwrap());
        let story = format!("seed {seed}, step {step}: {call:?} on {path}");
        let expected = call_the_model(model.path(), &path, &call);
        let outcome = call_the_files(&files, &path, &call);
        assert!(!matches!(outcome, Err(FileError::Ended(_))), "{story}: {outcome:?}");
        assert_eq!(outcome.is_ok(), expected.is_ok(), "{story}: {outcome:?}, not {expected:?}");

        let mut now = Tree::new();
        tree_of_the_model(model.path(), "", &mut now);
        assert!(Walk::of(&files).tree == now, "{story}: the files differ from the model");
        let mut is_promised = outcome.is_ok() && matches!(call, Call::Write { is_held: true, .. });
        if random.random_ratio(1, 8) {
            match random.random() {
                true => wait_for(|sync| files.acks().when_saved(sync)),
                false => wait_for(|reply| files.acks().then(reply)),
            }
            is_promised = true;
        }
        allowed.retain(|_| !is_promised);
        allowed.push(now);

        let found = tree_after_a_crash(&site);
        let at = allowed.iter().position(|state| *state == found);
        allowed.drain(..at.unwrap_or_else(|| panic!("{story}: no prefix of the calls is left")));
        losses += usize::from(allowed.last() != Some(&found));
    }
    losses
}

#[test]
fn a_crash_after_any_call_leaves_the_calls_up_to_some_point_past_the_last_sync() {
    let losses: usize = (0..4).map(|seed| play(seed, LAZY)).sum();
    assert!(losses > 0, "no crash came before a commit, so little was tested");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn a_sync_a_reply_or_a_held_write_that_waits_for_too_little_is_caught() {
    for bug in [Bug::SyncSkipsChanges, Bug::ReplySkipsChanges, Bug::HeldWriteSkipsItself] {
        let played =
            bug.plant(|| std::panic::catch_unwind(|| (0..4).map(|it| play(it, LAZY)).max()));
        let said = played.unwrap_err().downcast::<String>().unwrap();
        assert!(said.contains("no prefix of the calls is left"), "{bug:?}: {said}");
    }
}

#[test]
fn a_crash_amid_the_steps_of_a_removal_leaves_no_stray_block() {
    for seed in 4..8 {
        play(seed, EAGER);
    }
}

#[test]
fn a_boot_finishes_a_truncation_so_that_old_bytes_never_come_back() {
    let (site, huge) = (Site::new(), 1 << 50);
    let files = site.boot(LAZY).unwrap();
    let file = crate::create(&files, "file");
    files.write(file, 0, b"kept").unwrap();
    files.acks().wait().unwrap();
    // This is what the first step of a truncation leaves.
    let (volume, number) = (site.volume(), file.to_be_bytes());
    for index in [1, 2, 3, 4, 5, huge / BLOCK] {
        volume.put([&b"fs/b"[..], &number, &index.to_be_bytes()].concat(), "old").unwrap();
    }
    volume.put([&b"fs/t"[..], &number].concat(), "").unwrap();

    let files = site.boot(LAZY).unwrap();
    files.allocate(file, huge, 3).unwrap();
    assert_eq!(files.read(file, 0, 5).unwrap(), b"kept\0");
    for offset in [BLOCK, 5 * BLOCK, huge] {
        assert_eq!(files.read(file, offset, 3).unwrap(), [0; 3]);
    }
}
