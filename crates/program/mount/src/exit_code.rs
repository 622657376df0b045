//! Keeps the program's exit code from the kernel, which would tell any user of the host.

use rustix::process::Pid;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/exit_code.so"));

/// Where `exit_code.c` leaves the id of the program, and then its code.
pub struct ExitCodePage(File);

impl ExitCodePage {
    /// Adds the library to the working directory, which will become the enclosure's root.
    pub fn install() -> io::Result<Self> {
        let page = File::create_new("dev/shm/.tallyguard-exit-code")?;
        page.set_len(2 * size_of::<i32>() as u64)?;
        fs::write(".tallyguard-exit-code.so", LIBRARY)?;
        // Unlike `LD_PRELOAD`, this leaves the environment alone, and outlasts `env -i`.
        let mut list = File::options().append(true).create(true).open("etc/ld.so.preload")?;
        list.write_all(b"\n/.tallyguard-exit-code.so\n")?;
        Ok(Self(page))
    }

    /// How the program has really ended, if the kernel says `shown`.
    pub fn reveal(&self, program: Pid, shown: ExitStatus) -> io::Result<ExitStatus> {
        let mut numbers = [[0; size_of::<i32>()]; 2];
        self.0.read_exact_at(numbers.as_flattened_mut(), 0)?;
        let [owner, code] = numbers.map(i32::from_ne_bytes);
        let is_hidden = shown.success() && owner == program.as_raw_pid();
        Ok(if is_hidden { ExitStatus::from_raw((code & 0xff) << 8) } else { shown })
    }
}
