//! The core's side of its disk. Nothing here waits for the disk, and no error of it ends the node.

mod caretaker;
mod data_path;
mod host;
mod room;
mod seat_lock;

pub use host::tell_host;
pub use seat_lock::lock;

use crate::input::{DiskEvent, Input};
use crate::log::{
    CellLabel, EndSealer, LogEvent, LogHandle, LogJob, LogKeys, OldLogStays, SeatMarker,
};
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::stopping::OpenLog;
use caretaker::{Caretaker, Chore};
use data_path::DataPath;
use seat_lock::SeatLock;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};
use tallyguard_control::settings::JOINED;
use tallyguard_enclave::Dir;
use tallyguard_node_core::{LogRecord, Node, RecordUpdate, Retention};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{CellId, MemberId};
use tallyguard_protocol::parking::Parked;
use tallyguard_protocol::token::Credentials;

/// The peers may go unread during a sync that is shorter than this.
const QUICK: Duration = Duration::from_millis(2);
/// A disk that finishes no write for this long is named as hung.
const HUNG: Duration = Duration::from_secs(1);
/// A checkpoint gets this much longer for each volume, which allows for 25 MB a second.
const CHECKPOINT_PER_VOLUME: Duration = Duration::from_micros(5);
/// A longer gap between turns means that this process was not running, not that its disk wasn't.
const LONGEST_STEP: Duration = Duration::from_millis(20);
/// A disk with nothing to write is tried this often, or a rollout would count on one that has failed.
const PROBE_PERIOD: Duration = Duration::from_secs(1);
const SIZING_PERIOD: Duration = Duration::from_secs(1);
/// From this level on, no node of release 0.4 needs to read the log.
const BLOCKS_LEVEL: u8 = 5;

/// Runs on the log's thread with the records that a sync appended, before the core hears of it.
pub type AfterSync = Box<dyn FnMut(&[LogRecord]) + Send>;

pub struct NodeDisk {
    dir: Dir,
    path: DataPath,
    /// Where a parked member's log was last read, until this launch has a log.
    parked_in: Option<Dir>,
    marker: SeatMarker,
    member: MemberId,
    /// Until the log's thread takes it.
    after_sync: Option<AfterSync>,
    core: Arc<Mailbox<Input>>,
    metrics: Arc<Metrics>,
    chores: Sender<Chore>,
    /// It comes once the launch knows which member it is.
    log: Option<(LogHandle<LogRecord>, CellLabel)>,
    /// This turn's jobs, which will share a sync.
    batch: Vec<LogJob<LogRecord>>,
    uses_blocks: bool,
    issued: u64,
    synced: u64,
    /// The sequence number of the last checkpoint that the log waits for, and how long that may
    /// take.
    checkpoint: (u64, Duration),
    /// How long the disk has had work and finished none.
    waited: Duration,
    /// How long its last sync took.
    last_wait: Duration,
    /// When a disk that stays idle is tried. None while that is under way.
    next_probe: Option<Instant>,
    last_turn: Instant,
    next_sizing: Instant,
    segment_budget: u64,
    /// Why the log is dropping records.
    failure: Option<io::Error>,
    /// The fault, and whether the log had failed.
    shown: (Option<DiskFault>, bool),
    /// It has been given another directory, and has not yet said that it relies on that one.
    is_moving: bool,
    /// What the core was last told.
    is_resumable: bool,
}

impl NodeDisk {
    pub fn start(
        (dir, lock): (Dir, SeatLock),
        lack_of_room: Option<io::Error>,
        credentials: &Arc<Credentials>,
        after_sync: AfterSync,
        core: Arc<Mailbox<Input>>,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let me = credentials.identity();
        let marker = SeatMarker::new(&credentials.sealing_key, me.machine);
        let lacks_room = lack_of_room.is_some();
        lack_of_room.into_iter().for_each(|why| core.post(Input::Disk(DiskEvent::Failed(why))));
        let chores = Caretaker {
            lacks_room,
            dir: dir.clone(),
            lock,
            offered: None,
            marker: marker.clone(),
            core: core.clone(),
            metrics: metrics.clone(),
        }
        .start()?;
        host::listen(chores.clone(), credentials.clone(), core.clone())?;
        Ok(Self {
            dir,
            parked_in: None,
            path: DataPath::default(),
            marker,
            member: me.key.member_id(),
            after_sync: Some(after_sync),
            core,
            metrics,
            chores,
            log: None,
            batch: Vec::new(),
            uses_blocks: false,
            issued: 0,
            synced: 0,
            checkpoint: (0, Duration::ZERO),
            waited: Duration::ZERO,
            last_wait: Duration::MAX,
            next_probe: Some(Instant::now()),
            last_turn: Instant::now(),
            next_sizing: Instant::now(),
            segment_budget: u64::MAX,
            failure: None,
            shown: (None, false),
            is_moving: false,
            is_resumable: false,
        })
    }

