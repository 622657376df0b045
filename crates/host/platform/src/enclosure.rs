//! Makes a launch's [enclosure](tallyguard_enclave::enclosure).
//!
//! Root only makes namespaces and mounts. It reads nothing of the pack, and nothing through FUSE.
//! The measured image does the rest, under a user that no other process has.

use crate::isolation::Isolation;
use crate::resources::Inheritance;
use crate::shim_job::ShimJob;
use crate::sys::{self, PreExecStep, namespaces};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change,
    mount_remount, unmount,
};
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::channel;
use tallyguard_enclave::enclosure::{
    ARGUMENT, Enclosed, LaunchPart, SCRATCH_FOLDERS, Unpack, UnpackOutcome,
};

/// An enclosure's user is this plus the id of its first process, which is below 2^22. The kernel gives
/// that id to no other process until all in the namespace have gone, whatever becomes of the
/// platform. Debian and systemd give these numbers to no account and to no container.
const FIRST_USER: u32 = 0x7000_0000;
/// Any folder would do for building the new root, since no other namespace sees the mount.
const WORKSHOP: &str = "/tmp";
const DEVICE_SETTINGS: &str = "/sys/class/bdi";
const DEVICES: [&str; 5] = ["full", "null", "random", "urandom", "zero"];
const SAFE: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);
const UNPACK_TIMEOUT: Duration = Duration::from_secs(120);

/// All of its processes have gone once this is dropped.
pub(crate) struct Enclosure(Child);

impl Drop for Enclosure {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Enclosure {
    /// Makes one if the manifest asks for it, and leaves its ends in the `enclave`'s input.
    pub fn make_if_asked(
        job: &ShimJob,
        host: &UnixStream,
        image: &OwnedFd,
        further: &[File],
        enclave: &OwnedFd,
    ) -> io::Result<Option<Self>> {
        let is_asked = job.is_program && job.args.iter().any(|arg| arg == ARGUMENT);
        let Some(pack) = further.first().filter(|_| is_asked) else { return Ok(None) };
        if job.isolation != Isolation::Users {
            return Err(io::Error::other("a mounted directory needs a platform that runs as root"));
        }
        if job.is_limited {
            return Err(io::Error::other("a key with limits cannot sign a mounted directory"));
        }
        // The namespaces are the thread's, so the enclave is started outside them.
        let make = || Self::make(job, host, image, pack, enclave).map(Some);
        std::thread::scope(|scope| scope.spawn(make).join().expect("it does not panic"))
    }

    fn make(
        job: &ShimJob,
        host: &UnixStream,
        image: &OwnedFd,
        pack: &File,
        enclave: &OwnedFd,
    ) -> io::Result<Self> {
        let fuse = File::options().read(true).write(true).open("/dev/fuse");
        let fuse = fuse.map_err(needs("FUSE, and /dev/fuse cannot be opened"))?;
        // The mounts of the new namespace will be out of reach by the time that these are needed.
        let (settings, null) =
            (File::open(DEVICE_SETTINGS), File::options().write(true).open("/dev/null")?);
        let (outside, inside) = UnixStream::pair()?;
        channel::send(&outside, &LaunchPart::FirstProcess, &[])?;

        let mut command = sys::command_for(Arc::new(image.try_clone()?.into()));
        command.args(&job.args).env_clear().current_dir(WORKSHOP);
        command.stdin(OwnedFd::from(inside)).stdout(Stdio::null()).stderr(Stdio::null());
        sys::before_exec(&mut command, PreExecStep::KeepOnly(Vec::new()));
        sys::before_exec(&mut command, PreExecStep::NewSession);
        // With the host's limits, the host could make a write fail. `run` warns if the enclave, and
        // so this too, cannot join its cgroups.
        let _share = Inheritance::arrange_without_limits(&mut command, host);
        namespaces::enter_as_own_user(&mut command, FIRST_USER);

        namespaces::unshare_all().map_err(needs("the right to make namespaces"))?;
        namespaces::raise_loopback().map_err(needs("the right to set up a network"))?;
        rustix::system::sethostname(b"localhost")?;
        lay_out_root().map_err(needs("the right to mount"))?;
        let enclosure = Self(command.spawn().map_err(needs("a /proc and a user of its own"))?);
        drop(command);

        let user = FIRST_USER + enclosure.0.id();
        // The first process could put a link in a folder that it owns, so each comes after its contents.
        for folder in SCRATCH_FOLDERS.iter().chain(&["dev", ""]) {
            std::os::unix::fs::chown(Path::new(WORKSHOP).join(folder), Some(user), Some(user))?;
        }
        channel::send(&outside, &Unpack, &[pack.as_fd()])?;
        outside.set_read_timeout(Some(UNPACK_TIMEOUT))?;
        let (unpacked, []): (UnpackOutcome, _) = channel::receive(&outside)?;
        outside.set_read_timeout(None)?;
        let at = unpacked.map_err(io::Error::other)?;
        enter_root(&at, &fuse, user).map_err(needs("a root of its own, and FUSE"))?;
        // A container's /sys is often read-only. Long reads are then slower.
        let read_ahead = settings.and_then(|it| open_read_ahead(&it, &at)).unwrap_or(null);

        channel::send(enclave, &LaunchPart::Enclave, &[])?;
        channel::send(
            enclave,
            &Enclosed { user },
            &[fuse.as_fd(), outside.as_fd(), read_ahead.as_fd()],
        )?;
        Ok(enclosure)
    }
}

fn needs(what: &str) -> impl Fn(io::Error) -> io::Error {
    move |why| io::Error::other(format!("a mounted directory needs {what}: {why}"))
}

fn lay_out_root() -> io::Result<()> {
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    mount("tmpfs", WORKSHOP, "tmpfs", SAFE, c"mode=755")?;
    std::env::set_current_dir(WORKSHOP)?;
    fs::create_dir("proc")?;
    for folder in SCRATCH_FOLDERS {
        fs::create_dir_all(folder)?;
        mount("tmpfs", folder, "tmpfs", SAFE | MountFlags::NOEXEC, c"mode=1777")?;
    }
    for device in DEVICES.map(|name| Path::new("dev").join(name)) {
        File::create_new(&device)?;
        mount_bind(Path::new("/").join(&device), &device)?;
    }
    Ok(())
}

fn open_read_ahead(settings: &File, mount: &Path) -> io::Result<File> {
    // The kernel answers this by itself, with no request to the file server.
    let found = statx(CWD, mount, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    let name = format!("{}:{}/read_ahead_kb", found.stx_dev_major, found.stx_dev_minor);
    Ok(openat(settings, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// The machine's files go out of reach first, so no link in the pack leads `at` to them.
fn enter_root(at: &Path, fuse: &File, user: u32) -> io::Result<()> {
    rustix::process::pivot_root(".", ".")?;
    unmount(".", UnmountFlags::DETACH)?;
    mount_remount("/", SAFE | MountFlags::RDONLY, "")?;
    // Without `allow_other`, the kernel admits only this user, and not even root.
    let options = format!(
        "fd={},rootmode=40000,user_id={user},group_id={user},default_permissions",
        fuse.as_raw_fd()
    );
    let flags = SAFE | MountFlags::NOEXEC | MountFlags::NOATIME;
    Ok(mount("tallyguard", at, "fuse", flags, &*CString::new(options)?)?)
}
