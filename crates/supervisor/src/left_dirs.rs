//! The directories with logs that a seat has left since it last had a node that joined. The launch
//! that resumes a parked member must delete its log in each, so their list outlasts launches.
//!
//! The supervisor owns them, and lends a node one only for an attempt at that deletion. One leaves
//! the list only between two launches, if it is gone from its path or its disk is unmounted.

use crate::lender::{self, OUT_OF_REACH};
use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use tallyguard_control::data_dir::may_have_log;
use tallyguard_control::settings::Instruction;
use tallyguard_enclave::{Dir, FileId};

/// In the data directory. It has each path and its mount, both ended by a zero byte. It needs no
/// sync, since no baton outlasts a power cut.
const FILE: &str = "left-directories";
/// The list is here until the file has it: while the disk is full, or the directory is empty, so
/// that the right one can still be renamed over it.
const ATTRIBUTE: &str = "user.tallyguard.left-directories";
const MAX_ATTRIBUTE: usize = 64 << 10;

#[derive(Debug, Default, Clone)]
pub(crate) struct LeftDirs(pub Vec<LeftDir>);

#[derive(Debug, Clone)]
pub(crate) struct LeftDir {
    path: PathBuf,
    /// As [`mounts`] names it, or empty if that does not.
    mount: String,
}

/// What tells a node of a left directory.
pub(crate) type Loan = (Instruction, UnixStream);

impl LeftDirs {
    pub fn read(data_dir: &Dir) -> io::Result<Self> {
        let (list, mounts, mut left) = (stored_in(data_dir)?, mounts()?, Vec::new());
        let mut fields = list.split(|&byte| byte == 0);
        while let Some((path, mount)) = fields.next().zip(fields.next()) {
            let path = PathBuf::from(OsStr::from_bytes(path));
            let mount = String::from_utf8_lossy(mount).into_owned();
            let listed = LeftDir { path, mount };
            let is_mounted = mounts.iter().any(|(_, it)| *it == listed.mount);
            left.extend(match Dir::at(&listed.path) {
                _ if listed.is_hidden()? => Some(listed),
                Err(why) if why.kind() == ErrorKind::NotFound => None,
                Ok(dir) if FileId::of(&dir).ok() == Some(FileId::of(data_dir)?) => None,
                _ if is_mounted => Some(listed),
                // Its disk may have been mounted anew.
                Ok(dir) => LeftDir::of(&dir)?,
                Err(why) if why.kind() == ErrorKind::PermissionDenied => None,
                Err(_) => Some(listed),
            });
        }
        Ok(Self(left))
    }

    pub fn write(&self, dir: &Dir) -> io::Result<()> {
        let fields =
            self.0.iter().flat_map(|it| [it.path.as_os_str().as_bytes(), it.mount.as_bytes()]);
        let list = Vec::from_iter(fields.flat_map(|field| [field, &[0]])).concat();
        let file = dir.path().join(FILE);
        if list.is_empty() || fs::read(&file).is_ok_and(|stored| stored == list) {
            return Ok(());
        }
        match fsetxattr(dir, ATTRIBUTE, &list, XattrFlags::empty()) {
            Ok(()) if dir.list()?.is_empty() => {}
            Ok(()) => _ = fs::write(file, list).map(|()| fremovexattr(dir, ATTRIBUTE)),
            Err(_) => fs::write(file, list)?,
        }
        Ok(())
    }

    pub fn forget(dir: &Dir) -> io::Result<()> {
        if stored_in(dir)?.is_empty() {
            return Ok(());
        }
        fremovexattr(dir, ATTRIBUTE).ok();
        dir.remove_if_present(FILE)
    }
}

fn stored_in(dir: &Dir) -> io::Result<Vec<u8>> {
    let mut list = Vec::with_capacity(MAX_ATTRIBUTE);
    match fgetxattr(dir, ATTRIBUTE, spare_capacity(&mut list)) {
        Ok(_) | Err(Errno::NODATA | Errno::NOTSUP) => {}
        Err(why) => return Err(why.into()),
    }
    match fs::read(dir.path().join(FILE)) {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(list),
        // It only grows.
        read => Ok(std::cmp::max_by_key(list, read?, Vec::len)),
    }
}

