//! Reading the head, verifying a state against it, and claiming.

use super::Owner;
use super::files::{StateFiles, is_through};
use super::key::{self, GapMark, Key};
use super::look::LoadVerdict;
use super::neighbours::{NoticeTopic, RangeNotice};
use crate::driver::Driver;
use crate::format::chain::counter_of;
use crate::instance::{Claimant, Purpose};
use crate::os::HeldFiles;
use crate::{Booted, Code, Error, HostSettings, Link, Options, Refusal};
use std::fs::File;
use std::io::ErrorKind;
use std::sync::Arc;
use tallyguard_enclave::{Dir, Enclave};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::token::Credentials;

/// The loader may need nearly all the descriptors, so a boot holds few files until those prove too few.
const LEAST_HELD: usize = 8;

/// A launch that has not claimed its volume yet.
///
/// [`Self::open`] is the whole boot. [`Self::head`] and [`Self::claim`] are its two steps.
/// Under `tallyguard run --verify` they claim nothing, and end the process once the disk has been judged.
pub struct Boot {
    driver: Arc<Driver>,
    dir: Dir,
    purpose: Purpose,
    /// The last head that was given out.
    head: Option<Head>,
    /// It is past its first round, so an owner may be busy in this directory.
    is_contested: bool,
    /// For the next head.
    held: HeldFiles,
    /// Checks that failed though the disk had reached their head. Each doubles how many files are held.
    misses: u32,
    /// The owner runs in this directory, and heeds a notice.
    is_beside_the_owner: bool,
    /// From the first miss on, it asks that owner to keep the next head's files.
    loading: Option<RangeNotice>,
    /// A load was in vain only because something had moved a change time.
    was_touched: bool,
}

/// The mesh's latest state, and the volume's files as they were listed after it was read.
#[derive(Clone)]
pub struct Head {
    digest: Digest,
    /// Some instance has claimed the volume before.
    has_predecessor: bool,
    files: Arc<StateFiles>,
}

/// Proof that the program has found the state that a [`Head`] names.
#[derive(Debug)]
#[must_use = "give it to Boot::claim"]
pub struct Verified(Digest);

impl Boot {
    /// Starts to boot the volume that this program's manifest names. Call it first thing in `main`.
    ///
    /// # Errors
    /// Those of [`crate::enter`] and [`Self::in_enclave`].
    pub fn start() -> Result<Self, Error> {
        Self::in_enclave(crate::enter()?)
    }

    /// Like [`Self::start`], for a program that has entered its enclave by itself.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if the host's settings are not valid, or ask for a standby.
    pub fn in_enclave(enclave: Enclave) -> Result<Self, Error> {
        if crate::os::is_standby(&enclave)? {
            let why = "a program that keeps its own files cannot be a standby; leave out --standby";
            return Err(Error::BadLaunch(why.into()));
        }
        let to_verify: Option<String> = crate::setting(&enclave, HostSettings::VERIFY)?;
        let (purpose, settings) = match &to_verify {
            Some(settings) => (Purpose::Verify, settings.as_bytes()),
            None => (Purpose::Serve, &enclave.settings[..]),
        };
        let (link, options) = crate::os::connect_with(&enclave, settings)?;
        Self::with_purpose(enclave.credentials, enclave.dir, link, options, purpose)
    }

    /// Starts to boot with any directory and link.
    ///
    /// # Errors
    /// The alarm [`Refusal::NotAttested`], if `credentials` are not a program's.
    pub fn new(
        credentials: Credentials,
        dir: Dir,
        link: impl Link,
        options: Options,
    ) -> Result<Self, Error> {
        Self::with_purpose(credentials, dir, link, options, Purpose::Serve)
    }

    fn with_purpose(
        credentials: Credentials,
        dir: Dir,
        link: impl Link,
        options: Options,
        purpose: Purpose,
    ) -> Result<Self, Error> {
        let driver = Driver::start_bare(credentials, link, options, purpose)?;
        Ok(Self {
            driver,
            dir,
            purpose,
            head: None,
            is_contested: false,
            held: HeldFiles::default(),
            misses: 0,
            is_beside_the_owner: false,
            loading: None,
            was_touched: false,
        })
    }

