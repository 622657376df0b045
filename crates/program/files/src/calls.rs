//! The file system's calls. They check no permissions, which the kernel has done.

use crate::acks::{self, Acks, HeldWrite};
use crate::change::{FileCall, FileError, FileResult, malformed, require};
use crate::connection::KernelConnection;
use crate::contents::end_of;
use crate::format::{
    FileNode, FileOwner, InodeKind, InodeNumber, ListedName, OwnerNumber, ROOT, VERSION,
};
use crate::keys;
use crate::names::{EVERY_NAME, NamePlace};
use crate::staged_view::StagedView;
use crate::staging::{CallReturns, CallWrites, CommitPace, Staging};
use crate::waiting::ChangeNumber;
use fuser::Errno;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;
use tallyguard_sdk::{Error, KeyRange, Refusal, Volume};

const SET_GROUP: u16 = 0o2000;

/// A volume's files. What a call returns is unconfirmed: hold it until [`Acks`] releases it.
///
/// Dropping it is like a crash.
pub struct FileSystem {
    staging: Arc<Staging>,
    /// Calls that change anything take turns.
    turn: Mutex<LaunchNotes>,
}

pub(crate) type ChangeTurn<'a> = MutexGuard<'a, LaunchNotes>;

/// What this launch knows beside the keys.
#[derive(Default)]
pub(crate) struct LaunchNotes {
    /// Damage has kept a truncation from finishing, or has hidden whether one is unfinished.
    pub may_have_stray_blocks: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct NewFile<'a> {
    /// A directory's parent is filled in.
    pub kind: InodeKind,
    pub permissions: u16,
    pub owner: FileOwner,
    /// A symbolic link's target.
    pub contents: &'a [u8],
}

/// What is None stays as it is.
#[derive(Debug, Clone, Copy, Default)]
pub struct AttributeChanges {
    pub size: Option<u64>,
    pub permissions: Option<u16>,
    pub user: Option<OwnerNumber>,
    pub group: Option<OwnerNumber>,
    pub accessed: Option<SystemTime>,
    pub modified: Option<SystemTime>,
}

/// What a rename does if the new name is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Replacing {
    Replace,
    Refuse,
    /// The two names trade their inodes.
    Exchange,
}

impl FileSystem {
    /// Makes an empty volume a file system, or finishes the removals that a crash cut short.
    ///
    /// It refuses a volume that holds other keys, or a later format.
    pub fn open(volume: Volume, pace: CommitPace) -> Result<Self, Error> {
        let files =
            Self { staging: Staging::start(volume, pace, acks::follow)?, turn: Mutex::default() };
        match files.change(format_or_check).and_then(|()| files.finish_removals()) {
            Ok(()) => Ok(files),
            Err(FileError::Ended(why)) => Err(why),
            Err(FileError::Refused(_)) => Err(malformed()),
        }
    }

    pub fn acks(&self) -> Acks {
        Acks(self.staging.clone())
    }

    /// Has [`Acks::ended`] return, if it has not yet.
    pub fn end(&self, why: Error) {
        self.staging.end(why);
    }

    pub fn attributes(&self, number: InodeNumber) -> FileResult<FileNode> {
        self.look().inode(number)
    }

    pub fn look_up(&self, place: NamePlace) -> FileResult<(InodeNumber, FileNode)> {
        let look = self.look();
        let number = look.found(place)?.number;
        Ok((number, look.inode(number)?))
    }

    /// Without `.` and `..`, in no particular order.
    pub fn list(&self, directory: InodeNumber) -> FileResult<Vec<ListedName>> {
        let look = self.look();
        look.directory(directory).and_then(|_| look.names(directory, EVERY_NAME, usize::MAX))
    }

    pub fn read(&self, number: InodeNumber, offset: u64, length: usize) -> FileResult<Vec<u8>> {
        self.look().read(number, offset, length)
    }

    pub fn write(&self, number: InodeNumber, offset: u64, data: &[u8]) -> FileResult<()> {
        self.stage_write(number, offset, data, CallReturns::AtOnce).map(drop)
    }

