//! The files of a volume on the bare API. The program chooses their contents, and this their names.

mod syncs;

use super::ack_proof::AckProofFiles;
use super::gaps::GapRecord;
use super::in_use::{InUse, VolumeDir};
use super::key::GapMark;
use super::look::Look;
use super::neighbours::{Neighbours, NoticeTopic, RangeNotice};
use super::retired::RetiredList;
use super::writer::{FileWriter, FixedFile, KeptOpen, OwnFile};
use super::{FileKey, lock};
use crate::Error;
use crate::driver::Driver;
use crate::format::bare_name::{self, BareName};
use crate::limits::{MAX_DIRECTORY, MAX_FILES};
use crate::os::{HeldFiles, tell_host};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use syncs::SyncHistory;
use tallyguard_enclave::{Dir, DirSync};
use tallyguard_protocol::keys::Secret;

const MAX_LABEL: usize = 64;
/// The most files of one state that get notices. Each call of the kernel goes through all of them.
const MAX_NOTICES: usize = 256;

pub(super) struct StateFile {
    name: String,
    pub acked: u64,
    /// Of a file that the program has opened, or has advanced to.
    in_use: Option<Arc<Mutex<InUse>>>,
    /// It is alive while this instance's program may append more.
    own: Weak<OwnFile>,
    kept_open: Arc<KeptOpen>,
    /// Otherwise it is a draft's or is retired, and may be removed at any time.
    is_in_last_state: bool,
    /// By an acked state of a predecessor, which may yet remove it.
    was_retired: bool,
    retired_in: Vec<RetiredList>,
    /// In place of this instance's list.
    retirement: Option<RangeNotice>,
}

impl StateFile {
    fn new(name: String, acked: u64, is_in_last_state: bool) -> Self {
        let (in_use, own, kept_open, was_retired, retired_in, retirement) = Default::default();
        Self {
            name,
            acked,
            in_use,
            own,
            kept_open,
            is_in_last_state,
            was_retired,
            retired_in,
            retirement,
        }
    }
}

/// What earlier launches have left in the listing.
#[derive(Default)]
struct Leftovers {
    /// The files that are in a gap.
    strays: Vec<String>,
    lists: Vec<RetiredList>,
}

/// One listing of the directory, kept up to date with this instance's own changes.
pub(super) struct StateFiles {
    pub driver: Arc<Driver>,
    at: VolumeDir,
    /// The counter of the state that the listing was made for.
    head: u64,
    names: DirSync,
    entries: Mutex<BTreeMap<FileKey, StateFile>>,
    syncs: Mutex<SyncHistory>,
    /// From the boot's first sync until its second.
    look: Mutex<Option<Look>>,
    record: Mutex<GapRecord>,
    proofs: Mutex<AckProofFiles>,
    /// The head has turned out to have no files.
    has_none: AtomicBool,
    /// The files of this instance's abandoned drafts, until they are known to be gone for good.
    discarded: Mutex<Vec<String>>,
    /// Until the claim.
    leftovers: Mutex<Leftovers>,
    pub neighbours: Neighbours,
    /// Whether the listing had a well-formed name with a wrong tag, as another volume's files have.
    pub saw_foreign_file: bool,
    /// How many names of the listing are not among the entries.
    other_names: usize,
}

impl StateFiles {
    /// The files that are `held` count as listed. Also returns whether any of those has gone.
    pub fn list(
        driver: Arc<Driver>,
        dir: Dir,
        head: u64,
        held: &mut HeldFiles,
    ) -> Result<(Self, bool), Error> {
        let mut listed = dir.check_in_place().and_then(|()| dir.list()).map_err(Error::disk)?;
        let gone = held.keep(|name| is_through(head, name), &listed);
        listed.extend(gone.iter().cloned());
        let names = dir.prepare_sync().map_err(Error::disk)?;
        let record = GapRecord::read(&driver, &dir, &listed)?.into();
        let proofs = AckProofFiles::read(&driver, &listed)?.into();
        let tag = bare_name::tag(&driver.derive(bare_name::PURPOSE, b"")?);
        let lists: Vec<_> = listed.iter().filter_map(|it| RetiredList::parse(it, &tag)).collect();
        let mut files = Self {
            neighbours: Neighbours::new(&dir, &tag),
            driver,
            at: VolumeDir { dir, tag },
            head,
            names,
            entries: Mutex::default(),
            syncs: Mutex::default(),
            look: Mutex::default(),
            record,
            proofs,
            has_none: AtomicBool::default(),
            discarded: Mutex::default(),
            leftovers: Mutex::default(),
            saw_foreign_file: false,
            other_names: listed.len(),
        };
        for name in listed {
            let Some((key, acked)) = parse(&name) else { continue };
            if !bare_name::is_same(&files.name_of(&key, acked)?, &name) {
                files.saw_foreign_file = true;
                continue;
            }
            files.other_names -= 1;
            if lock(&files.record).gaps.contains(key.0) {
                lock(&files.leftovers).strays.push(name);
            } else {
                files.entries().insert(key, StateFile::new(name, acked, true));
            }
        }
        for (list, proofs) in lists {
            if files.is_proven(&proofs) {
                files.note_acked_list(&list).map_err(Error::disk)?;
            }
            lock(&files.leftovers).lists.push(list);
        }
        let is_entry = |name: &String| parse(name).is_some_and(|it| files.has(&it.0, name));
        let has_gone_file = gone.iter().any(is_entry);
        Ok((files, has_gone_file))
    }