    /// Claims the volume on the state that `load` finds, and fences every older instance.
    ///
    /// `load` runs again whenever another instance has changed the volume under it or a copy has
    /// changed its files, and before an alarm is believed. So it must change nothing, and let nothing out.
    ///
    /// # Errors
    /// Those of `load`, of [`Self::head`] and of [`Self::claim`].
    pub fn open<T>(
        mut self,
        mut load: impl FnMut(&Head) -> Result<(Verified, T), Error>,
    ) -> Result<(Owner, T), Error> {
        loop {
            let mut state = None;
            let checked = load(&self.head()?).map(|(verified, loaded)| {
                state = Some(loaded);
                verified
            });
            if let Some(opened) = self.claim(checked)?.zip(state) {
                return Ok(opened);
            }
        }
    }

    /// Reads the head from a majority of the mesh, and lists the files, and syncs them if a claim may
    /// follow. It disturbs no owner.
    ///
    /// # Errors
    /// Every error ends the boot. It is [`Error::Unavailable`] if the mesh did not answer in time, or
    /// an alarm: the mesh's own, or the one last given to [`Self::claim`] if nothing has changed since.
    pub fn head(&mut self) -> Result<Head, Error> {
        let head = self.next_head();
        self.exit_with_any_verdict();
        head
    }

    fn next_head(&mut self) -> Result<Head, Error> {
        self.is_contested = self.head.is_some();
        self.wait_for_mesh();
        let mut held = std::mem::take(&mut self.held);
        let Some(record) = self.with_claimant(|claimant| Ok(claimant.begin_check()))? else {
            return Ok(self.head.clone().expect("a check has begun"));
        };
        let state = counter_of(record.digest);
        self.loading.iter_mut().for_each(|it| it.change(&(state..=state)));
        let listed = StateFiles::list(self.driver.clone(), self.dir.clone(), state, &mut held);
        let owner = NoticeTopic::Owner { epoch: record.epoch };
        self.is_beside_the_owner =
            listed.as_ref().is_ok_and(|it| it.0.neighbours.read(owner).is_some());
        let (head, is_trial) = self.with_claimant(|claimant| {
            let (files, has_gone_file) = listed?;
            if self.purpose == Purpose::Verify && record.epoch == 0 && files.entries().is_empty() {
                return Err(
                    Refusal::Missing.because("neither the mesh nor the disk has this volume")
                );
            }
            for (&(counter, _), entry) in files.entries().iter() {
                claimant.witness.note_write(counter, entry.acked);
            }
            claimant.witness.note_write(0, files.proved_ack());
            if self.is_beside_the_owner {
                claimant.note_owners_directory();
            }
            let last = self.head.as_ref();
            claimant.note_listing(last.is_some_and(|it| it.files.has_the_names_of(&files)))?;
            if last.is_some_and(|it| it.digest == record.digest && it.files.head_has_none()) {
                files.note_that_head_has_none();
            }
            let is_trial = has_gone_file || claimant.is_outrun() || self.purpose == Purpose::Verify;
            let (digest, has_predecessor) = (record.digest, record.epoch > 0);
            Ok((Head { digest, has_predecessor, files: Arc::new(files) }, is_trial))
        })?;
        let synced = head.files.sync_through_head(held, is_trial, self.was_touched);
        self.with_claimant(|_| synced)?;
        Ok(self.head.insert(head).clone())
    }

