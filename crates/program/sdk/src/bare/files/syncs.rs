//! Makes a volume's files durable: those that a boot has found, and then each draft's.

use super::{StateFile, StateFiles, parse};
use crate::Error;
use crate::bare::look::{LoadVerdict, Look};
use crate::bare::writer::{OwnFile, SyncedFile};
use crate::bare::{FileKey, Key, lock};
use crate::os::{HeldFiles, InheritedFiles};
use std::fs::File;
use std::io;
use std::sync::{Arc, MutexGuard};

#[derive(Default)]
pub(super) struct SyncHistory {
    /// From the boot's second sync until they are known to be durable.
    inherited: Option<InheritedFiles>,
    has_failed: bool,
}

impl StateFiles {
    /// Syncs every file up to the head, before the program reads them. They may be a copy that
    /// was never synced.
    pub fn sync_through_head(
        &self,
        held: HeldFiles,
        is_trial: bool,
        was_touched: bool,
    ) -> Result<(), Error> {
        let earlier =
            |(key, entry): (&FileKey, &StateFile)| (key.0 <= self.head).then(|| entry.name.clone());
        let mut names: Vec<_> = self.entries().iter().filter_map(earlier).collect();
        names.extend_from_slice(&lock(&self.record).names);
        let look = Look::begin(&self.at.dir, &self.at.tag, &names, held, is_trial, was_touched)
            .map_err(Error::disk)?;
        *lock(&self.look) = Some(look);
        Ok(())
    }

    /// Syncs them again, once the program has verified them. It may have read bytes that came after the
    /// first sync, on which nothing must rest.
    pub fn sync_verified(&self) -> Result<LoadVerdict, Error> {
        let Some(look) = lock(&self.look).take() else { return Ok(LoadVerdict::Unproven) };
        let (verdict, inherited) = look.end(&self.at.dir).map_err(Error::disk)?;
        self.syncs().inherited = inherited;
        Ok(verdict)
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

    /// Makes a draft's `files` durable, with the directory, and checks that a boot would find the state.
    pub fn sync_draft(
        &self,
        files: &[&Arc<OwnFile>],
        has_new_names: bool,
        acked: u64,
    ) -> io::Result<Vec<SyncedFile>> {
        self.sync_with(|| {
            let sync_files = || files.iter().map(|it| it.sync()).collect::<io::Result<Vec<_>>>();
            // Each new file's name proves that ack already.
            let durable =
                self.prove_ack_around(if has_new_names { 0 } else { acked }, sync_files)?;
            self.sync_names(has_new_names, acked)?;
            if files.is_empty() {
                return Ok(Vec::new());
            }
            // This can wait for the disk too. The new bytes come after it, to show what came meanwhile.
            self.check_in_place()?;
            let mut synced = Vec::new();
            for (own, file) in files.iter().zip(durable) {
                match file.check() {
                    // A later draft has removed it, so this one is never advanced to.
                    Err(_) if !self.entries().contains_key(&own.key) => {}
                    checked => synced.push(checked?),
                }
            }
            self.at.dir.check_in_place().map(|()| synced)
        })
    }

    /// Runs `sync` alone, once the inherited files are durable, and only if no sync has failed:
    /// a later one could succeed without writing anything.
    fn sync_with<T>(&self, sync: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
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
            lock(in_use).note_replacement(copy)?;
        }
        Ok(())
    }

    /// Fails with `NotFound` if the next boot would not find the files that are in use.
    fn check_in_place(&self) -> io::Result<()> {
        self.at.dir.check_in_place()?;
        lock(&self.record).check_in_place(&self.at)?;
        self.entries().values().try_for_each(|StateFile { in_use, own, .. }| {
            let own = own.upgrade();
            let open = own.as_ref().map(|it| &it.file);
            in_use.as_ref().map_or(Ok(()), |it| lock(it).check(&self.at, open))
        })
    }

    /// Syncs the directory if it has to be. No boot then lists a file that is below the next state
    /// and was never acked.
    fn sync_names(&self, has_new_names: bool, acked: u64) -> io::Result<()> {
        let is_unwritten = lock(&self.record).is_unwritten();
        if is_unwritten && !self.entries().is_empty() {
            let key = Key::for_gaps(&self.driver).map_err(io::Error::other)?;
            let listed = self.listed().iter().map(|key| key.0).collect();
            lock(&self.record).write(&self.at, &key, acked, listed)?;
        }
        let discarded = std::mem::take(&mut *lock(&self.discarded));
        discarded.iter().try_for_each(|name| self.at.dir.remove_if_present(name))?;
        if has_new_names || !discarded.is_empty() { self.names.sync() } else { Ok(()) }
    }
}
