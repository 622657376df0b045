//! The threads that do what the shell must not wait for.

use crate::metrics::StoreMetrics;
use crate::volume_share::VolumeShares;
use mio::{Registry, Token, Waker};
use std::io;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Instant;
use tallyguard_io::spawn_pool;
use tallyguard_protocol::store_link::{LinkError, StoreLink};
use tallyguard_protocol::store_settings::HostBriefing;
use tallyguard_store_core::{JobTicket, Shelf, ShelfJob, ShelfOp, ShelfReply, VolumeOp};

/// As many syncs as may share one commit of the file system's journal.
const WRITERS: usize = 32;
const READERS: usize = 32;
/// Of either pool.
const THREADS_OF_A_VOLUME: usize = 16;
/// Beside those, for volumes that have no job running.
const FIRST_JOBS: usize = 16;
const GREETERS: usize = 2;

type HandshakeStep = (Token, Weak<()>, StoreLink, Vec<u8>);

/// What another thread has for the shell.
pub(crate) enum WorkerNews {
    Disk(JobTicket, io::Result<ShelfReply>),
    /// A link has taken a step of its handshake.
    Greeted(Token, Result<StoreLink, LinkError>),
    Briefing(HostBriefing),
    DirectoryLost(io::Error),
}

#[derive(Clone)]
pub(crate) struct ShellMail(Arc<(Mutex<Vec<WorkerNews>>, Waker)>);

impl ShellMail {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        Ok(Self(Arc::new((Mutex::default(), Waker::new(registry, token)?))))
    }

    pub fn post(&self, news: WorkerNews) {
        let mut waiting = self.0.0.lock().expect("a panic ends the process");
        waiting.push(news);
        let is_first = waiting.len() == 1;
        drop(waiting);
        if is_first {
            self.0.1.wake().expect("an eventfd takes every write");
        }
    }

    pub fn take(&self) -> Vec<WorkerNews> {
        std::mem::take(&mut self.0.0.lock().expect("a panic ends the process"))
    }
}

/// Runs a job on the calling thread.
#[derive(Clone)]
pub(crate) struct DiskUser {
    shelf: Arc<dyn Shelf + Send + Sync>,
    metrics: Arc<StoreMetrics>,
}

impl DiskUser {
    pub fn new(shelf: impl Shelf + Send + Sync + 'static, metrics: Arc<StoreMetrics>) -> Self {
        Self { shelf: Arc::new(shelf), metrics }
    }

    pub fn run(&self, ShelfJob { ticket, op }: ShelfJob) -> (JobTicket, io::Result<ShelfReply>) {
        let started = self.metrics.begin_job(Instant::now());
        let result = self.shelf.run(&op);
        self.metrics.end_job(started, op.syncs() > 0);
        if let (Err(error), ShelfOp::On(volume, _)) = (&result, &op) {
            tracing::warn!(%volume, %error, "the store's disk has failed an operation");
        }
        (ticket, result)
    }
}

pub(crate) struct StoreWorkers {
    writers: mpsc::Sender<ShelfJob>,
    readers: mpsc::Sender<ShelfJob>,
    greeters: mpsc::Sender<HandshakeStep>,
}

impl StoreWorkers {
    pub fn start(disk: &DiskUser, mail: &ShellMail) -> io::Result<Self> {
        let disk_pool = |name, threads| {
            let (disk, mail) = (disk.clone(), mail.clone());
            let shares = Arc::new(VolumeShares::new(THREADS_OF_A_VOLUME, threads));
            spawn_pool(
                name,
                threads + FIRST_JOBS,
                move |jobs: &mut dyn Iterator<Item = ShelfJob>| {
                    let run = |job| {
                        let (ticket, result) = disk.run(job);
                        mail.post(WorkerNews::Disk(ticket, result));
                    };
                    jobs.for_each(|job| shares.run(job, run));
                },
            )
        };
        let mail = mail.clone();
        let greet = move |jobs: &mut dyn Iterator<Item = HandshakeStep>| {
            // Callers can come faster than they are greeted, so the queue must lose those that were dropped.
            for (token, _, mut link, bytes) in jobs.filter(|it| it.1.strong_count() > 0) {
                let outcome = tallyguard_daemon::contain(|| link.receive(&bytes).map(|()| link));
                mail.post(WorkerNews::Greeted(
                    token,
                    outcome.unwrap_or(Err(LinkError::Unreadable)),
                ));
            }
        };
        Ok(Self {
            writers: disk_pool("writer", WRITERS)?,
            readers: disk_pool("reader", READERS)?,
            greeters: spawn_pool("greeter", GREETERS, greet)?,
        })
    }

    pub fn use_disk(&self, job: ShelfJob) {
        let pool = match job.op {
            ShelfOp::On(_, VolumeOp::Read { .. } | VolumeOp::Look) => &self.readers,
            _ => &self.writers,
        };
        pool.send(job).expect("a panic ends the process");
    }

    /// The link comes back as [`WorkerNews::Greeted`], unless its `life` has ended.
    pub fn greet(&self, token: Token, life: Weak<()>, link: StoreLink, bytes: Vec<u8>) {
        self.greeters.send((token, life, link, bytes)).expect("a panic ends the process");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::testbed::Testbed;
    use tallyguard_store_core::MemoryShelf;

    #[test]
    fn no_caller_is_greeted_once_it_has_been_dropped() {
        let (bed, poll) = (Testbed::new(1), mio::Poll::new().unwrap());
        let store = bed.launch_store(&bed.paper_cell().charter, 0);
        let mail = ShellMail::new(poll.registry(), Token(0)).unwrap();
        let disk = DiskUser::new(MemoryShelf::default(), Arc::new(StoreMetrics::default()));
        let (workers, life) = (StoreWorkers::start(&disk, &mail).unwrap(), Arc::new(()));
        workers.greet(Token(1), Weak::new(), StoreLink::accept(&store), vec![0]);
        workers.greet(Token(2), Arc::downgrade(&life), StoreLink::accept(&store), vec![0]);
        // Each thread lets go of the mail once its queue is empty.
        drop(workers);
        while Arc::strong_count(&mail.0) > 1 {
            std::thread::yield_now();
        }
        assert!(matches!(mail.take()[..], [WorkerNews::Greeted(Token(2), _)]));
    }
}
