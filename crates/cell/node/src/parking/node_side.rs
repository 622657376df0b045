//! The core's side of its keeper. Nothing here waits for the keeper or the disk.

use crate::input::{Input, KeeperEvent};
use crate::keeper_link::KeeperLink;
use crate::log::{LogKeys, OpenedCheckpoint, read_vouched_with};
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;
use tallyguard_control::home::{self, HomeFile};
use tallyguard_enclave::Dir;
use tallyguard_node_core::{LogRecord, Node, ResumableLog};
use tallyguard_protocol::parking::{Parked, ToKeeper};
use tallyguard_protocol::token::Credentials;

/// Listens to one keeper at a time, and passes on all that it says.
pub struct KeeperListener {
    credentials: Arc<Credentials>,
    core: Arc<Mailbox<Input>>,
    current: Option<(UnixStream, JoinHandle<()>)>,
}

impl KeeperListener {
    pub fn new(credentials: Arc<Credentials>, core: Arc<Mailbox<Input>>) -> Self {
        Self { credentials, core, current: None }
    }

    /// First reads the earlier link to its end, since a baton may be waiting there.
    pub fn turn_to(&mut self, socket: Option<UnixStream>) {
        if let Some((earlier, thread)) = self.current.take() {
            earlier.shutdown(Shutdown::Both).ok();
            thread.join().expect("a panic ends the process");
        }
        let Some(socket) = socket else { return tell(&self.core, KeeperEvent::Absent) };
        tell(&self.core, KeeperEvent::Offered);
        match self.listen(socket) {
            Ok(current) => self.current = Some(current),
            Err(why) => tracing::warn!(%why, "cannot link to the keeper"),
        }
    }

    fn listen(&self, socket: UnixStream) -> io::Result<(UnixStream, JoinHandle<()>)> {
        let (copy, credentials, core) =
            (socket.try_clone()?, self.credentials.clone(), self.core.clone());
        let work = move || {
            match KeeperLink::initiate(&credentials, socket).map(Arc::new) {
                Ok(link) => {
                    tell(&core, KeeperEvent::Linked(link.clone()));
                    link.receive_all(|message| tell(&core, KeeperEvent::Heard(message)));
                }
                Err(why) => tracing::warn!(%why, "cannot link to the keeper"),
            }
            tell(&core, KeeperEvent::Absent);
        };
        Ok((copy, spawn("keeper link", work)?))
    }
}

fn tell(core: &Mailbox<Input>, event: KeeperEvent) {
    core.post(Input::Keeper(Box::new(event)));
}

pub struct KeeperSide {
    pub link: Option<Arc<KeeperLink>>,
    /// As it was read at the start, until the launch has resumed or joined.
    checkpoint: Option<OpenedCheckpoint<LogRecord>>,
    core: Arc<Mailbox<Input>>,
}

impl KeeperSide {
    pub fn new(core: Arc<Mailbox<Input>>, checkpoint: Option<OpenedCheckpoint<LogRecord>>) -> Self {
        Self { link: None, checkpoint, core }
    }

    pub fn hear<T>(&mut self, event: KeeperEvent, node: &mut Node<T>) {
        match event {
            KeeperEvent::Offered => node.expect_keeper(),
            KeeperEvent::Heard(message) => node.hear_keeper(message),
            KeeperEvent::Absent => {
                if self.link.take().is_some() {
                    tracing::warn!("lost the link to the keeper, so the node cannot park");
                }
                node.keeper_down();
            }
            KeeperEvent::Linked(link) => {
                tracing::info!(keeper = %link.peer.member, "linked to a keeper");
                node.keeper_up(link.peer);
                self.link = Some(link);
            }
            KeeperEvent::LogRead(parked, log) => node.take_log(parked, log.map(|log| *log)),
        }
    }

    /// Freeing a large one would hold up the core.
    pub fn drop_checkpoint(&mut self) {
        if let Some(checkpoint) = self.checkpoint.take() {
            spawn("old checkpoint", move || drop(checkpoint)).ok();
        }
    }

    /// With no link, it is lost.
    pub fn send(&self, message: &ToKeeper) {
        self.link.iter().for_each(|link| drop(link.send(message)));
    }

    pub fn read_log(&mut self, parked: Parked, dir: Dir, keys: LogKeys) {
        let core = self.core.clone();
        let tell = move |log| tell(&core, KeeperEvent::LogRead(parked, log));
        let (tell_later, checkpoint) = (tell.clone(), self.checkpoint.take());
        if spawn("parked log", move || tell_later(replay(parked, &dir, &keys, checkpoint))).is_err()
        {
            tell(None);
        }
    }
}

fn replay(
    Parked { member, log, .. }: Parked,
    dir: &Dir,
    keys: &LogKeys,
    checkpoint: Option<OpenedCheckpoint<LogRecord>>,
) -> Option<Box<ResumableLog>> {
    let started = Instant::now();
    let read = read_vouched_with(dir, keys, log, checkpoint, |all| ResumableLog::replay(all));
    let why = match read {
        Ok(Some(log)) => match home::find(dir, &keys.home()) {
            Ok(HomeFile::Here) => {
                let seconds = started.elapsed().as_secs_f64();
                tracing::info!(%member, seconds, "the disk holds just what the parked member left");
                return Some(Box::new(log));
            }
            Ok(HomeFile::Missing) => {
                "it has only a copy, or a log of release 0.6, which looks the \
                same. If this is the original, or that is emptied or gone for good, run \
                `tallyguard node --adopt-copy`"
                    .into()
            }
            Ok(HomeFile::Renumbered | HomeFile::Elsewhere) => {
                "it has only a copy, and the old disk would pass for the member's in a \
                recovery. Put that disk back. Or, once it is emptied or gone for good, run \
                `tallyguard node --adopt-copy`"
                    .into()
            }
            Err(why) => format!("cannot read its `.home` file: {why}"),
        },
        Ok(None) => "this release cannot replay it".into(),
        Err(why) => why.to_string(),
    };
    tracing::error!(%member, why, "cannot resume the parked member, since this disk lacks its log");
    None
}
