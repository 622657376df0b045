//! The files that confined code may open, which Landlock enforces.

use landlock::{
    ABI, Access, AccessFs, PathBeneath, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr,
    RulesetError, Scope, path_beneath_rules,
};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Enough to find libraries, resolve names and tell the local time.
pub(crate) const PUBLIC_ETC_FILES: &[&str] = &[
    "gai.conf",
    "host.conf",
    "hosts",
    "ld.so.cache",
    "localtime",
    "mime.types",
    "nsswitch.conf",
    "protocols",
    "resolv.conf",
    "services",
];
/// Enough to check certificates.
pub(crate) const PUBLIC_ETC_FOLDERS: &[&str] = &["pki/ca-trust", "ssl/certs"];
/// Enough to load libraries and Python's modules, follow a linked `resolv.conf` and count cores.
const READABLE: &[&str] = &[
    "/dev/random",
    "/dev/urandom",
    "/lib",
    "/lib64",
    "/nix/store",
    "/proc",
    "/run/resolvconf",
    "/run/systemd/resolve",
    "/sys/devices/system/cpu",
    "/sys/fs/cgroup",
    "/usr/lib",
    "/usr/lib64",
    "/usr/local/lib",
    "/usr/share",
];
/// Older kernels enforce what they know of it. The first version already covers reads and tracing,
/// and the [filter](crate::filter) refuses what the later ones added.
const LANDLOCK: ABI = ABI::V9;

fn readable() -> impl Iterator<Item = PathBuf> {
    let in_etc = PUBLIC_ETC_FILES.iter().chain(PUBLIC_ETC_FOLDERS);
    in_etc.map(|name| Path::new("/etc").join(name)).chain(READABLE.iter().map(PathBuf::from))
}

/// A ruleset that opens `home`, and all below it, to every use, and `public` to reading. None if the
/// kernel has no Landlock.
pub(crate) fn ruleset(
    home: Option<BorrowedFd>,
    public: Option<BorrowedFd>,
) -> io::Result<Option<OwnedFd>> {
    Ok(rules(home, public).map_err(io::Error::other)?.into())
}

fn rules(
    home: Option<BorrowedFd>,
    public: Option<BorrowedFd>,
) -> Result<RulesetCreated, RulesetError> {
    let (everything, reading) = (AccessFs::from_all(LANDLOCK), AccessFs::from_read(LANDLOCK));
    Ruleset::default()
        .handle_access(everything)?
        .scope(Scope::from_all(LANDLOCK))?
        .create()?
        .add_rules(path_beneath_rules(readable(), reading))?
        .add_rules(public.map(|public| Ok::<_, RulesetError>(PathBeneath::new(public, reading))))?
        .add_rules(path_beneath_rules(["/dev/null"], everything))?
        .add_rules(home.map(|home| Ok(PathBeneath::new(home, everything))))
}

/// Fails if a sandbox with this `home` could read `secrets`, a path with no links in it.
pub(crate) fn check_hides(secrets: &Path, home: Option<BorrowedFd>) -> io::Result<()> {
    let id = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let home = home.map(rustix::fs::fstat).transpose()?.map(|it| (it.st_dev, it.st_ino));
    let open: Vec<_> = readable().filter_map(|it| id(&it)).chain(home).collect();
    match secrets.ancestors().find(|above| id(above).is_some_and(|it| open.contains(&it))) {
        Some(above) => Err(io::Error::other(format!(
            "confined code could read {above:?}, which holds the machine's secrets; keep them \
             apart from the system's libraries, and give each program a disk of its own"
        ))),
        None => Ok(()),
    }
}
