//! Keeps a seat's keeper running, brings it each node's link, and stores the end files that it gives up.

use crate::keeper_socket::{KeeperSockets, check_user};
use crate::node::NodeJob;
use crate::parked_sign::ParkedSign;
use crate::supervisor::STOP_GRACE;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tallyguard_control::data_dir::store_end;
use tallyguard_control::keeper::{EndFiles, KEEPER_SETTINGS, KeeperOrder, KeeperReport};
use tallyguard_control::settings::STOP_TIMEOUT;
use tallyguard_enclave::{Dir, channel};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_platform::Running;
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::manifest::SignedManifest;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Dropping it kills the keeper, and with it any member that is parked there.
pub struct KeeperSupervisor {
    /// A byte asks for an orderly stop, and a hang-up for a kill.
    stop: UnixStream,
    thread: Option<JoinHandle<()>>,
}

/// A keeper that runs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperState {
    pub pid: u32,
    pub parked: Vec<MemberId>,
}

/// Does the work of [`store_end_file`], perhaps in another process.
pub type StoreEnd = fn(&Path, &str, &[u8]) -> io::Result<()>;

pub fn store_end_file(data_dir: &Path, name: &str, sealed: &[u8]) -> io::Result<()> {
    let dir = Dir::at(data_dir)?;
    dir.remove_if_present(name)?;
    store_end(&dir, name, sealed)
}

struct KeeperHost<F> {
    job: NodeJob,
    store_end: StoreEnd,
    machine: PublicKey,
    listeners: Vec<UnixListener>,
    stop: UnixStream,
    show: F,
    /// The names of the end files that have reached the disk.
    stored: BTreeSet<String>,
    parked_sign: Option<ParkedSign>,
}

struct KeeperLaunch {
    enclave: Running,
    stdin: UnixStream,
}

impl KeeperSupervisor {
    /// Runs the keeper for the node of `job`, from the same image and manifest. It tries for as long
    /// as launches fail, and calls `show` at each change.
    pub fn start(
        job: NodeJob,
        store_end: StoreEnd,
        show: impl FnMut(Option<KeeperState>) + Send + 'static,
    ) -> Result<Self> {
        let mesh = MeshDir::open(&job.mesh)?;
        let machine = mesh.machine(&mesh.cell(Some(&job.cell))?.seat(job.seat)?.machine)?;
        let sockets = KeeperSockets::of(&job.data_dir, machine, &job.cell)?;
        // An earlier keeper's address outlives it in any child that its process was just starting.
        let listener = retry(STOP_GRACE, || {
            let taken = |why| unavailable!("another keeper runs for {:?} ({why})", job.data_dir);
            sockets.own.listen().map_err(taken)
        })?;
        let listeners = [listener].into_iter().chain(sockets.listen_at_aliases()).collect();
        let (stop, its_stop) = UnixStream::pair()?;
        its_stop.set_read_timeout(Some(RETRY_PAUSE))?;
        let host = KeeperHost {
            job,
            store_end,
            machine,
            listeners,
            stop: its_stop,
            show,
            stored: [].into(),
            parked_sign: None,
        };
        Ok(Self { stop, thread: Some(thread::Builder::new().spawn(move || host.run())?) })
    }

    /// Ends the members that are parked there, so that their logs are sealed, and stops the keeper.
    pub fn stop(mut self) -> io::Result<()> {
        self.stop.write_all(&[0])
    }
}

impl Drop for KeeperSupervisor {
    fn drop(&mut self) {
        self.stop.shutdown(Shutdown::Write).ok();
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the keeper's host does not panic");
        }
    }
}

impl<F: FnMut(Option<KeeperState>)> KeeperHost<F> {
    fn run(mut self) {
        let _span =
            tracing::info_span!("keeper", cell = %self.job.cell, seat = self.job.seat).entered();
        let mut last_problem = String::new();
        loop {
            let outcome = self.launch().and_then(|keeper| self.attend(&keeper));
            self.parked_sign = None;
            (self.show)(None);
            let Err(problem) = outcome.map_err(|error| format!("{error:#}")) else { return };
            if problem != last_problem {
                tracing::error!(problem, "the seat has no keeper; trying again");
            }
            last_problem = problem;
            if self.stop.read(&mut [0]).is_ok() {
                return;
            }
        }
    }

