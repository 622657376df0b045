//! A real file system that is small enough to fill, mounted where only this test sees it.

use super::Process;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use tallyguard_platform::tied_command;

pub struct SmallDisk {
    /// Holds the mount namespace, which needs no privilege where user namespaces are allowed.
    _holder: Process,
    pub path: PathBuf,
}

impl SmallDisk {
    /// None, with a warning that the test harness does not hide, where no mount can be made.
    pub fn mount(at: &Path, mebibytes: u32) -> Option<Self> {
        fs::create_dir(at).unwrap();
        let script =
            format!("mount -t tmpfs -o size={mebibytes}m none \"$0\" && echo ready && cat");
        let mut unshare = tied_command("unshare");
        let mut holder = Process::spawn(unshare.args(["-Urm", "sh", "-c", &script]).arg(at));
        if holder.read_line().is_none() {
            let warning = "SKIPPED a test of a full disk: `unshare -Urm` cannot mount a tmpfs here";
            std::io::stderr().write_all(format!("{warning}\n").as_bytes()).unwrap();
            return None;
        }
        let path = format!("/proc/{}/root{}", holder.pid(), at.display()).into();
        Some(Self { _holder: holder, path })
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
