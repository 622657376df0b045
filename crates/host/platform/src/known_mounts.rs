//! The mounts from which containers have launched, and where each came from at first.
//!
//! A later launch in the same container cannot tell by itself that the machine has replaced its directory. Writes
//! that it got acked there would be lost to the next container. Containers outlive a platform, so each mount is
//! also noted beside the platform's socket.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::PermissionsExt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use tallyguard_enclave::{BoundDirectory, Dir, MountOrigin};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::wire::Format;

const FORMAT: Format = Format::new("known mounts", 1);
/// The older half is then forgotten.
const MOST_MOUNTS: usize = 1 << 16;
const MOST_BYTES: u64 = 64 << 20;

/// The id of the machine's boot, that of the mount, and its origin.
type MountNote = (String, u64, MountOrigin);

#[derive(Default)]
pub(crate) struct KnownMounts(Mutex<Mounts>);

#[derive(Default)]
struct Mounts {
    origins: BTreeMap<u64, MountOrigin>,
    notes: Option<NotesFile>,
}

struct NotesFile {
    dir: Dir,
    name: String,
    boot: String,
    /// None until this platform has written the file afresh.
    open: Option<File>,
}

impl KnownMounts {
    /// Takes up what earlier platforms have noted since the machine started.
    pub fn kept_in(dir: Dir, machine: PublicKey) -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let (name, mut bytes) = (format!("{machine:.16}.mounts"), Vec::new());
        if let Some(file) = dir.open_if_regular(&name)? {
            file.take(MOST_BYTES).read_to_end(&mut bytes)?;
        }
        let mut rest = &bytes[..];
        let notes = std::iter::from_fn(|| {
            let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
            FORMAT.decode::<MountNote>(rest.split_off(..length as usize)?).ok()
        });
        let notes = notes.filter(|it| it.0 == boot);
        let origins = notes.map(|(_, id, it)| (id, it)).collect();
        let notes = Some(NotesFile { dir, name, boot, open: None });
        Ok(Self(Mutex::new(Mounts { origins, notes })))
    }

    /// Where the mount of `dir` came from at its first launch. Fails if `dir` has moved since. `tables` are the host's
    /// and the machine's.
    pub fn origin_of(
        &self,
        dir: BorrowedFd,
        tables: &[File; 2],
    ) -> io::Result<Option<MountOrigin>> {
        let Some(bound) = BoundDirectory::of(dir, tables)? else { return Ok(None) };
        let id = MountOrigin::id_of(dir)?;
        if let Some(first) = id.and_then(|id| self.lock().origins.get(&id).cloned()) {
            if !bound.has_left(&first, tables)? {
                return Ok(Some(bound.narrow(first)));
            }
            // One whose own path can be followed is plainly in place.
            if !Dir::is_reachable(dir)? {
                let why = "the machine has moved or replaced the directory; restart the container";
                return Err(io::Error::other(why));
            }
        }
        let origin = bound.origin(tables)?;
        if let Some(Err(error)) = id.map(|id| self.lock().add(id, origin.clone())) {
            tracing::warn!(%error, "cannot note a container's mount for the next platform");
        }
        Ok(Some(bound.narrow(origin)))
    }

    fn lock(&self) -> MutexGuard<'_, Mounts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Mounts {
    fn add(&mut self, id: u64, origin: MountOrigin) -> io::Result<()> {
        let is_full = self.origins.len() >= MOST_MOUNTS;
        while is_full && self.origins.len() > MOST_MOUNTS / 2 {
            self.origins.pop_first();
        }
        self.origins.insert(id, origin);
        let Some(notes) = &mut self.notes else { return Ok(()) };
        notes.open = Some(match notes.open.take().filter(|_| !is_full) {
            Some(file) => notes.append(file, self.origins.range(id..=id))?,
            None => notes.write_afresh(&self.origins)?,
        });
        Ok(())
    }
}

impl NotesFile {
    /// It needs no sync, since no mount outlasts the machine's power.
    fn append<'a>(
        &self,
        mut file: File,
        origins: impl Iterator<Item = (&'a u64, &'a MountOrigin)>,
    ) -> io::Result<File> {
        let mut bytes = Vec::new();
        for (id, origin) in origins {
            let note = FORMAT.encode(&(&self.boot, id, origin));
            bytes.extend((note.len() as u32).to_le_bytes().into_iter().chain(note));
        }
        file.write_all(&bytes).map(|()| file)
    }

    fn write_afresh(&self, origins: &BTreeMap<u64, MountOrigin>) -> io::Result<File> {
        let draft = format!("{}.draft", self.name);
        self.dir.remove_if_present(&draft)?;
        let file = self.dir.create(&draft)?;
        // Every container sees this directory.
        file.set_permissions(Permissions::from_mode(0o600))?;
        let file = self.append(file, origins.iter())?;
        self.dir.rename(&draft, &self.name).map(|()| file)
    }
}
