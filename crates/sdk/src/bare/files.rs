//! The files of a volume on the bare API. The program chooses their contents, and this their names.

use super::FileKey;
use super::appendable::{Appendable, WatchedFile};
use super::gaps::GapRecord;
use super::in_use::{FileData, InUse};
use super::key::{GapMark, Key};
use super::look::{Look, LookPlan};
use super::neighbours::{Neighbours, NoticeTopic, RangeNotice};
use super::retired::RetiredList;
use crate::Error;
use crate::driver::Driver;
use crate::format::bare_name::{self, BareName};
use crate::limits::{MAX_DIRECTORY, MAX_FILES};
use crate::os::{
    HeldFiles, InheritedFiles, IntrusionWatch, LockNotice, WriteReports, WrittenBy, end_of_data,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tallyguard_enclave::{Dir, DirSync, FileId};
use tallyguard_protocol::keys::Secret;

const MAX_LABEL: usize = 64;
/// The most files of one state that get notices. Each call of the kernel goes through all of them.
const MAX_NOTICES: usize = 256;

pub(super) struct StateFile {
    name: String,
    pub acked: u64,
    /// Of a file that the program has opened or synced.
    in_use: Option<InUse>,
    /// Otherwise it is a draft's or is retired, and may be removed at any time.
    is_in_last_state: bool,
    /// By an acked state of a predecessor, which may yet remove it.
    was_retired: bool,
    retired_in: Vec<RetiredList>,
    /// In place of this instance's list.
    retirement: Option<RangeNotice>,
    /// From its creation until it is in use.
    watch: Option<Box<IntrusionWatch>>,
}

impl StateFile {
    fn new(name: String, acked: u64, is_in_last_state: bool) -> Self {
        let (in_use, was_retired, retired_in, retirement, watch) = Default::default();
        Self { name, acked, in_use, is_in_last_state, was_retired, retired_in, retirement, watch }
    }
}

#[derive(Default)]
struct SyncHistory {
    /// From the boot's second sync until they are known to be durable.
    inherited: Option<InheritedFiles>,
    has_failed: bool,
}

/// One listing of the directory, kept up to date with this instance's own changes.
pub(super) struct StateFiles {
    pub driver: Arc<Driver>,
    dir: Dir,
    /// The counter of the state that the listing was made for.
    head: u64,
    names: DirSync,
    entries: Mutex<BTreeMap<FileKey, StateFile>>,
    appendable: Mutex<Appendable>,
    syncs: Mutex<SyncHistory>,
    /// From the boot's first sync until its second.
    look: Mutex<Option<Look>>,
    record: Mutex<GapRecord>,
    /// The head has turned out to have no files.
    has_none: AtomicBool,
    /// The files of this instance's abandoned drafts, until they are known to be gone for good.
    discarded: Mutex<Vec<String>>,
    /// Those of the listing that are in a gap.
    strays: Vec<String>,
    /// Those of the listing, until the claim.
    lists: Mutex<Vec<RetiredList>>,
    /// Sets the volume's markers and lists apart.
    tag: String,
    pub neighbours: Neighbours,
    pub reports: WriteReports,
    /// Of the bytes that no sync has hashed.
    writers: Mutex<WrittenBy>,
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
        let tag = bare_name::tag(&driver.derive(bare_name::PURPOSE, b"")?);
        let lists: Vec<_> = listed.iter().filter_map(|it| RetiredList::parse(it, &tag)).collect();
        let mut files = Self {
            neighbours: Neighbours::new(&dir, &tag),
            reports: WriteReports::default(),
            writers: Mutex::default(),
            driver,
            dir,
            head,
            names,
            entries: Mutex::default(),
            appendable: Mutex::default(),
            syncs: Mutex::default(),
            look: Mutex::default(),
            record,
            has_none: AtomicBool::default(),
            discarded: Mutex::default(),
            strays: Vec::new(),
            lists: Mutex::default(),
            tag,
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
                files.strays.push(name);
            } else {
                files.entries().insert(key, StateFile::new(name, acked, true));
            }
        }
        for (list, proofs) in lists {
            if files.is_proven(&proofs) {
                files.note_acked_list(&list).map_err(Error::disk)?;
            }
            lock(&files.lists).push(list);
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
        self.dir.list().ok()?.iter().rev().find_map(|name| {
            let (key, acked) = parse(name)?;
            bare_name::is_same(&self.name_of(&key, acked).ok()?, name).then_some(acked..=key.0)
        })
    }

    fn has(&self, key: &FileKey, name: &str) -> bool {
        self.entries().get(key).is_some_and(|entry| entry.name == name)
    }

    fn note_acked_list(&self, list: &RetiredList) -> io::Result<()> {
        for (key, _) in list.read(&self.dir)?.lines().filter_map(parse) {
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
        let file = self.dir.open_if_regular(&name).map_err(cannot_open)?;
        // A later file may be unfinished, and its own sync notes it.
        if let Some(file) = file.as_ref().filter(|_| key.0 <= self.head && !may_go) {
            self.note_in_use(key, || InUse::inherited(file, self.most_covered(&name)))
                .map_err(Error::disk)?;
        }
        match &mut *lock(&self.look) {
            Some(look) => Ok(look.stand_in(&self.dir, &name, file)),
            None => Ok(file),
        }
    }

    /// How much of a file the head can need: no more than the last acked state of its maker did.
    fn most_covered(&self, name: &str) -> u64 {
        let made = BareName::parse(name).map_or(self.head, |it| it.counter);
        let state = lock(&self.record).gaps.heads_from(made).next().unwrap_or(self.head);
        self.neighbours.read(NoticeTopic::LogEnd { name, state }).unwrap_or(u64::MAX)
    }

    /// A loader may open a file that its state does not need, and that a predecessor will remove.
    fn note_in_use(
        &self,
        key: &FileKey,
        read: impl FnOnce() -> io::Result<InUse>,
    ) -> io::Result<()> {
        if self.entries().get(key).is_some_and(|it| it.in_use.is_none() && !it.was_retired) {
            let found = read()?;
            self.entries().entry(key.clone()).and_modify(|it| _ = it.in_use.get_or_insert(found));
        }
        Ok(())
    }

    pub fn note_created(&self, key: &FileKey, file: &File) -> io::Result<()> {
        let watch = self.entries().get_mut(key).and_then(|it| it.watch.take());
        self.note_in_use(key, || InUse::own(file, watch.map(|it| *it)))
    }

    /// What `file` must go on holding, if the state that is being synced is advanced to.
    pub fn measure(&self, (key, file): &WatchedFile) -> io::Result<Option<(FileKey, FileData)>> {
        let data = self.data_of(key).map(|earlier| earlier.extended(file)).transpose()?;
        Ok(data.map(|data| (key.clone(), data)))
    }

    /// Nothing says what a program's new bytes should be until a sync has hashed them, so an intruder is
    /// forgotten only while there are none. `created` are the draft's files.
    fn note_writers(&self, created: &[WatchedFile]) {
        let (mut writers, new) = (lock(&self.writers), self.reports.take_writers());
        let goes_past = |file: &File, end| end_of_data(file, end).ok() != Some(end);
        let has_new_bytes = || {
            let (entries, logs) = (self.entries(), self.appendable_files());
            let end_of = |key| Some(entries.get(key)?.in_use.as_ref()?.data().end());
            created.iter().any(|(_, file)| goes_past(file, 0))
                || logs.iter().any(|(key, log)| goes_past(log, end_of(key).unwrap_or(0)))
        };
        writers.program |= new.program;
        writers.intruder |= new.intruder && (writers.program || has_new_bytes());
    }

    /// Call it as a draft begins.
    pub fn note_rest(&self) {
        self.note_writers(&[]);
        if lock(&self.writers).program {
            return;
        }
        let (mut entries, logs) = (self.entries(), self.appendable_files());
        for (key, log) in logs.iter() {
            if let Some(StateFile { in_use: Some(in_use), .. }) = entries.get_mut(key) {
                in_use.note_rest(log);
            }
        }
    }

    /// Call it once the new bytes are hashed.
    pub fn vouch_for_new_bytes(&self, created: &[WatchedFile]) -> io::Result<()> {
        self.note_writers(created);
        if std::mem::take(&mut *lock(&self.writers)).intruder {
            let why = "another process has written to a file that the program was still writing";
            return Err(io::Error::new(io::ErrorKind::NotFound, why));
        }
        Ok(())
    }

    fn data_of(&self, key: &FileKey) -> Option<FileData> {
        Some(self.entries().get(key)?.in_use.as_ref()?.data().clone())
    }

    /// Call it before the advance to `state`, which may also cover a log that it has not `measured`.
    pub fn post_log_ends(&self, state: u64, measured: &[(FileKey, FileData)]) -> Vec<LockNotice> {
        let (entries, appendable) = (self.entries(), self.appendable_files());
        let open =
            measured.iter().filter(|it| it.1.may_grow()).map(|(key, data)| (key, data.end()));
        let others = appendable.iter().filter(|(key, _)| measured.iter().all(|it| it.0 != **key));
        let others = others.filter_map(|(key, file)| {
            Some((key, end_of_data(file, entries.get(key)?.in_use.as_ref()?.data().end()).ok()?))
        });
        let post = |(key, end)| {
            let name = &entries.get(key)?.name;
            Some(self.neighbours.post(NoticeTopic::LogEnd { name, state }, end))
        };
        open.chain(others).take(MAX_NOTICES).filter_map(post).collect()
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
        let written = RetiredList::write(&self.dir, &self.tag, proofs.clone(), &names);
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

    /// The file with this identity, if a draft may include it.
    pub fn appendable(&self, file: FileId) -> Option<WatchedFile> {
        let (entries, appendable) = (self.entries(), self.appendable_files());
        let id_of = |key| Some(entries.get(key)?.in_use.as_ref()?.id);
        let (key, watched) = appendable.iter().find(|(key, _)| id_of(*key) == Some(file))?;
        Some((key.clone(), watched.clone()))
    }

    pub fn appendable_files(&self) -> MutexGuard<'_, Appendable> {
        lock(&self.appendable)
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

    /// Notes that a state has been advanced to, which has written `used` and `retires` others.
    pub fn note_advance(
        &self,
        used: Vec<WatchedFile>,
        measured: Vec<(FileKey, FileData)>,
        retires: &[FileKey],
    ) {
        let mut entries = self.entries();
        self.appendable_files().note_advance(used.into_iter(), retires);
        for (key, data) in measured {
            if let Some(StateFile { in_use: Some(in_use), is_in_last_state, .. }) =
                entries.get_mut(&key)
            {
                in_use.note_advance(data);
                *is_in_last_state = true;
            }
        }
        for key in retires {
            entries.entry(key.clone()).and_modify(|entry| entry.is_in_last_state = false);
        }
    }

    /// Makes a file, and opens it a second time. Linux reports a failed write once to each open file,
    /// so a sync of the second hears of it whatever the program does with the first.
    pub fn create(&self, key: FileKey, acked: u64) -> Result<[File; 2], Error> {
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
        let file = self.dir.create(&name).map_err(Error::disk)?;
        Appendable::mark(&file);
        let second = self.dir.open(&name);
        let watch = Some(self.reports.watch(&file).into());
        self.entries().insert(key, StateFile { watch, ..StateFile::new(name, acked, false) });
        Ok([file, second.map_err(Error::disk)?])
    }

    /// Syncs every file up to the head, before the program reads them. They may be a copy that
    /// was never synced.
    pub fn sync_through_head(&self, held: HeldFiles, plan: LookPlan) -> Result<(), Error> {
        let earlier =
            |(key, entry): (&FileKey, &StateFile)| (key.0 <= self.head).then(|| entry.name.clone());
        let mut names: Vec<_> = self.entries().iter().filter_map(earlier).collect();
        names.extend_from_slice(&lock(&self.record).names);
        let look =
            Look::begin(&self.dir, &self.tag, &names, held, plan, |name| self.most_covered(name))
                .map_err(Error::disk)?;
        *lock(&self.look) = Some(look);
        Ok(())
    }

    /// Syncs them again, once the program has verified them. Returns false if it may have read bytes
    /// that came after the first sync, on which nothing must rest.
    pub fn sync_verified(&self) -> Result<bool, Error> {
        let Some(look) = lock(&self.look).take() else { return Ok(false) };
        let inherited = look.end(&self.dir, |name| self.most_covered(name)).map_err(Error::disk)?;
        let is_steady = inherited.is_some();
        self.syncs().inherited = inherited;
        Ok(is_steady)
    }

    /// In place of [`Self::sync_verified`], if the program has refused them.
    pub fn drop_look(&self) {
        lock(&self.look).take();
    }

    /// Writes the files afresh if they are in doubt, while the cache still has them. If that fails the
    /// program can still read, and its first sync tries again.
    pub fn repair(&self) {
        let _ = self.settle(&mut self.syncs());
    }

    fn settle(&self, syncs: &mut SyncHistory) -> io::Result<()> {
        if let Some(inherited) = &syncs.inherited {
            inherited.settle(|name, copy| self.note_replacement(name, copy))?;
            syncs.inherited = None;
        }
        Ok(())
    }

    /// Runs `sync` alone, once the inherited files are durable, and only if no sync has failed:
    /// a later one could succeed without writing anything.
    pub fn sync_with<T>(&self, sync: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut syncs = self.syncs();
        if syncs.has_failed {
            return Err(io::Error::other("an earlier sync has failed"));
        }
        self.settle(&mut syncs).and_then(|()| sync()).inspect_err(|_| syncs.has_failed = true)
    }

    fn syncs(&self) -> MutexGuard<'_, SyncHistory> {
        lock(&self.syncs)
    }

    fn note_replacement(&self, name: &str, copy: &File) -> io::Result<()> {
        let mut entries = self.entries();
        let entry = parse(name).and_then(|(key, _)| entries.get_mut(&key));
        if let Some(StateFile { in_use: Some(in_use), .. }) = entry {
            in_use.note_replacement(copy)?;
        }
        Ok(())
    }

    /// Fails with `NotFound` if the next boot would not find the files that are in use.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.dir.check_in_place()?;
        lock(&self.record).check_in_place(&self.dir, &self.tag)?;
        let (mut entries, appendable) = (self.entries(), self.appendable_files());
        entries.iter_mut().try_for_each(|(key, StateFile { name, in_use, .. })| {
            in_use
                .as_mut()
                .map_or(Ok(()), |it| it.check(&self.dir, &self.tag, name, appendable.get(key)))
        })
    }

    /// Takes the counters that the claim has jumped over, whose states will never be acked.
    pub fn note_claim(&self, gap: Range<u64>) {
        self.remove(self.keys().into_iter().filter(|key| gap.contains(&key.0)));
        self.strays.iter().for_each(|name| drop(self.dir.remove(name)));
        lock(&self.lists).drain(..).for_each(|list| list.release(&self.dir));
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
            let _ = self.dir.remove(&name);
            lock(&self.discarded).push(name);
        }
    }

    /// Syncs the directory if it has to be. No boot then lists a file that is below the next state
    /// and was never acked.
    pub fn sync_names(&self, has_new_names: bool, acked: u64) -> io::Result<()> {
        let is_unwritten = lock(&self.record).is_unwritten();
        if is_unwritten && !self.entries().is_empty() {
            let key = Key::for_gaps(&self.driver).map_err(io::Error::other)?;
            let listed = self.listed().iter().map(|key| key.0).collect();
            lock(&self.record).write(&self.dir, &key, acked, listed)?;
        }
        let discarded = std::mem::take(&mut *lock(&self.discarded));
        discarded.iter().try_for_each(|name| self.dir.remove_if_present(name))?;
        if has_new_names || !discarded.is_empty() { self.names.sync() } else { Ok(()) }
    }

    pub fn remove_all(&self) {
        self.remove(self.keys());
        lock(&self.record).remove(&self.dir);
    }

    pub fn remove(&self, keys: impl IntoIterator<Item = FileKey>) {
        keys.into_iter()
            .filter_map(|key| self.entries().remove(&key))
            .for_each(|it| self.unlink(it));
    }

    /// A file that cannot be removed only takes room, and a later launch lists it again.
    pub fn unlink(&self, file: StateFile) {
        let _ = self.dir.remove(&file.name);
        file.retired_in.into_iter().for_each(|list| list.release(&self.dir));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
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
