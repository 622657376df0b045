//! A confined enclave's own `/etc`, which holds only public files, and follows the machine's.
//!
//! A Landlock rule on a file ends when the file is replaced, as a DHCP client replaces
//! `resolv.conf`. A rule on a folder lasts, but the real `/etc` holds keys.

use crate::sandbox::{PUBLIC_ETC_FILES, PUBLIC_ETC_FOLDERS};
use crate::sys;
use rustix::fs::CWD;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen, mount_change, move_mount,
    open_tree,
};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

const REFRESH: Duration = Duration::from_secs(1);
/// Only links are there, and some of the system's libraries are reached through them.
const ALTERNATIVES: &str = "alternatives";

/// It is kept up to date until this is dropped.
pub(crate) struct PublicEtc(Arc<OwnedFd>);

#[derive(PartialEq)]
enum EtcEntry {
    File(Vec<u8>),
    /// Programs read the time zone's name from it.
    ZoneLink(PathBuf),
}

impl PublicEtc {
    /// Mounts one for this thread and its children alone. None if this process may not mount.
    pub fn enter() -> io::Result<Option<Self>> {
        let Ok(etc) = empty_file_system().map(Arc::new) else { return Ok(None) };
        PUBLIC_ETC_FILES.iter().try_for_each(|name| refresh(&etc, name))?;
        // It starts first, and so goes on seeing the machine's files.
        let followed = Arc::downgrade(&etc);
        thread::Builder::new().spawn(move || {
            while let Some(etc) = followed.upgrade() {
                thread::sleep(REFRESH);
                // After a failure, the last copy stays until the next try.
                PUBLIC_ETC_FILES.iter().for_each(|name| drop(refresh(&etc, name)));
            }
        })?;
        let one_way = MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC;
        if sys::unshare_mounts().and_then(|()| mount_change("/", one_way)).is_err() {
            return Ok(None);
        }
        cover(&etc)?;
        Ok(Some(Self(etc)))
    }
}

impl AsFd for PublicEtc {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn empty_file_system() -> rustix::io::Result<OwnedFd> {
    let system = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&system, "mode", "755")?;
    fsconfig_create(&system)?;
    fsmount(&system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
}

/// Puts `etc` over the real one, whose public folders stay in view.
fn cover(etc: &OwnedFd) -> io::Result<()> {
    let attach = |mount: &OwnedFd, at: &Path| {
        move_mount(mount, "", CWD, at, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
    };
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_RECURSIVE;
    let top = Path::new("/etc");
    let folders = PUBLIC_ETC_FOLDERS.iter().chain([&ALTERNATIVES]).map(|name| top.join(name));
    let folders: Vec<_> =
        folders.filter(|it| it.is_dir()).map(|path| (open_tree(CWD, &path, flags), path)).collect();
    attach(etc, top)?;
    for (folder, path) in folders {
        fs::create_dir_all(&path)?;
        fs::set_permissions(path.join(".."), PermissionsExt::from_mode(0o755))?;
        attach(&folder?, &path)?;
    }
    Ok(())
}

fn refresh(etc: &OwnedFd, name: &str) -> io::Result<()> {
    let inside = |name| PathBuf::from(format!("/proc/self/fd/{}/{name}", etc.as_raw_fd()));
    let (real, copy, draft) = (read(&Path::new("/etc").join(name))?, inside(name), inside(".new"));
    if real == read(&copy)? {
        return Ok(());
    }
    // A link that a failed try has left must not be written through.
    fs::remove_file(&draft).ok();
    match real {
        None => return fs::remove_file(copy),
        Some(EtcEntry::ZoneLink(zone)) => symlink(zone, &draft)?,
        Some(EtcEntry::File(content)) => {
            fs::write(&draft, content)?;
            fs::set_permissions(&draft, PermissionsExt::from_mode(0o644))?;
        }
    }
    fs::rename(draft, copy)
}

/// None if it is missing, or is not for every user to read.
fn read(path: &Path) -> io::Result<Option<EtcEntry>> {
    let is_zone = |target: &PathBuf| target.to_string_lossy().contains("/usr/share/zoneinfo/");
    if let Some(zone) = path.read_link().ok().filter(is_zone) {
        return Ok(Some(EtcEntry::ZoneLink(zone)));
    }
    if !path.try_exists()? || path.metadata()?.permissions().mode() & 0o004 == 0 {
        return Ok(None);
    }
    fs::read(path).map(EtcEntry::File).map(Some)
}
