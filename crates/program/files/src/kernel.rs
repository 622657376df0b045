//! Serves a file system to the kernel, through FUSE.
//!
//! Nothing changes behind the kernel's back, so it may cache for as long as it likes. It must not
//! keep writes, which would lose their order. Locks stay in the kernel.

use crate::calls::{AttributeChanges, FileSystem, NewFile, Replacing};
use crate::change::{FileError, FileResult, require};
use crate::connection::aborted;
use crate::direct_writes::{DirectWrites, asks_for_a_sync, only_writes};
use crate::format::{
    BLOCK, FileNode, FileOwner, InodeKind, InodeNumber, MAX_NAME, OwnerNumber, ROOT,
};
use crate::listing::Listing;
use crate::long_writes::{CallReader, LongWrites, is_full};
use crate::names::NamePlace;
use crate::request_turn::RequestTurn;
use crate::sync_habit::SyncHabit;
use fuser::*;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const CACHED_FOR: Duration = Duration::from_secs(1 << 30);
/// One request is one change. The kernel also splits shorter writes, unless they are [`DirectWrites`].
const MAX_WRITE: u32 = 1 << 20;
/// In blocks. No write fails for want of room, so the program is never told of a shortage.
const CLAIMED_ROOM: u64 = 1 << 32;
/// A segment is read in spans of 256 KiB, so the usual 128 would read each two or three times, and one at a time.
const READ_AHEAD_KIB: usize = 4096;
/// As many as the kernel has reads ahead under way.
const THREADS: usize = 16;
const CACHED_HANDLE: FileHandle = FileHandle(0);
const DIRECT_HANDLE: FileHandle = FileHandle(1);

pub struct FuseServer {
    files: Arc<FileSystem>,
    /// The number of the launch's user, which is also that of its group.
    launch: u32,
    /// How often the kernel has been told of each inode, less what it has forgotten.
    lookups: Mutex<HashMap<InodeNumber, u64>>,
    /// By the handle of each open directory.
    listings: Mutex<HashMap<u64, Listing>>,
    next_handle: AtomicU64,
    habit: Mutex<SyncHabit>,
    turn: Arc<RequestTurn>,
    direct: Arc<DirectWrites>,
    long: LongWrites,
}

/// A request to a file system that has ended is never answered. Then the thread waits for its turn to take another.
macro_rules! answer {
    ($self:ident, $reply:ident, $result:expr, |$value:pat_param| $ok:expr) => {{
        match $result {
            Ok($value) => $ok,
            Err(FileError::Refused(errno)) => $reply.error(errno),
            Err(FileError::Ended(why)) => {
                std::mem::forget($reply);
                $self.files.end(why);
            }
        }
        $self.turn.await_request();
    }};
}

impl FuseServer {
    pub fn new(files: Arc<FileSystem>, launch: u32, read_call: CallReader) -> Self {
        let (lookups, listings, next_handle, habit, turn, direct) = Default::default();
        let long = LongWrites::new(read_call);
        Self { files, launch, lookups, listings, next_handle, habit, turn, direct, long }
    }

    /// The kernel must check permissions, whoever makes the mount.
    fn config() -> Config {
        let mut config = Config::default();
        config.mount_options = vec![MountOption::DefaultPermissions, MountOption::NoAtime];
        (config.acl, config.n_threads) = (SessionACL::All, Some(THREADS));
        config
    }

    /// Serves a mount that another process has made on `device`. If that ends, so does the file system, so keep
    /// it from being unmounted. `read_ahead` is that mount's `read_ahead_kb`.
    pub fn serve(self, device: OwnedFd, read_ahead: File) {
        let files = self.files.clone();
        files.end(self.run(device, read_ahead).map_or_else(Into::into, |()| aborted()));
    }

    fn run(self, device: OwnedFd, mut read_ahead: File) -> io::Result<()> {
        for place in [&self.turn.device, &self.files.connection().0] {
            let watched = device.try_clone()?;
            place.get_or_init(|| watched);
        }
        let session =
            self.begin(|server| Session::from_fd(server, device, SessionACL::All, Self::config()))?;
        read_ahead.write_all(READ_AHEAD_KIB.to_string().as_bytes())?;
        session.run()
    }

    /// Makes a mount of its own, for tests.
    pub fn mount(self, at: &Path) -> io::Result<Session<Self>> {
        self.begin(|server| Session::new(server, at, &Self::config()))
    }

    fn begin(
        self,
        open: impl FnOnce(Self) -> io::Result<Session<Self>>,
    ) -> io::Result<Session<Self>> {
        let (direct, files) = (self.direct.clone(), Arc::downgrade(&self.files));
        let session = open(self)?;
        direct.start(session.notifier(), files).map(|()| session)
    }

    fn stored(&self, id: u32) -> OwnerNumber {
        if id == self.launch { OwnerNumber::Launch } else { OwnerNumber::Other(id) }
    }