    pub fn dir_for_parked_log(&mut self) -> Dir {
        self.parked_in.insert(self.dir.clone()).clone()
    }

    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    pub fn open_log(
        &mut self,
        credentials: &Credentials,
        cell: &CellCertificate,
        resumed: Option<Parked>,
    ) -> io::Result<OpenLog> {
        let (core, metrics) = (self.core.clone(), self.metrics.clone());
        let mut after_sync = self.after_sync.take().expect("a launch has one log");
        let tell = move |event: LogEvent<LogRecord>| {
            core.post_and_stand_in(Input::Disk(match event {
                LogEvent::Synced { sequence_number, started, appended, moves } => {
                    after_sync(appended);
                    let took = started.elapsed();
                    metrics.sync_seconds.observe(took.as_secs_f64());
                    DiskEvent::Synced { sequence_number, took, moves }
                }
                LogEvent::Failed(error) => DiskEvent::Failed(error),
                LogEvent::WantsCheckpoint => DiskEvent::WantsCheckpoint,
                LogEvent::Working => DiskEvent::Working,
            }))
        };
        self.member = resumed.map_or(self.member, |parked| parked.member);
        let keys = LogKeys::new(&credentials.sealing_key, cell, self.member)
            .at_hop(resumed.map_or(0, |parked| parked.hop));
        let end = EndSealer::new(&keys);
        let inherited = resumed.zip(self.parked_in.take());
        let first = inherited.as_ref().map_or(&self.dir, |(_, dir)| dir).clone();
        let log = LogHandle::start(first, keys, self.marker.clone(), tell)?;
        let (note, check) = (log.note().clone(), Arc::new(log.checker()));
        self.log = Some((log, CellLabel::new(cell)));
        if let Some((parked, dir)) = inherited {
            note.inherit(parked.log, dir.clone());
            if !dir.is_named_as(&self.dir) {
                self.move_log();
            }
        }
        Ok(OpenLog { note, check, parcel: end.parcel(), end, core: self.core.clone() })
    }

    fn move_log(&mut self) {
        if let Some((log, _)) = &self.log {
            log.move_to(self.dir.clone());
            self.path.note_move();
        }
    }

    pub fn write(&mut self, sequence_number: u64, record: LogRecord) {
        self.issued = sequence_number;
        self.batch.push(match record.checkpoint_volumes() {
            Some(volumes) => {
                self.checkpoint = (sequence_number, CHECKPOINT_PER_VOLUME * volumes as u32);
                LogJob::Replace { sequence_number, record }
            }
            None => LogJob::Append { sequence_number, record },
        });
    }

    /// Whether a sync is under way, on a disk that has just been quick.
    pub fn ends_a_sync_soon(&self) -> bool {
        self.synced < self.issued && self.waited.max(self.last_wait) < QUICK
    }

    pub fn compact(&mut self, checkpoint: LogRecord) {
        self.batch.push(LogJob::Compact(checkpoint));
    }

    pub fn store_records(&mut self, update: RecordUpdate) {
        self.batch.push(LogJob::StoreRecords(Box::new(update)));
    }

    pub fn flush<T>(&mut self, node: &mut Node<T>) {
        if !self.batch.is_empty() {
            let (log, _) = self.log.as_ref().expect("admission comes before any write");
            if !self.uses_blocks && node.cell_level() >= BLOCKS_LEVEL {
                self.uses_blocks = true;
                log.use_blocks();
                // Frames with trailers cannot be repaired, so a checkpoint soon takes their place.
                if !matches!(self.batch[0], LogJob::Replace { .. }) {
                    node.compact_log();
                }
            }
            log.submit(std::mem::take(&mut self.batch));
        }
    }

    /// Another identity may yet need its logs for a recovery of its own, so those stay. So does a log that
    /// a partial plan has not `read`, which is the only evidence of any writes that the plan lost. The plan
    /// was made `from` one identity, and says nothing of the logs that an earlier plan may have lacked.
    pub fn forget_predecessors(&self, from: Option<CellId>, read: Option<Vec<MemberId>>) {
        let (cell, me) = (self.cell(), self.member);
        self.ask(Chore::Delete(Box::new(move |file| {
            let is_unread = read.as_ref().is_some_and(|read| !read.contains(&file.member))
                || from.is_some_and(|from| cell.is_past_the_successor_of(file.cell, from));
            cell.continues(file.cell) && file.member != me && !(is_unread && file.cell != cell)
        })));
        tell_host(JOINED);
    }

    /// `except` has this member.
    pub fn forget_launches(&self, except: Vec<MemberId>) {
        let cell = self.cell();
        self.ask(Chore::Delete(Box::new(move |file| {
            file.cell == cell && !except.contains(&file.member)
        })));
    }

    fn cell(&self) -> CellLabel {
        self.log.as_ref().expect("only a member forgets logs").1
    }

    fn ask(&self, chore: Chore) {
        self.chores.send(chore).expect("the caretaker runs for as long as the process");
    }