    /// Takes the result of checking the last head. If it is good, syncs the files and claims.
    ///
    /// `None` means that the boot must go round again from [`Self::head`]: another instance changed
    /// the volume first, a copy is still changing its files, or `checked` is an alarm that such a change
    /// could explain. A file that ends too early counts as [`Refusal::Corrupt`].
    ///
    /// # Errors
    /// Every error ends the boot. It is `checked`'s own if that is no alarm, [`Error::Unavailable`] if
    /// no claim was won, and [`Error::BadRequest`] if `checked` is not about the last head.
    pub fn claim(&mut self, checked: Result<Verified, Error>) -> Result<Option<Owner>, Error> {
        let owner = self.try_to_claim(checked);
        self.exit_with_any_verdict();
        owner
    }

    /// A program expects an owner or a failure, so it cannot be left to report a verification.
    fn exit_with_any_verdict(&self) {
        let verdict = || self.driver.lock().ok()?.instance.booted();
        let (words, exit) = match (self.purpose == Purpose::Verify).then(verdict).flatten() {
            None => return,
            Some(Ok(Booted { counter, .. })) => (
                format!("the disk holds the latest acked state: counter {counter}"),
                HostSettings::VERIFIED_EXIT,
            ),
            Some(Err(why)) => (format!("{}: {why}", why.code()), why.code().exit_code().into()),
        };
        eprintln!("{words}");
        std::process::exit(exit)
    }

    fn try_to_claim(&mut self, checked: Result<Verified, Error>) -> Result<Option<Owner>, Error> {
        self.misses += u32::from(checked.as_ref().is_err_and(|it| it.code() != Code::Stale));
        self.ask_the_owner_to_keep_its_files();
        let out_of_turn =
            || Error::BadRequest("a claim must follow a check of the last head".into());
        let (head, is_sound) = self.with_claimant(|claimant| {
            let head =
                self.head.clone().filter(|_| claimant.is_checking()).ok_or_else(out_of_turn)?;
            let checked = match checked {
                Ok(Verified(digest)) if digest == head.digest => Ok(()),
                Ok(_) => return Err(out_of_turn()),
                Err(alarm @ Error::Alarm { .. }) => Err(alarm),
                Err(error) if error.io_kind() == Some(ErrorKind::UnexpectedEof) => {
                    Err(Refusal::Corrupt.because(format_args!("a file ends too early: {error}")))
                }
                Err(error) => return Err(error),
            };
            // `Stale` comes from the names alone, so it says nothing of the files.
            let is_whole = checked.is_ok();
            if is_whole {
                claimant.witness.note_write(counter_of(head.digest), 0);
            }
            Ok((head, claimant.judge(checked, is_whole)?))
        })?;
        if !is_sound {
            head.files.drop_look();
            return Ok(None);
        }
        let synced = head.files.sync_verified();
        self.was_touched |= synced == Ok(LoadVerdict::Touched);
        self.with_claimant(|claimant| {
            if synced? != LoadVerdict::Durable {
                return claimant.check_again();
            }
            claimant.claim();
            Ok(())
        })?;
        let Some(booted) = self.wait_for_mesh().transpose()? else { return Ok(None) };
        if head.has_predecessor {
            head.files.note_claim(counter_of(head.digest) + 1..booted.counter);
        }
        Ok(Some(Owner::new(head.files.clone(), head.counter(), booted.counter)))
    }

    fn ask_the_owner_to_keep_its_files(&mut self) {
        let is_needed = self.is_beside_the_owner && self.misses > 0;
        let Some(Head { files, .. }) = self.head.as_ref().filter(|_| is_needed) else { return };
        match (files.newest_states(), &mut self.loading) {
            (Some(states), Some(notice)) => notice.change(&states),
            (Some(states), None) => {
                self.loading = Some(files.neighbours.post_range(NoticeTopic::Loading, &states))
            }
            (None, _) => {}
        }
    }

    fn wait_for_mesh(&mut self) -> Option<Result<Booted, Error>> {
        // A notice takes no descriptor, so it is tried first.
        let misses = self.misses.checked_sub(if self.is_beside_the_owner { 2 } else { 0 });
        if let Some(misses) = misses.filter(|_| self.is_contested) {
            let is_wanted = |name: &str| is_through(u64::MAX, name);
            let most = LEAST_HELD << misses.min(20);
            self.held.watch(&self.dir, most, is_wanted, || self.driver.has_boot_step());
        }
        self.driver.wait_for_boot_step().inspect(|_| (self.held, self.loading) = Default::default())
    }