    fn shown(&self, number: InodeNumber, inode: FileNode) -> FileAttr {
        let id = |owner| if let OwnerNumber::Other(id) = owner { id } else { self.launch };
        FileAttr {
            ino: INodeNo(number),
            size: self.direct.shown_size(number, inode.size),
            blocks: inode.size.div_ceil(512),
            atime: inode.accessed,
            mtime: inode.modified,
            ctime: inode.changed,
            crtime: UNIX_EPOCH,
            kind: file_type(inode.kind),
            perm: inode.permissions,
            nlink: inode.links,
            uid: id(inode.owner.user),
            gid: id(inode.owner.group),
            rdev: match inode.kind {
                InodeKind::CharacterDevice(device) | InodeKind::BlockDevice(device) => device,
                _ => 0,
            },
            blksize: BLOCK as u32,
            flags: 0,
        }
    }

    fn introduce(&self, found: FileResult<(InodeNumber, FileNode)>, reply: ReplyEntry) {
        answer!(self, reply, found, |(number, inode)| {
            *locked(&self.lookups).entry(number).or_default() += 1;
            reply.entry(&CACHED_FOR, &self.shown(number, inode), Generation(0));
        });
    }

    fn new_file(&self, kind: InodeKind, mode: Mode, owner: Owner) -> NewFile<'static> {
        let owner = FileOwner { user: self.stored(owner.uid), group: self.stored(owner.gid) };
        NewFile { kind, permissions: mode.bits(), owner, contents: &[] }
    }

    fn forget_and_purge(&self, number: InodeNumber, forgotten: u64) -> FileResult<()> {
        // With this held, the kernel cannot come to know the inode again, and then unlink it.
        let mut lookups = locked(&self.lookups);
        let left = lookups.remove(&number).unwrap_or(0).saturating_sub(forgotten);
        if left > 0 {
            lookups.insert(number, left);
            return Ok(());
        }
        self.direct.forget(number);
        if self.files.is_orphan(number) {
            drop(lookups);
            self.turn.pass_on();
            self.files.purge(number)?;
        }
        Ok(())
    }

    /// It has no error to give. After `ENOSYS` the kernel would answer every sync by itself.
    fn sync(&self, reply: ReplyEmpty) {
        self.files.acks().when_saved(|| reply.ok());
        self.turn.await_request();
    }
}

fn locked<T>(lock: &Mutex<T>) -> MutexGuard<'_, T> {
    lock.lock().expect("no holder of the lock panics")
}

fn place(directory: INodeNo, name: &OsStr) -> NamePlace<'_> {
    (directory.0, name.as_bytes())
}

fn file_type(kind: InodeKind) -> FileType {
    match kind {
        InodeKind::File => FileType::RegularFile,
        InodeKind::Directory { .. } => FileType::Directory,
        InodeKind::Link => FileType::Symlink,
        InodeKind::Pipe => FileType::NamedPipe,
        InodeKind::Socket => FileType::Socket,
        InodeKind::CharacterDevice(_) => FileType::CharDevice,
        InodeKind::BlockDevice(_) => FileType::BlockDevice,
    }
}

fn inode_kind(kind: FileType, device: u32) -> InodeKind {
    match kind {
        FileType::RegularFile => InodeKind::File,
        FileType::Directory => InodeKind::Directory { parent: ROOT },
        FileType::Symlink => InodeKind::Link,
        FileType::NamedPipe => InodeKind::Pipe,
        FileType::Socket => InodeKind::Socket,
        FileType::CharDevice => InodeKind::CharacterDevice(device),
        FileType::BlockDevice => InodeKind::BlockDevice(device),
    }
}

