//! How a host promotes a standby: with a file in the volume's directory, named after the owner's epoch.
//!
//! A standby that has claimed makes that file for its own epoch, and keeps it locked until its instance
//! ends, or its process. The file counts once the lock has gone. It holds its own identity, so
//! a copy of it promotes nobody. All this only prevents accidents: a host can always stop an owner.

use super::{DirDisk, is_held_by_its_maker, no_threads, with_signals_blocked};
use crate::{Error, Link, Options, Volume};
use crate::{Standby, StandbyControl, StandbyState};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use tallyguard_enclave::{Dir, Enclave};

const SUFFIX: &str = ".promotion";
/// It adds to each takeover. A notification would not come from another machine's file system.
const INTERVAL: Duration = Duration::from_millis(5);
const MAX_LENGTH: u64 = 64;

/// A file that promotes the standbys in a directory, from when this is dropped or its process ends.
#[derive(Debug)]
pub struct Promotion {
    _locked: File,
}

impl Promotion {
    /// It is for taking over from the owner with this epoch, and replaces any other such file.
    ///
    /// # Errors
    /// The operating system's.
    pub fn prepare(dir: &Dir, epoch: u64) -> io::Result<Self> {
        dir.remove_if_present(&name(epoch))?;
        let mut file = dir.create(&name(epoch))?;
        file.try_lock()?;
        file.write_all(identity(&file)?.as_bytes())?;
        Ok(Self { _locked: file })
    }

    fn is_given(dir: &Dir, epoch: u64) -> io::Result<bool> {
        let file = dir.open(&name(epoch))?;
        let is_original = io::read_to_string((&file).take(MAX_LENGTH))? == identity(&file)?;
        Ok(is_original && !is_held_by_its_maker(&file))
    }

    fn remove_before(dir: &Dir, epoch: u64) -> io::Result<()> {
        let epoch_of = |name: &str| u64::from_str_radix(name.strip_suffix(SUFFIX)?, 16).ok();
        let listed = dir.list()?;
        let mut spent = listed.iter().filter_map(|it| epoch_of(it)).filter(|it| *it < epoch);
        spent.try_for_each(|it| dir.remove_if_present(&name(it)))
    }
}

fn name(epoch: u64) -> String {
    format!("{epoch:016x}{SUFFIX}")
}

fn identity(file: &File) -> io::Result<String> {
    file.metadata().map(|it| format!("{} {}\n", it.dev(), it.ino()))
}

pub(super) async fn stand_by(
    Enclave { credentials, dir, .. }: Enclave,
    disk: DirDisk,
    link: impl Link,
    options: Options,
) -> Result<Volume, Error> {
    let standby = Standby::start(credentials, disk, link, options)?;
    let (control, watched) = (standby.control(), dir.clone());
    let watcher = std::thread::Builder::new().name("volume-standby".into());
    with_signals_blocked(|| watcher.spawn(move || watch(&watched, &control)))
        .map_err(no_threads)?;
    let driver = standby.0.clone();
    let volume = standby.open().await?;
    match Promotion::prepare(&dir, volume.epoch()) {
        Ok(next) => driver.tell(|state| state.instance.until_the_end = Some(Box::new(next))),
        Err(error) => tell_host(&format!("no standby will take over unless promoted: {error}")),
    }
    // One that is left promotes nobody.
    let _ = Promotion::remove_before(&dir, volume.epoch());
    Ok(volume)
}

fn watch(dir: &Dir, standby: &StandbyControl) {
    let mut told = None;
    loop {
        match standby.state() {
            StandbyState::Loading => {}
            StandbyState::Following { epoch } => {
                if Promotion::is_given(dir, epoch).unwrap_or(false) {
                    standby.promote(epoch);
                } else if epoch > 0 && told.replace(epoch) != Some(epoch) {
                    tell_host(&format!("ready to take over from epoch {epoch}"));
                }
            }
            StandbyState::Over => return,
        }
        std::thread::sleep(INTERVAL);
    }
}

/// The program goes on whether or not its host reads this.
fn tell_host(news: &str) {
    let _ = io::stderr().write_all(format!("standby: {news}\n").as_bytes());
}