    fn is_proven(&self, proofs: &RangeInclusive<u64>) -> bool {
        proofs.contains(&self.head)
            || lock(&self.record).gaps.heads_from(*proofs.start()).any(|it| proofs.contains(&it))
    }

    /// From a state that has been acked to the newest with a file, as the directory is now.
    pub fn newest_states(&self) -> Option<RangeInclusive<u64>> {
        self.at.dir.list().ok()?.iter().rev().find_map(|name| {
            let (key, acked) = parse(name)?;
            bare_name::is_same(&self.name_of(&key, acked).ok()?, name).then_some(acked..=key.0)
        })
    }

    fn has(&self, key: &FileKey, name: &str) -> bool {
        self.entries().get(key).is_some_and(|entry| entry.name == name)
    }

    fn note_acked_list(&self, list: &RetiredList) -> io::Result<()> {
        for (key, _) in list.read(&self.at.dir)?.lines().filter_map(parse) {
            self.entries().entry(key).and_modify(|entry| {
                entry.was_retired = true;
                entry.retired_in.push(list.clone());
            });
        }
        Ok(())
    }

    pub fn entries(&self) -> MutexGuard<'_, BTreeMap<FileKey, StateFile>> {
        lock(&self.entries)
    }

    /// Those that the program is shown.
    pub fn listed(&self) -> Vec<FileKey> {
        let (mut keys, record) = (self.keys(), lock(&self.record));
        keys.retain(|key| !record.gaps.cannot_vouch_for(key.0));
        keys
    }

    pub fn has_the_names_of(&self, other: &Self) -> bool {
        self.keys() == other.keys() && lock(&self.record).names == lock(&other.record).names
    }

    /// What the head's digest may say of its gaps, if this listing has enough of them.
    pub fn marks_of_head(&self) -> Vec<GapMark> {
        let recorded = lock(&self.record).gaps.mark_for(self.head);
        let mut marks = vec![recorded, GapMark::None, GapMark::NoFiles];
        marks.dedup();
        marks
    }

    /// Call it once the state `counter` is synced.
    pub fn mark_for(&self, counter: u64) -> GapMark {
        let mark = lock(&self.record).gaps.mark_for(counter);
        if mark != GapMark::None && self.entries().is_empty() { GapMark::NoFiles } else { mark }
    }

    pub fn head_has_none(&self) -> bool {
        self.has_none.load(Relaxed)
    }

    /// If the loader was shown any file of that state, the boot must go round again.
    pub fn note_that_head_has_none(&self) {
        let was_misled = self.listed().iter().any(|key| key.0 <= self.head);
        lock(&self.look).take_if(|_| was_misled);
        lock(&self.record).gaps.raise_horizon(self.head + 1, []);
        self.has_none.store(true, Relaxed);
    }

    fn keys(&self) -> Vec<FileKey> {
        self.entries().keys().cloned().collect()
    }

    fn name_of(&self, (counter, label): &FileKey, acked: u64) -> Result<String, Error> {
        let name = BareName { counter: *counter, acked, label };
        Ok(name.tagged(&self.mac(&name.untagged())?))
    }

    fn mac(&self, text: &str) -> Result<Secret, Error> {
        self.driver.derive(bare_name::PURPOSE, text.as_bytes())
    }

    /// None if there is no such file, or something other than a regular file has its name.
    pub fn open(&self, key: &FileKey) -> Result<Option<File>, Error> {
        crate::check_process()?;
        let Some(name) = self.entries().get(key).map(|entry| entry.name.clone()) else {
            return Ok(None);
        };
        let cannot_open = |error| Error::io(format_args!("cannot open {name}"), error);
        // The notice goes after its file, so it is read before.
        let retirement = self.neighbours.read_range(NoticeTopic::Retired { name: &name });
        let may_go = retirement.is_some_and(|proofs| self.is_proven(&proofs));
        let file = self.at.dir.open_if_regular(&name).map_err(cannot_open)?;
        // A later file may be unfinished, and its own advance notes it.
        if let Some(file) = file.as_ref().filter(|_| key.0 <= self.head && !may_go) {
            self.note_in_use(key, &name, file).map_err(Error::disk)?;
        }
        match &mut *lock(&self.look) {
            Some(look) => look.stand_in(&self.at.dir, &name, file).map_err(cannot_open),
            None => Ok(file),
        }
    }

    /// A loader may open a file that its state does not need, and that a predecessor will remove.
    fn note_in_use(&self, key: &FileKey, name: &str, file: &File) -> io::Result<()> {
        if self.entries().get(key).is_some_and(|it| it.in_use.is_none() && !it.was_retired) {
            let found = Arc::new(InUse::inherited(name, file)?.into());
            self.entries().entry(key.clone()).and_modify(|it| _ = it.in_use.get_or_insert(found));
        }
        Ok(())
    }

    /// Those of `keys` that no earlier state of this instance has retired.
    pub fn newly_retired(&self, keys: &[FileKey]) -> Vec<FileKey> {
        let entries = self.entries();
        let is_new = |key: &&FileKey| entries.get(*key).is_some_and(|it| it.is_in_last_state);
        keys.iter().filter(is_new).cloned().collect()
    }

    /// Call it before the advance to the first of `proofs`. See [`RetiredList::write`].
    pub fn list_as_retired(&self, keys: &[FileKey], proofs: RangeInclusive<u64>) {
        let mut entries = self.entries();
        let names: Vec<_> = keys.iter().filter_map(|key| Some(&*entries.get(key)?.name)).collect();
        if names.is_empty() {
            return;
        }
        let written = RetiredList::write(&self.at.dir, &self.at.tag, proofs.clone(), &names);
        for (count, key) in keys.iter().enumerate() {
            let Some(StateFile { name, retired_in, retirement, .. }) = entries.get_mut(key) else {
                continue;
            };
            if let Ok(list) = &written {
                retired_in.push(list.clone());
            } else if count < MAX_NOTICES {
                // On a full disk the files must go all the same.
                *retirement =
                    Some(self.neighbours.post_range(NoticeTopic::Retired { name }, &proofs));
            }
        }
    }

    /// Whether the last state that was advanced to has this file.
    pub fn last_state_has(&self, own: &Arc<OwnFile>) -> bool {
        let is_it = |it: &StateFile| it.is_in_last_state && it.own.as_ptr() == Arc::as_ptr(own);
        self.entries().get(&own.key).is_some_and(is_it)
    }

    /// Those of the last state that was advanced to, with bytes that it does not cover.
    pub fn logs_with_new_bytes(&self) -> Vec<Arc<OwnFile>> {
        let entries = self.entries();
        let logs = entries.values().filter(|it| it.is_in_last_state);
        logs.filter_map(|it| it.own.upgrade()).filter(|own| own.has_new_bytes()).collect()
    }

    /// Refuses a state that grows past the limit. An earlier release may have stored a larger one.
    pub fn check_room(&self, adds: usize, retires: &[FileKey]) -> Result<(), Error> {
        let (entries, retires) = (self.entries(), BTreeSet::from_iter(retires));
        let last = || entries.iter().filter(|(_, entry)| entry.is_in_last_state);
        let next = || adds + last().filter(|(key, _)| !retires.contains(key)).count();
        if entries.len() > MAX_FILES && next() > MAX_FILES.max(last().count()) {
            return Err(Error::TooManyFiles { what: "state", limit: MAX_FILES });
        }
        Ok(())
    }

    /// Notes that a state has been advanced to, which has `written` some files and `retires` others.
    pub fn note_advance(&self, written: Vec<FixedFile>, retires: &[FileKey]) {
        let mut entries = self.entries();
        for FixedFile { own, in_use } in written {
            if let Some(entry) = entries.get_mut(&own.key) {
                (entry.in_use, entry.own) = (Some(in_use), Arc::downgrade(&own));
                entry.is_in_last_state = true;
                entry.kept_open.close_if_covered();
            }
        }
        for key in retires {
            entries.entry(key.clone()).and_modify(|entry| entry.is_in_last_state = false);
        }
    }

    pub fn create(&self, key: FileKey, acked: u64) -> Result<FileWriter, Error> {
        let label = &key.1;
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_LABEL).contains(&label.len()) || !label.bytes().all(is_plain) {
            return Err(Error::BadRequest(format!(
                "a file's label has 1 to {MAX_LABEL} letters, digits, dots, dashes and underscores, unlike {label:?}"
            )));
        }
        if self.entries().contains_key(&key) {
            return Err(Error::BadRequest(format!("this draft already has a file {label:?}")));
        }
        if self.other_names + self.entries().len() >= MAX_DIRECTORY {
            return Err(Error::TooManyFiles { what: "directory", limit: MAX_DIRECTORY });
        }
        let name = self.name_of(&key, acked)?;
        let own = OwnFile::create(&self.at, key.clone(), &name).map_err(Error::disk)?;
        let entry = StateFile::new(name, acked, false);
        let writer = FileWriter::new(own, Arc::downgrade(&entry.kept_open));
        self.entries().insert(key, entry);
        Ok(writer)
    }

    /// Takes the counters that the claim has jumped over, whose states will never be acked.
    pub fn note_claim(&self, gap: Range<u64>) {
        self.remove(self.keys().into_iter().filter(|key| gap.contains(&key.0)));
        let Leftovers { strays, lists } = std::mem::take(&mut *lock(&self.leftovers));
        strays.iter().for_each(|name| drop(self.at.dir.remove(name)));
        lists.into_iter().for_each(|list| list.release(&self.at.dir));
        self.note_gap(gap);
    }

    pub fn note_gap(&self, gap: Range<u64>) {
        lock(&self.record).add(gap);
    }

    /// Removes the files of the drafts with these counters, which will never be advanced to.
    pub fn discard(&self, drafts: Range<u64>) {
        let mut entries = self.entries();
        let keys = (drafts.start, String::new())..(drafts.end, String::new());
        for (_, StateFile { name, .. }) in entries.extract_if(keys, |_, _| true) {
            // The next sync tries again.
            let _ = self.at.dir.remove(&name);
            lock(&self.discarded).push(name);
        }
    }

    pub fn remove_all(&self) {
        self.remove(self.keys());
        lock(&self.record).remove(&self.at.dir);
        lock(&self.proofs).end(&self.at.dir);
    }

    /// The last write whose ack has a proof of its own.
    pub fn proved_ack(&self) -> u64 {
        lock(&self.proofs).acked
    }

    /// If that fails, it is called again after another idle second, and at the close.
    pub fn prove_ack(&self, acked: u64) {
        self.prove_ack_around(acked, || ());
    }

    /// A journal commits the proof's name along with whatever is synced `meanwhile`, which makes its own sync short.
    fn prove_ack_around<T>(&self, acked: u64, meanwhile: impl FnOnce() -> T) -> T {
        let named = lock(&self.proofs).name(&self.at.dir, acked);
        let result = meanwhile();
        match named.transpose().map(|names| names?.sync()) {
            Some(Ok(())) => lock(&self.proofs).note_synced(&self.at.dir, acked),
            Some(Err(error)) => self.owe_a_proof(acked, &error),
            None => {}
        }
        result
    }

    fn owe_a_proof(&self, acked: u64, error: &io::Error) {
        let mut proofs = lock(&self.proofs);
        if !std::mem::replace(&mut proofs.is_failing, true) {
            tell_host(format_args!("cannot yet leave proof of the ack of write {acked}: {error}"));
        }
        drop(proofs);
        self.prove_when_idle();
    }

    pub fn prove_when_idle(&self) {
        _ = self.driver.with_bare(|bare| {
            bare.ownership.put_off_the_proof();
            Ok(())
        });
    }

    pub fn remove(&self, keys: impl IntoIterator<Item = FileKey>) {
        keys.into_iter()
            .filter_map(|key| self.entries().remove(&key))
            .for_each(|it| self.unlink(it));
    }

    /// A file that cannot be removed only takes room, and a later launch lists it again.
    pub fn unlink(&self, file: StateFile) {
        let _ = self.at.dir.remove(&file.name);
        file.retired_in.into_iter().for_each(|list| list.release(&self.at.dir));
    }
}

fn parse(name: &str) -> Option<(FileKey, u64)> {
    BareName::parse(name).map(|name| ((name.counter, name.label.into()), name.acked))
}

/// Whether `name` may be that of a file of state `counter`, or of an earlier one.
pub(super) fn is_through(counter: u64, name: &str) -> bool {
    BareName::parse(name).is_some_and(|name| name.counter <= counter)
}

pub(super) fn absent(counter: u64, label: &str) -> Error {
    crate::Refusal::Corrupt
        .because(format_args!("the disk lacks the file {label:?} of state {counter}"))
}