    fn launch(&self) -> Result<KeeperLaunch> {
        let manifest = SignedManifest::load(&self.job.manifest)?;
        let ((stdin, its_stdin), log) = (UnixStream::pair()?, self.job.open_log()?);
        stdin.set_read_timeout(Some(STOP_TIMEOUT))?;
        let stdio = [its_stdin.as_fd(), log.as_fd(), log.as_fd()];
        // It needs no directory, and must not keep the node's disk from being unmounted.
        let dir = &self.job.mesh;
        let enclave =
            self.job.launch_image(self.machine, &manifest, dir, KEEPER_SETTINGS, stdio)?;
        Ok(KeeperLaunch { enclave, stdin })
    }

    /// Fails if the keeper dies before it is told to stop. Nothing else may cost it its batons.
    fn attend(&mut self, keeper: &KeeperLaunch) -> Result<()> {
        loop {
            let sockets = [keeper.stdin.as_fd(), self.stop.as_fd()];
            let sockets = sockets.into_iter().chain(self.listeners.iter().map(AsFd::as_fd));
            let mut polled =
                Vec::from_iter(sockets.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            poll(&mut polled, None).ok();
            match polled.iter().position(|it| !it.revents().is_empty()) {
                Some(0) => match self.hear(keeper) {
                    Err(why) if why.kind() != ErrorKind::WouldBlock => {
                        return Err(why).context("the keeper has died, or its image has no keeper");
                    }
                    heard => {
                        if let Err(why) = self.store(heard.ok().flatten().unwrap_or_default()) {
                            tracing::error!(%why, "cannot store a member's end file");
                        }
                    }
                },
                Some(1) => {
                    if self.stop.read(&mut [0]).is_ok_and(|bytes| bytes > 0)
                        && let Err(why) = self.end(keeper, KeeperOrder::Stop)
                    {
                        tracing::warn!(%why, "the keeper did not stop in good order");
                    }
                    return Ok(());
                }
                Some(ready) => {
                    if let Err(why) = self.take_call(keeper, ready - 2) {
                        tracing::warn!(%why, "a call to the keeper failed");
                    }
                }
                None => {}
            }
        }
    }

    fn take_call(&mut self, keeper: &KeeperLaunch, listener: usize) -> io::Result<()> {
        let caller = check_user(self.listeners[listener].accept()?.0)?;
        caller.set_read_timeout(Some(RETRY_PAUSE))?;
        match channel::receive(&caller)? {
            (order @ KeeperOrder::Link, []) => {
                caller.set_read_timeout(None)?;
                channel::send(&keeper.stdin, &order, &[])?;
                channel::send(&keeper.stdin, &(), &[caller.as_fd()])
            }
            (order @ KeeperOrder::End(_), []) => {
                self.end(keeper, order)?;
                channel::send(&caller, &(), &[])
            }
            (KeeperOrder::Stop, []) => Err(io::Error::other("only a signal stops a keeper")),
        }
    }

    fn end(&mut self, keeper: &KeeperLaunch, order: KeeperOrder) -> io::Result<()> {
        channel::send(&keeper.stdin, &order, &[])?;
        loop {
            if let Some(mut files) = self.hear(keeper)? {
                // A recovery may have another disk now. Otherwise their logs may be long gone.
                files.retain(|(name, _)| order != KeeperOrder::Stop || !self.stored.contains(name));
                return self.store(files);
            }
        }
    }

    /// Takes one report, and returns any end files in it.
    fn hear(&mut self, keeper: &KeeperLaunch) -> io::Result<Option<EndFiles>> {
        match channel::receive(&keeper.stdin)? {
            (KeeperReport::Ended(files), []) => Ok(Some(files)),
            (KeeperReport::Holds(parked), []) => {
                let sign = self.parked_sign.take();
                self.parked_sign = (!parked.is_empty())
                    .then(|| sign.unwrap_or_else(|| ParkedSign::put_up(&self.job)));
                (self.show)(Some(KeeperState { pid: keeper.enclave.pid(), parked }));
                Ok(None)
            }
        }
    }

    /// Fails only if the disk hangs, which must not keep the seat's addresses from the next keeper.
    fn store(&mut self, files: EndFiles) -> io::Result<()> {
        for (name, sealed) in files {
            let (store, dir, file) = (self.store_end, self.job.data_dir.clone(), name.clone());
            let (finish, finished) = mpsc::channel();
            thread::Builder::new().spawn(move || finish.send(store(&dir, &file, &sealed)))?;
            let hangs =
                |_| io::Error::new(ErrorKind::TimedOut, format!("the disk hangs over {name}"));
            match finished.recv_timeout(STOP_GRACE).map_err(hangs)? {
                Ok(()) => _ = self.stored.insert(name),
                Err(why) => tracing::error!(%why, name, "cannot store a member's end file"),
            }
        }
        Ok(())
    }
}
