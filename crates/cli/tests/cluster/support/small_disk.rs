//! A real file system that is small enough to fill, mounted where only this test sees it.

use super::Process;
use std::fs::{self, File};
use std::io::{Read, Write, pipe};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tallyguard_platform::tied_command;

const MOUNT_OVERLAY: &str =
    r#"mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none "$0""#;

pub struct SmallDisk {
    /// Holds the mount namespace, which needs no privilege where user namespaces are allowed.
    holder: Process,
    pub path: PathBuf,
}

impl SmallDisk {
    /// None, with a warning that the test harness does not hide, where no mount can be made.
    pub fn mount(at: &Path, mebibytes: u32) -> Option<Self> {
        let script = format!("mount -t tmpfs -o size={mebibytes}m none \"$0\"");
        Self::hold(at, "-Urm", &script, "of a full disk: `unshare -Urm` cannot mount a tmpfs here")
    }

    pub fn read_only(at: &Path) -> Option<Self> {
        let script = r#"mount -t tmpfs -o ro none "$0""#;
        Self::hold(
            at,
            "-Urm",
            script,
            "of a read-only disk: `unshare -Urm` cannot mount a tmpfs here",
        )
    }

    /// An XFS on which direct I/O needs 16 KiB. Its loop device goes with the mount.
    pub fn with_large_sectors(at: &Path) -> Option<Self> {
        let script = r#"truncate -s 512M "$0.image"
            device=$(losetup --find --show --sector-size 16384 "$0.image")
            mkfs.xfs -q -b size=16384 -s size=16384 "$device" && mount "$device" "$0" && made=true
            losetup --detach "$device"
            "${made:-false}""#;
        Self::hold(at, "-m", script, "of large sectors: it needs root, mkfs.xfs and Linux 6.15")
    }

    /// An ext4 that is in no hurry to write a file which has been copied over.
    pub fn with_a_cache(at: &Path) -> Option<Self> {
        let script = r#"[ -e "$0.image" ] || { truncate -s 32M "$0.image" && mkfs.ext4 -q "$0.image"; }
            mount -o loop,noauto_da_alloc "$0.image" "$0""#;
        Self::hold(at, "-m", script, "of a power cut: it needs root and mkfs.ext4")
    }

    /// An image that is there already is first repaired, as at a start.
    pub fn with_no_journal(at: &Path) -> Option<Self> {
        let script = r#"if [ -e "$0.image" ]; then e2fsck -fy "$0.image" >&2
            else mkfs.ext4 -q -b 4096 -O ^has_journal "$0.image" 32M >&2; fi
            mount -o loop "$0.image" "$0""#;
        Self::hold(at, "-m", script, "of a power cut: it needs root and mkfs.ext4")
    }

    /// An ext4 that serves even direct reads from the cache.
    pub fn with_journalled_data(at: &Path) -> Option<Self> {
        let script = r#"truncate -s 32M "$0.image" && mkfs.ext4 -q "$0.image" &&
            mount -o loop,data=journal "$0.image" "$0""#;
        Self::hold(at, "-m", script, "of journalled data: it needs root and mkfs.ext4")
    }

    /// A file system of this kind, in which a file of ballast leaves about so much room.
    pub fn formatted(at: &Path, kind: &str, mebibytes: u32) -> Option<Self> {
        let options = if kind.starts_with("ext") { "-m 0 -b 4096" } else { "" };
        let script = format!(
            r#"truncate -s {}M "$0.image" && mkfs.{kind} -q {options} "$0.image" >&2 && mount -o loop "$0.image" "$0" &&
            ballast=$(($(df --output=avail -m "$0" | tail -1) - {mebibytes})) &&
            fallocate --posix -l "$ballast"M "$0/ballast" && sync -f "$0" "#,
            mebibytes + if kind.starts_with("ext") { 24 + mebibytes / 8 } else { 320 }
        );
        Self::hold(at, "-m", &script, &format!("of a full {kind}: it needs root and mkfs.{kind}"))
    }

    /// A Btrfs that reports far more room than its quota gives.
    pub fn with_a_quota(at: &Path, mebibytes: u32) -> Option<Self> {
        let script = format!(
            r#"truncate -s 2G "$0.image" && mkfs.btrfs -q "$0.image" >&2 && mount -o loop "$0.image" "$0" &&
            btrfs quota enable "$0" && btrfs qgroup limit {mebibytes}M "$0""#
        );
        Self::hold(at, "-m", &script, "of a quota: it needs root and mkfs.btrfs")
    }

