//! The block devices under a Btrfs, whose files have only a device number that each mount makes up.
//!
//! It needs no privilege, no `/dev` and no table of mounts, which the shipped unit hides.

use rustix::fs::fstatfs;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use std::fs;
use std::io::{self, ErrorKind};
use tallyguard_enclave::Dir;

const SUPER_MAGIC: u32 = 0x9123_683e;
const FS_INFO: Opcode = opcode::read::<FsInfo>(0x94, 31);

/// The kernel's `btrfs_ioctl_fs_info_args`.
#[repr(C)]
struct FsInfo {
    counts: [u64; 2],
    uuid: [u8; 16],
    rest: [u8; 992],
}

pub(crate) fn holds(dir: &Dir) -> io::Result<bool> {
    Ok(fstatfs(dir)?.f_type as u32 == SUPER_MAGIC)
}

/// Each device's `MAJOR:MINOR`, sorted and joined by commas. A Btrfs must [hold](holds) `dir`.
pub(crate) fn devices_under(dir: &Dir) -> io::Result<String> {
    let mut numbers = Vec::new();
    for device in fs::read_dir(format!("/sys/fs/btrfs/{}/devices", uuid_of(dir)?))? {
        numbers.push(fs::read_to_string(device?.path().join("dev"))?.trim_end().to_owned());
    }
    numbers.sort();
    Some(numbers.join(",")).filter(|it| !it.is_empty()).ok_or(ErrorKind::NotFound.into())
}

/// No two mounted file systems share one. A clone beside its original is given another.
fn uuid_of(dir: &Dir) -> io::Result<String> {
    let mut info = FsInfo { counts: [0; 2], uuid: [0; 16], rest: [0; 992] };
    // SAFETY: it has only integers, and the opcode carries its size, past which the kernel does not go.
    unsafe { ioctl(dir, Updater::<FS_INFO, FsInfo>::new(&mut info)) }?;
    let hex = format!("{:032x}", u128::from_be_bytes(info.uuid));
    Ok([&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"))
}