/// What is left out answers `ENOSYS`, and the kernel then does without: it makes a file with `mknod`,
/// closes one by itself, and has no extended attributes.
impl Filesystem for FuseServer {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // The kernel would finish such a write without the sync that `O_DSYNC` asks for.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_WRITE).map(drop).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.introduce(self.files.look_up(place(parent, name)), reply);
    }

    fn forget(&self, _: &Request, ino: INodeNo, forgotten: u64) {
        if let Err(FileError::Ended(why)) = self.forget_and_purge(ino.0, forgotten) {
            self.files.end(why);
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let inode = self.files.attributes(ino.0);
        answer!(self, reply, inode, |it| reply.attr(&CACHED_FOR, &self.shown(ino.0, it)));
    }

    fn setattr(
        &self,
        _: &Request,
        ino: INodeNo,
        to: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let time =
            |it| if let TimeOrNow::SpecificTime(time) = it { time } else { SystemTime::now() };
        let changes = AttributeChanges {
            size: to.size,
            permissions: to.mode.map(|mode| mode.bits()),
            user: to.uid.map(|id| self.stored(id)),
            group: to.gid.map(|id| self.stored(id)),
            accessed: to.atime.map(time),
            modified: to.mtime.map(time),
        };
        to.size.inspect(|_| self.turn.pass_on());
        let inode = self.files.set_attributes(ino.0, changes);
        answer!(self, reply, inode, |it| reply.attr(&CACHED_FOR, &self.shown(ino.0, it)));
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        answer!(self, reply, self.files.read(ino.0, 0, BLOCK), |target| reply.data(&target));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let new = self.new_file(inode_kind(kind, device), mode, owner);
        self.introduce(self.files.make(place(parent, name), new), reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        mask: Mode,
        owner: Owner,
        labels: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.mknod(request, parent, name, FileType::Directory, mode, mask, 0, owner, labels, reply);
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let new = self.new_file(InodeKind::Link, Mode::from_bits_truncate(0o777), owner);
        let new = NewFile { contents: target.as_os_str().as_bytes(), ..new };
        self.introduce(self.files.make(place(parent, name), new), reply);
    }

    fn link(&self, _: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.introduce(self.files.link(ino.0, place(parent, name)).map(|it| (ino.0, it)), reply);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(self, reply, self.files.remove_file(place(parent, name)), |()| reply.ok());
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(self, reply, self.files.remove_directory(place(parent, name)), |()| reply.ok());
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let how = match flags {
            RenameFlags::RENAME_NOREPLACE => Replacing::Refuse,
            RenameFlags::RENAME_EXCHANGE => Replacing::Exchange,
            _ if flags.is_empty() => Replacing::Replace,
            _ => return reply.error(Errno::EINVAL),
        };
        let renamed = self.files.rename(place(parent, name), place(new_parent, new_name), how);
        answer!(self, reply, renamed, |()| reply.ok());
    }

    fn open(&self, _: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let keep = FopenFlags::FOPEN_KEEP_CACHE;
        if only_writes(flags) {
            reply.opened(DIRECT_HANDLE, keep | FopenFlags::FOPEN_DIRECT_IO);
        } else {
            self.direct.note_reader(ino.0);
            reply.opened(CACHED_HANDLE, keep);
        }
        self.turn.await_request();
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.turn.pass_on();
        answer!(self, reply, self.files.read(ino.0, offset, length as usize), |it| reply.data(&it));
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (place, length) = ((ino.0, offset), data.len() as u32);
        if self.files.is_crowded() || (handle == DIRECT_HANDLE && is_full(data)) {
            self.turn.pass_on();
        }
        let is_held = locked(&self.habit).note_write(ino.0);
        if origin.contains(WriteFlags::FUSE_WRITE_CACHE) {
            let staged = self.direct.write_back(&self.files, place, data);
            answer!(self, reply, staged, |()| reply.written(length));
        } else if handle == DIRECT_HANDLE {
            let is_held = is_held || asks_for_a_sync(flags);
            let bytes = self.long.bytes_for(&self.files, request.pid(), place, data);
            let staged = bytes.and_then(|bytes| {
                bytes.map(|it| self.direct.write(&self.files, place, &it, is_held)).transpose()
            });
            answer!(self, reply, staged, |finish| match finish {
                Some(finish) => finish(reply, length),
                None => reply.written(length),
            });
        } else if is_held {
            let held = self.files.write_held(ino.0, offset, data);
            answer!(self, reply, held, |it| it.when_saved(move || reply.written(length)));
        } else {
            answer!(self, reply, self.files.write(ino.0, offset, data), |()| reply.written(length));
        }
    }

    fn fallocate(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let allocated = require(mode.is_empty(), Errno::EOPNOTSUPP)
            .and_then(|()| self.files.allocate(ino.0, offset, length));
        answer!(self, reply, allocated, |()| reply.ok());
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = self.next_handle.fetch_add(1, Ordering::Relaxed);
        reply.opened(FileHandle(handle), FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        at: u64,
        mut reply: ReplyDirectory,
    ) {
        // The kernel reads one handle from one thread at a time.
        let listing = locked(&self.listings).remove(&handle.0);
        let mut listing = listing.unwrap_or_else(|| Listing::of(ino.0));
        let filled = listing.after(&self.files, at).map(|names| {
            for (next, it) in names {
                if reply.add(
                    INodeNo(it.number),
                    *next,
                    file_type(it.kind),
                    OsStr::from_bytes(&it.name),
                ) {
                    break;
                }
            }
        });
        locked(&self.listings).insert(handle.0, listing);
        answer!(self, reply, filled, |()| reply.ok());
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        locked(&self.listings).remove(&handle.0);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let (room, block) = (CLAIMED_ROOM, BLOCK as u32);
        reply.statfs(room, room, room, room, room, block, MAX_NAME as u32, block);
    }

    fn fsync(&self, _: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        locked(&self.habit).note_sync(ino.0, self.files.last_change());
        self.sync(reply);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(reply);
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.sync(reply);
    }
}
