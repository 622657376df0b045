//! A real store's process. The benchmark plays its platform and its supervisor.

use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard};
use tallyguard_enclave::channel;
use tallyguard_enclave::stand_in::{Handover, Shielded};
use tallyguard_protocol::store_settings::StoreSettings;
use tallyguard_protocol::token::Credentials;

pub const STORE_DIR: &str = "store";
const LOG: &str = "store.log";

pub struct StoreProcess {
    pub home: PathBuf,
    settings: StoreSettings,
    image: PathBuf,
    /// Some fault slows its disk.
    is_slow: bool,
    child: Mutex<Option<Child>>,
}

impl StoreProcess {
    pub fn new(
        image: &Path,
        home: PathBuf,
        settings: StoreSettings,
        is_slow: bool,
    ) -> io::Result<Self> {
        let store = Self { home, settings, image: image.into(), is_slow, child: Mutex::default() };
        fs::create_dir_all(store.dir()).map(|()| store)
    }

    pub fn dir(&self) -> PathBuf {
        self.home.join(STORE_DIR)
    }

    fn child(&self) -> MutexGuard<'_, Option<Child>> {
        self.child.lock().expect("no holder of the lock panics")
    }

    /// The store dies with the thread that calls this. It fails if the last launch ended by itself.
    pub fn launch(&self, credentials: Credentials) -> io::Result<()> {
        self.kill()?;
        let log = File::options().create(true).append(true).open(self.home.join(LOG))?;
        let (platform, its_end) = UnixStream::pair()?;
        let mut command = Command::new(&self.image);
        let entry = if self.is_slow { "slow-store" } else { "store" };
        command.args(["enclave", entry]).current_dir(&self.home);
        command.env_clear().stdin(OwnedFd::from(its_end)).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn()?;
        drop(command);
        *self.child() = Some(child);
        let (Shielded, []) = channel::receive(&platform)?;
        let handover = Handover { credentials, settings: serde_json::to_vec(&self.settings)? };
        let (dir, input) = (File::open(self.dir())?, File::open("/dev/null")?);
        channel::send(&platform, &handover, &[dir.as_fd(), input.as_fd()])
    }

    pub fn freeze(&self) {
        // Until it is reaped the id is its own, and one that has ended is reported by `kill`.
        self.child().iter().for_each(|it| _ = kill_process(Pid::from_child(it), Signal::STOP));
    }

    fn kill(&self) -> io::Result<()> {
        let Some(mut child) = self.child().take() else { return Ok(()) };
        if let Some(status) = child.try_wait()? {
            let log = fs::read_to_string(self.home.join(LOG))?;
            let last = log.lines().next_back().unwrap_or_default();
            return Err(io::Error::other(format!("a store has ended ({status}): {last}")));
        }
        child.kill()?;
        child.wait().map(drop)
    }
}

impl Drop for StoreProcess {
    fn drop(&mut self) {
        _ = self.kill();
    }
}
