//! How a host promotes a standby: with a file in the volume's directory, named after the owner's launch.
//!
//! Each standby makes that file for itself before it can claim, and keeps it locked until its instance or
//! its process ends. The file counts once the lock has gone. It holds its own identity, so a copy of it
//! promotes nobody. All this only prevents accidents: a host can always stop an owner.

use super::{DirDisk, is_held_by_its_maker, no_threads, with_signals_blocked};
use crate::{Error, Link, Options, Standby, StandbyControl, StandbyState, Volume};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_enclave::{Dir, Enclave};
use tallyguard_protocol::ids::OwnerId;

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
    /// It is for taking over from `owner`, and replaces any other such file. It outlasts a power cut.
    ///
    /// # Errors
    /// The operating system's.
    pub fn prepare(dir: &Dir, owner: OwnerId) -> io::Result<Self> {
        let names = dir.prepare_sync()?;
        dir.remove_if_present(&name(owner))?;
        let mut file = dir.create(&name(owner))?;
        file.try_lock()?;
        file.write_all(identity(&file)?.as_bytes())?;
        file.sync_data()?;
        names.sync().map(|()| Self { _locked: file })
    }

    fn is_given(dir: &Dir, name: &str) -> bool {
        let check = |file: File| {
            let is_original = io::read_to_string((&file).take(MAX_LENGTH))? == identity(&file)?;
            Ok(is_original && !is_held_by_its_maker(&file))
        };
        dir.open(name).and_then(check).unwrap_or(false)
    }

    /// The files that any later claim leaves without a use. An empty one may be about to be locked.
    fn unlocked(dir: &Dir) -> Vec<String> {
        let is_free = |file: File| {
            file.metadata().is_ok_and(|it| it.len() > 0) && !is_held_by_its_maker(&file)
        };
        let mut names = dir.list().unwrap_or_default();
        names.retain(|name| {
            let owner = name.strip_suffix(SUFFIX).and_then(|it| it.parse::<OwnerId>().ok());
            owner.is_some() && dir.open(name).is_ok_and(is_free)
        });
        names
    }
}

fn name(owner: OwnerId) -> String {
    format!("{owner}{SUFFIX}")
}

/// A device's number can change when the machine restarts.
fn identity(file: &File) -> io::Result<String> {
    let found = file.metadata()?;
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", found.ino(), born.unwrap_or_default().as_nanos()))
}

pub(super) async fn stand_by(
    Enclave { credentials, dir, .. }: Enclave,
    disk: DirDisk,
    link: impl Link,
    options: Options,
) -> Result<Volume, Error> {
    let me = credentials.identity().key.owner_id();
    let next = Promotion::prepare(&dir, me).inspect_err(|error| {
        tell_host(&format!("none will take over from this launch unless promoted: {error}"));
    });
    let standby = Standby::start(credentials, disk, link, options)?;
    let (control, driver, watched) = (standby.control(), standby.0.clone(), dir.clone());
    let (to_remove, spent) = mpsc::channel();
    let watcher = std::thread::Builder::new().name("volume-standby".into());
    with_signals_blocked(|| watcher.spawn(move || watch(&watched, &control, &to_remove)))
        .map_err(no_threads)?;
    let opened = standby.open().await;
    let spent = if opened.is_ok() { spent.try_iter().last() } else { Some(vec![name(me)]) };
    // One that is left promotes nobody.
    spent.iter().flatten().for_each(|name| drop(dir.remove(name)));
    driver.tell(|state| state.instance.keep_until_the_end(next));
    opened
}

fn watch(dir: &Dir, standby: &StandbyControl, to_remove: &Sender<Vec<String>>) {
    let (mut told, mut promoted) = (None, None);
    loop {
        match standby.state() {
            StandbyState::Following { epoch, owner } if epoch > 0 && promoted != Some(epoch) => {
                if owner.is_some_and(|owner| Promotion::is_given(dir, &name(owner))) {
                    // Only a list from before the claim is sure to lack a successor's file.
                    let _ = to_remove.send(Promotion::unlocked(dir));
                    standby.promote(*promoted.insert(epoch));
                } else if told.replace(epoch) != Some(epoch) {
                    tell_host(&format!("ready to take over from epoch {epoch}"));
                }
            }
            StandbyState::Over => return,
            _ => {}
        }
        std::thread::sleep(INTERVAL);
    }
}

/// The program goes on whether or not its host reads this.
fn tell_host(news: &str) {
    let _ = io::stderr().write_all(format!("standby: {news}\n").as_bytes());
}