impl LeftDir {
    /// None if it has no log.
    pub fn of(dir: &Dir) -> io::Result<Option<Self>> {
        // It may have been renamed since it was opened.
        let path = fs::read_link(format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd()))?;
        Ok(may_have_log(dir).then_some(Self { path, mount: mount_of(dir)? }))
    }

    /// Whether its disk is still mounted, and yet its path leads onto another.
    fn is_hidden(&self) -> io::Result<bool> {
        let is_absent = |why: &io::Error| why.kind() == ErrorKind::NotFound;
        // The listed path had no links, so one that is there now has taken a directory's place.
        let unlinked = self.path.ancestors().filter(|it| !it.ancestors().any(Path::is_symlink));
        let nearest = unlinked.map(Dir::at).find(|it| !it.as_ref().is_err_and(is_absent));
        let Some(Ok(nearest)) = nearest else { return Ok(false) };
        Ok(mount_of(&nearest)? != self.mount && mounts()?.iter().any(|(_, it)| *it == self.mount))
    }

    pub fn open(&self) -> io::Result<Dir> {
        if self.is_hidden()? {
            return Err(io::Error::other(format!(
                "another mount hides it; stop the node, empty the hidden directory, delete \
                 `{FILE}` from the new one, and start the node"
            )));
        }
        match Dir::at(&self.path) {
            Ok(dir) if mount_of(&dir)? == self.mount => Ok(dir),
            Err(why) if why.kind() != ErrorKind::NotFound => Err(why),
            _ => Err(io::Error::other(OUT_OF_REACH)),
        }
    }

    /// `opened` is the directory, unless it cannot be opened yet.
    pub fn lend(self, opened: Option<Dir>) -> io::Result<Loan> {
        let instruction = Instruction::LeftDirectory(self.path.to_string_lossy().into());
        Ok((instruction, lender::start(opened, move || self.open())?))
    }
}

/// Each mount's id, and then its device, root and mount point, which a service's restart keeps.
fn mounts() -> io::Result<Vec<(String, String)>> {
    let parse = |line: &str| {
        let fields = Vec::from_iter(line.split(' '));
        Some((fields[0].into(), fields.get(2..5)?.join(" ")))
    };
    Ok(String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?)
        .lines()
        .filter_map(parse)
        .collect())
}

/// It asks nothing of the disk, which may be dead.
fn mount_of(dir: &Dir) -> io::Result<String> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", dir.as_fd().as_raw_fd()))?;
    let id = info.lines().find_map(|line| Some(line.strip_prefix("mnt_id:")?.trim()));
    Ok(mounts()?.into_iter().find(|(it, _)| Some(&**it) == id).unwrap_or_default().1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use std::os::unix::fs::PermissionsExt;

    fn after_a_restart(path: impl Into<PathBuf>, mount: String) -> Vec<LeftDir> {
        let scratch = tempfile::tempdir().unwrap();
        let data = Dir::at(&scratch).unwrap();
        LeftDirs(vec![LeftDir { path: path.into(), mount }]).write(&data).unwrap();
        LeftDirs::read(&data).unwrap().0
    }

    #[test]
    fn an_unmounted_disk_is_forgotten_though_its_mount_point_is_closed() {
        let point = tempfile::tempdir().unwrap();
        let set_mode =
            |mode| fs::set_permissions(&point, fs::Permissions::from_mode(mode)).unwrap();
        set_mode(0);
        let obeying_modes = || {
            let mut rights = capabilities(None).unwrap();
            rights.effective = CapabilitySet::empty();
            set_capabilities(None, rights).unwrap();
            after_a_restart(point.path(), format!("8:16 / {}", point.path().display()))
        };
        let left = std::thread::scope(|scope| scope.spawn(obeying_modes).join());
        set_mode(0o700);
        assert!(left.unwrap().is_empty());
    }

    #[test]
    fn a_directory_that_a_mount_hides_is_not_taken_for_that_mount() {
        for path in ["/proc", "/proc/node"] {
            let left = after_a_restart(path, mount_of(&Dir::at("/").unwrap()).unwrap());
            assert!(left[0].open().unwrap_err().to_string().contains("another mount hides it"));
        }
    }

    #[test]
    fn a_link_onto_another_disk_hides_no_directory() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, path) = (Dir::at(&scratch).unwrap(), scratch.path().join("old"));
        std::os::unix::fs::symlink("/proc", &path).unwrap();
        let left = LeftDir { path: path.clone(), mount: mount_of(&data).unwrap() };
        assert!(!left.is_hidden().unwrap());
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(".", &path)).unwrap();
        LeftDirs(vec![left]).write(&data).unwrap();
        assert!(LeftDirs::read(&data).unwrap().0.is_empty());
    }

    #[test]
    fn the_list_outlasts_a_failure_to_write_its_file() {
        let scratch = tempfile::tempdir().unwrap();
        let (data, file) = (Dir::at(&scratch).unwrap(), scratch.path().join(FILE));
        std::os::unix::fs::symlink("nowhere/file", &file).unwrap();
        let left = LeftDir { path: "/".into(), mount: mount_of(&Dir::at("/").unwrap()).unwrap() };
        LeftDirs(vec![left]).write(&data).unwrap();
        // What a full disk leaves.
        fs::remove_file(&file).and_then(|()| fs::write(&file, "")).unwrap();
        assert_eq!(LeftDirs::read(&data).unwrap().0.len(), 1);
    }
}
