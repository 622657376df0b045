//! How a host promotes a standby: with a file in the volume's directory, named after the owner's launch.
//!
//! Each standby makes that file for itself before it can claim, and keeps it locked until its instance or
//! its process ends. The file counts once the lock has gone, or it has the [`DeathMark`]. It holds its own
//! identity, so a copy of it promotes nobody. All this only prevents accidents: a host can always stop an owner.
//!
//! A launch with no room for the file posts a [`LockNotice`] too. A standby that has seen that is promoted when it ends.

use super::notice::LockNotice;
use super::{DirDisk, is_held_by_its_maker, no_threads, tell_host, with_signals_blocked};
use crate::death_mark::{DEAD, DeathMark, DeathWord};
use crate::{Error, Link, Options, Standby, StandbyControl, StandbyState, Volume};
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, UNIX_EPOCH};
use tallyguard_enclave::{Dir, Enclave};
use tallyguard_protocol::ids::{Hash, OwnerId};

const SUFFIX: &str = ".promotion";
/// It adds to each takeover. A notification would not come from another machine's file system.
const INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LENGTH: u64 = 64;

/// A file that promotes the standbys in a directory, from when this is dropped or its process ends.
#[derive(Debug)]
pub struct Promotion {
    locked: File,
}

impl Promotion {
    /// It is for taking over from `owner`, and replaces any other such file. It outlasts a power cut.
    ///
    /// # Errors
    /// The operating system's.
    pub fn prepare(dir: &Dir, owner: OwnerId) -> io::Result<Self> {
        let (names, temporary) = (dir.prepare_sync()?, format!("{}.promoting", Hash::random()));
        let mut file = dir.create(&temporary)?;
        // The standby may be another user. A confined enclave may set no mode, and keeps its umask's.
        let _ = file.set_permissions(Permissions::from_mode(0o644));
        let mut put_in_place = || {
            file.try_lock()?;
            file.write_all(&[&DeathWord::default(), identity(&file)?.as_bytes()].concat())?;
            file.sync_all()?;
            dir.rename(&temporary, &name(owner))
        };
        put_in_place().inspect_err(|_| drop(dir.remove(&temporary)))?;
        names.sync().map(|()| Self { locked: file })
    }

    fn is_given(dir: &Dir, name: &str) -> io::Result<bool> {
        let Some(file) = dir.open_if_regular(name)?.filter(is_released) else { return Ok(false) };
        Ok(io::read_to_string((&file).take(MAX_LENGTH))? == identity(&file)?)
    }

    /// The files that any later claim leaves without a use.
    fn released(dir: &Dir) -> Vec<String> {
        let mut names = dir.list().unwrap_or_default();
        names.retain(|name| {
            let owner = name.strip_suffix(SUFFIX).and_then(|it| it.parse::<OwnerId>().ok());
            owner.is_some() && dir.open(name).is_ok_and(|file| is_released(&file))
        });
        names
    }
}

/// A launch's own file, which it keeps trying to make for as long as this lives.
struct OwnPromotion {
    dir: Dir,
    me: OwnerId,
    mark: Mutex<Option<DeathMark>>,
    notice: OnceLock<LockNotice>,
}

impl OwnPromotion {
    /// Fails only for lack of a thread, since a launch on a full disk can still serve reads.
    fn start(dir: Dir, me: OwnerId) -> io::Result<Arc<Self>> {
        let own = Arc::new(Self { dir, me, mark: Mutex::default(), notice: OnceLock::new() });
        let Err(error) = own.make() else { return Ok(own) };
        own.notice.get_or_init(|| LockNotice::post(&own.dir, &name(me), 0));
        tell_host(format_args!(
            "standby: until this launch can write a file, only a standby that waits beside it will take over unless promoted: {error}"
        ));
        let weak = Arc::downgrade(&own);
        let retry = move || {
            while weak.upgrade().is_some_and(|own| own.make().is_err()) {
                std::thread::sleep(RETRY_INTERVAL);
            }
        };
        let thread = std::thread::Builder::new().name("volume-promote".into());
        with_signals_blocked(|| thread.spawn(retry)).map(|_| own)
    }

    fn make(&self) -> io::Result<()> {
        let mut mark = self.mark.lock().expect("no attempt panics");
        if mark.is_none() {
            let arm = |it: Promotion| with_signals_blocked(|| DeathMark::arm(it.locked));
            let armed = Promotion::prepare(&self.dir, self.me).and_then(arm);
            // Without its lock, the file would depose this launch.
            *mark = Some(armed.inspect_err(|_| drop(self.dir.remove(&name(self.me))))?);
        }
        Ok(())
    }
}

/// Reads up to the identity. An empty file may be about to be locked.
fn is_released(mut file: &File) -> bool {
    let mut word = DeathWord::default();
    file.read_exact(&mut word).is_ok() && (word == DEAD || !is_held_by_its_maker(file))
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
    let next = OwnPromotion::start(dir.clone(), me).map_err(no_threads)?;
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
    if opened.is_ok() {
        // Those files may have left the only room.
        let _ = next.make();
    }
    driver.tell(|state| state.instance.keep_until_the_end(next));
    opened
}

fn watch(dir: &Dir, standby: &StandbyControl, to_remove: &Sender<Vec<String>>) {
    let (mut told, mut promoted, mut noticed) = (None, None, None);
    let mut has_ended = |owner| match LockNotice::is_posted(dir, &name(owner)) {
        Ok(false) if noticed == Some(owner) => Ok(true),
        is_posted => {
            noticed = if let Ok(true) = is_posted { Some(owner) } else { noticed };
            Promotion::is_given(dir, &name(owner))
        }
    };
    for looks in [true, false].into_iter().cycle() {
        if looks {
            standby.keep_up();
        }
        match standby.state() {
            StandbyState::Following { epoch, owner } if epoch > 0 && promoted != Some(epoch) => {
                let is_given = owner.map_or(Ok(false), &mut has_ended);
                if let Ok(true) = is_given {
                    // Only a list from before the claim is sure to lack a successor's file.
                    let _ = to_remove.send(Promotion::released(dir));
                    standby.promote(*promoted.insert(epoch));
                } else if told.replace((epoch, is_given.is_ok())) != told {
                    tell_host(match is_given {
                        Ok(_) => format!(
                            "standby: ready to take over from epoch {epoch}\n\
                             standby: it waits for that owner to end in this directory; if the owner is \
                             gone or hangs, run `tallyguard volume promote`"
                        ),
                        Err(why) => format!("standby: cannot read the owner's promotion: {why}"),
                    });
                }
            }
            StandbyState::Over => return,
            _ => {}
        }
        std::thread::sleep(INTERVAL);
    }
}