    /// An error from `input` ends the boot.
    fn with_claimant<T>(
        &self,
        input: impl FnOnce(&mut Claimant) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.driver.with_bare(|bare| {
            let ended = bare.ended().cloned();
            let claimant =
                bare.claimant().ok_or_else(|| ended.unwrap_or_else(Error::launch_reused))?;
            claimant.note_progress();
            input(claimant).inspect_err(|error| bare.end_on(Err(error.clone())))
        })
    }
}

impl Head {
    /// The counter of the latest acked state. `None` if no state was ever acked.
    pub fn counter(&self) -> Option<u64> {
        (self.digest != Digest::EMPTY).then(|| counter_of(self.digest))
    }

    /// The counter and label of each of the volume's files, oldest first. The host may have added
    /// old ones, and those past [`Self::counter`] were never acked. If it could have added an
    /// earlier one that was never acked, [`Self::verify`] fails.
    pub fn files(&self) -> Vec<(u64, String)> {
        self.files.listed()
    }

    /// Opens, for reading, the file that the draft of state `counter` created as `label`.
    ///
    /// # Errors
    /// If it is absent, an alarm: [`Refusal::Missing`] if the directory has no volume's files,
    /// [`Refusal::Stale`] if all of this volume's are older than the head, and else
    /// [`Refusal::Corrupt`].
    pub fn open(&self, counter: u64, label: &str) -> Result<File, Error> {
        let head = counter_of(self.digest);
        self.files.open(&(counter, label.into()))?.ok_or_else(|| match self.files().pop() {
            None if self.files.saw_foreign_file => Refusal::Corrupt
                .because("the disk's files belong to another volume, or were renamed"),
            None => Refusal::Missing.because("the disk has none of this volume's files"),
            Some((last, _)) if last < head => Refusal::Stale.because(format_args!(
                "the disk ends at counter {last}, but the mesh has acked write {head}: \
                 this is an old copy of the volume"
            )),
            Some(_) => super::files::absent(counter, label),
        })
    }

    /// The volume's key for `purpose`. Different purposes give independent keys.
    ///
    /// # Errors
    /// The error that ended the boot, if it has ended.
    pub fn key(&self, purpose: &str) -> Result<Key, Error> {
        Key::new(&self.files.driver, purpose)
    }

    /// Checks that `state` is what [`Draft::sync`](super::Draft::sync) was given for the latest state.
    ///
    /// # Errors
    /// The alarm [`Refusal::Corrupt`], if it is not.
    pub fn verify(&self, state: &[u8]) -> Result<Verified, Error> {
        for mark in self.files.marks_of_head() {
            if key::digest(&self.files.driver, counter_of(self.digest), mark, state)? == self.digest
            {
                if mark == GapMark::NoFiles {
                    self.files.note_that_head_has_none();
                }
                return Ok(Verified(self.digest));
            }
        }
        Err(Refusal::Corrupt.because(
            "the disk holds another state than the mesh's head, or lacks that state's .gaps file",
        ))
    }

    /// Checks that no state was ever acked, so that the program may start empty.
    ///
    /// # Errors
    /// The alarm [`Refusal::Missing`], if one was. A lost volume is not a new volume.
    pub fn verify_empty(&self) -> Result<Verified, Error> {
        match self.counter() {
            None => Ok(Verified(Digest::EMPTY)),
            Some(counter) => Err(Refusal::Missing.because(format_args!(
                "the mesh has acked write {counter}, but the program found no state"
            ))),
        }
    }
}

impl std::fmt::Debug for Boot {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Boot").field("head", &self.head).finish_non_exhaustive()
    }
}

impl std::fmt::Debug for Head {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Head").field("counter", &self.counter()).finish_non_exhaustive()
    }
}