    pub fn hear<T>(&mut self, event: DiskEvent, node: &mut Node<T>) {
        match event {
            DiskEvent::Synced { sequence_number, took, moves } => {
                assert!(
                    sequence_number <= self.issued,
                    "a sync covers only what was written before it"
                );
                self.synced = sequence_number;
                (self.waited, self.last_wait) = (Duration::ZERO, took);
                self.next_probe = Some(self.last_turn + PROBE_PERIOD);
                self.path.note_sync(sequence_number, moves);
            }
            DiskEvent::Failed(error) => self.failure = Some(error),
            DiskEvent::WantsCheckpoint => node.rewrite_log(),
            DiskEvent::Working => self.failure = None,
            DiskEvent::PathChanged(change) => self.path.note_change(change),
            DiskEvent::Moved { to } => {
                (self.dir, self.is_moving) = (to, true);
                self.move_log();
            }
            DiskEvent::Followed(change) => self.path.note_followed(change),
        }
        if let Some(sequence_number) = self.path.take_sync() {
            if std::mem::take(&mut self.is_moving) {
                tracing::info!(
                    dir = %self.dir.path().display(),
                    "the node may ack on its new directory from now on, so any log in the old one \
                     is out of date"
                );
            }
            node.synced(sequence_number);
        }
        self.show_fault(node);
    }

    /// Call once each turn.
    pub fn review<T>(&mut self, now: Instant, node: &mut Node<T>) {
        let step = now - std::mem::replace(&mut self.last_turn, now);
        if self.synced < self.issued || self.next_probe.is_none() {
            self.waited += step.min(LONGEST_STEP);
            self.show_fault(node);
        } else if self.synced > 0 && self.next_probe.take_if(|due| *due <= now).is_some() {
            self.batch.push(LogJob::Probe { sequence_number: self.synced });
        }
        // Only a failure ends that, so a sound log's gate is left to its own thread.
        if !self.is_resumable || self.failure.is_some() {
            self.is_resumable = self.log.as_ref().is_some_and(|(log, _)| log.note().is_resumable());
            node.set_log_is_resumable(self.is_resumable);
        }
        if now >= self.next_sizing {
            self.next_sizing = now + SIZING_PERIOD;
            let volumes = node.status().view.map_or(0, |view| view.volumes);
            self.metrics.disk.needed_bytes.set(room::needed(Retention::default(), volumes) as i64);
            self.segment_budget = room::segment_budget(Retention::default(), volumes);
            // The checkpoint that was to follow the change to blocks may have been skipped.
            let is_unnoted = |(log, _): &(LogHandle<_>, _)| log.note().is_blank();
            if self.uses_blocks && self.synced > 0 && self.log.as_ref().is_some_and(is_unnoted) {
                node.compact_log();
            }
        }
        // The core counts records, and knows nothing of sectors, copies or empty frames.
        if self.log.as_ref().is_some_and(|(log, _)| log.take_segment_bytes() >= self.segment_budget)
        {
            node.compact_log();
        }
    }

    fn show_fault<T>(&mut self, node: &mut Node<T>) {
        let (checkpoint, extra) = self.checkpoint;
        let limit = if self.synced < checkpoint { HUNG + extra } else { HUNG };
        let hung = (self.waited > limit).then_some(DiskFault::Hung);
        let astray = self.path.leads_elsewhere().then_some(DiskFault::Lost);
        let fault = self.failure.as_ref().map(fault_of).or(astray).or(hung);
        let shown = fault.or(node.slowness());
        let now = (shown, self.failure.is_some());
        if std::mem::replace(&mut self.shown, now) == now {
            return;
        }
        node.set_disk_fault(fault);
        self.metrics.disk.show_fault(shown);
        let (dir, error) =
            (self.dir.path().display(), self.failure.as_ref().map(tracing::field::display));
        match shown {
            Some(fault @ DiskFault::Slow) => {
                tracing::warn!(%dir, "the node counts as unhealthy, because {fault}")
            }
            Some(fault @ DiskFault::OldLog) => {
                tracing::error!(%dir, error, "the node acks nothing, because {fault}")
            }
            Some(DiskFault::Lost) if self.failure.is_none() => tracing::warn!(
                %dir,
                "the node acks late or not at all, because the data path no longer leads to its \
                 directory; it goes on by itself once it can follow that path"
            ),
            Some(fault) => tracing::error!(
                %dir,
                error,
                "the node acks late or not at all, because {fault}; it keeps its memory and \
                 resumes by itself once the directory takes writes, so mend that and do not \
                 restart it"
            ),
            None => tracing::info!(%dir, "the disk holds the node's whole log again"),
        }
    }
}

fn fault_of(error: &io::Error) -> DiskFault {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            DiskFault::Full
        }
        ErrorKind::NotFound => DiskFault::Lost,
        _ if error.get_ref().is_some_and(|it| it.is::<OldLogStays>()) => DiskFault::OldLog,
        _ => DiskFault::Failing,
    }
}