    /// Like [`Self::write`], for a caller that tells the program nothing until the write is saved.
    pub fn write_held(
        &self,
        number: InodeNumber,
        offset: u64,
        data: &[u8],
    ) -> FileResult<HeldWrite<'_>> {
        let change = self.stage_write(number, offset, data, CallReturns::OnceSaved)?;
        Ok(HeldWrite(&self.staging, change))
    }

    fn stage_write(
        &self,
        number: InodeNumber,
        offset: u64,
        data: &[u8],
        returns: CallReturns,
    ) -> FileResult<ChangeNumber> {
        let turn = self.take_turn();
        self.clear_up_to(&turn, number, end_of(offset, data.len() as u64)?)?;
        let mut call = self.look();
        call.write(number, offset, data)?;
        Ok(self.stage(call, returns)?)
    }

    pub(crate) fn connection(&self) -> &KernelConnection {
        &self.staging.connection
    }

    pub(crate) fn blocks_in_a_step(&self) -> usize {
        self.staging.pace.blocks_in_a_step
    }

    /// Whether a change would now have to wait for the volume.
    pub(crate) fn is_crowded(&self) -> bool {
        !self.staging.has_room()
    }

    pub(crate) fn last_change(&self) -> ChangeNumber {
        self.staging.last_change()
    }

    /// Grows a file to cover these bytes. It reserves no room.
    pub fn allocate(&self, number: InodeNumber, offset: u64, length: u64) -> FileResult<()> {
        let (turn, end) = (self.take_turn(), end_of(offset, length)?);
        self.clear_up_to(&turn, number, end)?;
        self.step(&turn, |call| call.resize(number, call.size_of_file(number)?.max(end)))
    }

    pub fn set_attributes(
        &self,
        number: InodeNumber,
        to: AttributeChanges,
    ) -> FileResult<FileNode> {
        let mut turn = self.take_turn();
        let former_size = self.attributes(number)?.size;
        self.clear_up_to(&turn, number, end_of(to.size.unwrap_or(0), 0)?)?;
        let inode = self.step(&turn, |call| {
            to.size.map_or(Ok(()), |size| call.resize(number, size))?;
            call.edit(number, |it| {
                it.permissions = to.permissions.unwrap_or(it.permissions);
                it.owner.user = to.user.unwrap_or(it.owner.user);
                it.owner.group = to.group.unwrap_or(it.owner.group);
                it.accessed = to.accessed.unwrap_or(it.accessed);
                it.modified = to.modified.unwrap_or(it.modified);
            })
        })?;
        if inode.size < former_size {
            self.trim(&mut turn, number)?;
        }
        Ok(inode)
    }

    pub fn make(&self, place: NamePlace, new: NewFile) -> FileResult<(InodeNumber, FileNode)> {
        self.change(|call| {
            let (mut inode, above) = (new.inode(call.now), call.directory(place.0)?);
            if above.permissions & SET_GROUP != 0 {
                inode.owner.group = above.owner.group;
                inode.permissions |= if new.kind.is_directory() { SET_GROUP } else { 0 };
            }
            let number: InodeNumber = call.get(keys::NEXT_INODE)?.ok_or_else(malformed)?;
            call.put(keys::NEXT_INODE, &(number + 1));
            call.put(keys::inode(number), &inode);
            if !new.contents.is_empty() {
                call.write(number, 0, new.contents)?;
            }
            Ok((number, call.add_name(place, number)?))
        })
    }

    pub fn link(&self, number: InodeNumber, place: NamePlace) -> FileResult<FileNode> {
        self.change(|call| {
            let inode = call.inode(number)?;
            require(!inode.kind.is_directory(), Errno::EPERM)?;
            require(inode.links > 0, Errno::ENOENT)?;
            call.add_name(place, number)
        })
    }

    /// An inode that loses its last name can still be used, until [`Self::purge`] or the next boot.
    pub fn remove_file(&self, place: NamePlace) -> FileResult<()> {
        self.change(|call| call.unlink(place, false))
    }

    pub fn remove_directory(&self, place: NamePlace) -> FileResult<()> {
        self.change(|call| call.unlink(place, true))
    }

    pub fn rename(&self, from: NamePlace, to: NamePlace, how: Replacing) -> FileResult<()> {
        self.change(|call| {
            let (moved, other) = (call.found(from)?, call.find(to)?);
            require(!call.is_within(to.0, moved.number)?, Errno::EINVAL)?;
            match (other, how) {
                (None, Replacing::Exchange) => return Err(Errno::ENOENT.into()),
                (None, _) => {}
                (Some(_), Replacing::Refuse) => return Err(Errno::EEXIST.into()),
                (Some(other), _) if other.number == moved.number => return Ok(()),
                (Some(_), Replacing::Replace) => call.unlink(to, moved.kind.is_directory())?,
                (Some(other), Replacing::Exchange) => {
                    require(!call.is_within(from.0, other.number)?, Errno::EINVAL)?;
                    call.take_name(to, other.number)?;
                }
            }
            call.take_name(from, moved.number)?;
            call.add_name(to, moved.number)?;
            let exchanged = other.filter(|_| how == Replacing::Exchange);
            exchanged.map_or(Ok(()), |other| call.add_name(from, other.number).map(drop))
        })
    }

    /// A *record* is a value that is kept outside the directory, and is saved as a file would be. It is empty until
    /// it is set, and None if it cannot be read.
    pub fn record(&self, name: &str) -> Option<Vec<u8>> {
        let key = keys::record(name);
        self.look().if_readable(|call| call.with(&key, |it| it.unwrap_or_default().to_vec()))
    }

    /// A full volume leaves it out.
    pub fn set_record(&self, name: &str, value: Vec<u8>) -> Result<(), Error> {
        // It would count as a deletion, and launch after launch would spend the room for those.
        if self.staging.volume.room_on_disk()? == 0 {
            return Ok(());
        }
        let writes = [(keys::record(name), Some(value))].into();
        self.staging.stage(CallWrites { writes, growth: 0 }, CallReturns::AtOnce).map(drop)
    }

    pub(crate) fn look(&self) -> FileCall<'_> {
        FileCall::new(StagedView::of(&self.staging))
    }

    pub(crate) fn take_turn(&self) -> ChangeTurn<'_> {
        self.turn.lock().expect("no call panics")
    }

    pub(crate) fn change<T>(
        &self,
        body: impl FnOnce(&mut FileCall) -> FileResult<T>,
    ) -> FileResult<T> {
        self.step(&self.take_turn(), body)
    }

    pub(crate) fn step<T>(
        &self,
        _turn: &ChangeTurn,
        body: impl FnOnce(&mut FileCall) -> FileResult<T>,
    ) -> FileResult<T> {
        let mut call = self.look();
        let value = body(&mut call)?;
        self.stage(call, CallReturns::AtOnce)?;
        Ok(value)
    }

    fn stage(&self, call: FileCall, returns: CallReturns) -> Result<ChangeNumber, Error> {
        let FileCall { before, writes, growth, .. } = call;
        drop(before);
        self.staging.stage(CallWrites { writes, growth }, returns)
    }
}