    pub fn btrfs(at: &Path) -> Option<Self> {
        let script = r#"truncate -s 200M "$0.image" && mkfs.btrfs -q "$0.image" >&2 && mount -o loop "$0.image" "$0""#;
        Self::hold(at, "-m", script, "of Btrfs: it needs root and mkfs.btrfs")
    }

    /// Mounts the disk that is `at` again, from the same device. Meanwhile other mounts take the
    /// numbers that it has let go.
    pub fn mount_again(&self, at: &Path) {
        let script = r#"device=$(findmnt -no SOURCE "$0") && number=$(stat -c %d "$0") && exec 3< "$device" &&
            while [ "$(stat -c %d "$0")" = "$number" ]; do
                umount "$0" && mount -t tmpfs none "$0" && mount "$device" "$0" || exit
            done"#;
        self.run_beside(script, at);
    }

    /// Mounts a clone of the disk that is `at` in its place, from another device.
    pub fn swap_for_a_clone(&self, at: &Path) {
        let script = r#"exec 3< "$(findmnt -no SOURCE "$0")" && sync -f "$0" &&
            cp --sparse=always "$0.image" "$0.clone" && umount "$0" && mount -o loop "$0.clone" "$0""#;
        self.run_beside(script, at);
    }

    pub fn overlay(at: &Path) -> Option<Self> {
        let script = format!(
            r#"mkdir "$0.layers" && mount -t tmpfs none "$0.layers" && cd "$0.layers" &&
            mkdir lower upper work && {MOUNT_OVERLAY}"#
        );
        Self::hold(at, "-m", &script, "of overlayfs: it needs root")
    }

    /// Like [`Self::mount_again`], for an [overlay](Self::overlay).
    pub fn overlay_again(&self, at: &Path) {
        let script = format!(
            r#"cd "$0.layers" && number=$(stat -c %d "$0") &&
            while [ "$(stat -c %d "$0")" = "$number" ]; do
                umount "$0" && mount -t tmpfs none "$0" && {MOUNT_OVERLAY} || exit
            done"#
        );
        self.run_beside(&script, at);
    }

    fn run_beside(&self, script: &str, at: &Path) {
        let mut shell = Command::new("nsenter");
        shell.args(["-m", "-t", &self.holder.pid().to_string(), "sh", "-c", script]);
        assert!(shell.arg(at).status().unwrap().success());
    }

    /// What a power cut would leave now of the disk [with a cache](Self::with_a_cache) at `of`.
    pub fn after_a_power_cut(of: &Path, at: &Path) -> Self {
        fs::copy(of.with_extension("image"), at.with_extension("image")).unwrap();
        Self::with_a_cache(at).unwrap()
    }

    fn hold(at: &Path, namespaces: &str, mount: &str, skipped: &str) -> Option<Self> {
        fs::create_dir(at).unwrap();
        let (script, mut unshare) =
            (format!("{mount} && echo ready && cat"), tied_command("unshare"));
        let mut holder = Process::spawn(unshare.args([namespaces, "sh", "-c", &script]).arg(at));
        if holder.read_line().is_none() {
            std::io::stderr().write_all(format!("SKIPPED a test {skipped}\n").as_bytes()).unwrap();
            return None;
        }
        let path = format!("/proc/{}/root{}", holder.pid(), at.display()).into();
        Some(Self { holder, path })
    }

    /// Every write waits until the result is dropped, or the test dies.
    pub fn hang(&self) -> impl Sized + use<> {
        let script = r#"cd "$0" && fsfreeze --freeze . && echo && { cat; fsfreeze --unfreeze .; }"#;
        let ((input, thaw), (mut frozen, output)) = (pipe().unwrap(), pipe().unwrap());
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).arg(&self.path).stdin(input).stdout(output).process_group(0);
        std::thread::spawn(move || shell.status());
        frozen.read_exact(&mut [0]).unwrap();
        thaw
    }

    /// From now on the ext4 that is mounted `at` fails every write.
    pub fn fail(&self, at: &Path) {
        let mut mount = Command::new("nsenter");
        mount.args(["-m", "-t", &self.holder.pid().to_string(), "mount", "-o", "remount,abort"]);
        assert!(mount.arg(at).status().unwrap().success());
    }

    /// Takes all the room that is free now.
    pub fn fill(&self) {
        let filler = File::options().create(true).append(true).open(self.path.join("filler"));
        let mut filler = filler.unwrap();
        while filler.write_all(&[0; 64 << 10]).is_ok() {}
    }

    pub fn make_room(&self) {
        fs::remove_file(self.path.join("filler")).unwrap();
    }
}