impl Drop for FileSystem {
    fn drop(&mut self) {
        self.end(Error::Closed);
    }
}

impl NewFile<'_> {
    fn inode(self, now: SystemTime) -> FileNode {
        let Self { kind, permissions, owner, .. } = self;
        let [accessed, modified, changed] = [now; 3];
        FileNode { kind, permissions, owner, links: 0, size: 0, accessed, modified, changed }
    }
}

fn format_or_check(call: &mut FileCall) -> FileResult<()> {
    let refuse = |why: &str| Err(Refusal::WrongProgram.because(why).into());
    // A later format must move the root's key, so that key can stand in for a version that cannot be read.
    let Some(version) = call.if_readable(|call| call.get::<u8>(keys::VERSION)) else {
        return call.inode(ROOT).map(drop);
    };
    match version {
        Some(VERSION) => Ok(()),
        Some(_) => refuse("the volume's files are in a later release's format"),
        None if !call.before.scan(&KeyRange::default(), 1)?.is_empty() => {
            refuse("the volume holds another program's keys, and no files")
        }
        None => {
            let (kind, owner) = (InodeKind::Directory { parent: ROOT }, FileOwner::default());
            let root = NewFile { kind, permissions: 0o700, owner, contents: &[] }.inode(call.now);
            call.put(keys::VERSION, &VERSION);
            call.put(keys::NEXT_INODE, &(ROOT + 1));
            call.put(keys::inode(ROOT), &FileNode { links: 2, ..root });
            Ok(())
        }
    }
}
