//! Joins a [`CopiesCore`] to a volume and to a network. It has no thread of its own.

use super::core::CopiesCore;
use super::links::{BlockTicket, CopiesOutput, StoreLinkId};
use crate::disk::{DiskOp, DiskResult, FileName, News};
use crate::instance::StoresWord;
use crate::{BlockAddress, Completion, Disk, Error, Inbox, Options};
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};
use std::{fmt, io};
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::token::Credentials;

/// A block that takes this long is asked of one more store. A healthy one in another zone takes a third of it.
const HEDGE_AFTER: Duration = Duration::from_millis(4);
/// And this much more for each byte, which is 100 MB a second.
const HEDGE_AFTER_A_BYTE: Duration = Duration::from_nanos(10);
/// Blocks that are read together wait for each other for this many doublings of that time.
const HEDGES_TOGETHER: usize = 4;

/// Carries one launch's messages to the stores of its group, and back.
///
/// It must deliver on a link only what the attested store on the dialled machine has sent, and in order.
/// Every call comes under the disk's lock, so none may block or use the inbox before it returns.
pub trait StoreNetwork: Send + Sync + 'static {
    /// Called once, before anything else. From then on, call [`StoreInbox::tick`] each
    /// [`BEAT_INTERVAL`](super::BEAT_INTERVAL).
    fn start(&self, inbox: StoreInbox);

    /// Tries once to reach the store on `machine`, and later reports that the link is up or down.
    ///
    /// # Errors
    /// If the attempt cannot even begin. It is then not reported.
    fn dial(&self, link: StoreLinkId, machine: PublicKey) -> io::Result<()>;

    /// Sends a message, or else later reports that the link is down. The disk bounds what is under way.
    fn send(&self, link: StoreLinkId, message: ToStore);

    /// Sends several at once, which can save a system call for each.
    fn send_all(&self, link: StoreLinkId, messages: &mut dyn Iterator<Item = ToStore>) {
        messages.for_each(|message| self.send(link, message));
    }

    /// Closes a link or gives up an attempt, after what has been sent if that costs no wait.
    fn hang_up(&self, link: StoreLinkId);

    /// Takes a line that the host's operator may want to see.
    fn report(&self, _line: fmt::Arguments) {}

    /// The instance has ended, and has hung up every link. Wipe any keys.
    fn stop(&self) {}
}

/// The disk of a volume whose manifest has copies. Give it to [`Volume::open`](crate::Volume::open) or
/// [`Standby::start`](crate::Standby::start). Such a standby holds no data, and takes over by itself once stores
/// in two zones miss the owner.
pub struct CopiesDisk(Arc<SharedCopies>);

struct SharedCopies {
    state: Mutex<CopiesState>,
    network: Box<dyn StoreNetwork>,
    volume: OnceLock<Inbox>,
    timeout: Duration,
}

struct CopiesState {
    core: CopiesCore,
    /// By lane.
    completions: [Option<Completion>; 3],
    readers: BTreeMap<BlockTicket, SyncSender<io::Result<Vec<u8>>>>,
    /// What the volume has yet to be told, which takes its lock.
    due: VecDeque<DueToVolume>,
    /// Some thread is telling it. Each answer can bring the next operation, so that must be a loop.
    is_telling: bool,
}

enum DueToVolume {
    Done(Completion, DiskResult),
    Word(StoresWord),
}

impl CopiesDisk {
    /// It dials the stores once the volume is opened. A read of a block fails after `options.timeout`.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if the launch's manifest has no copies.
    pub fn new(
        credentials: &Credentials,
        network: impl StoreNetwork,
        options: Options,
    ) -> Result<Self, Error> {
        let volume = CopiedVolume::of_launch(credentials)
            .ok_or_else(|| Error::BadLaunch("the manifest names no group of stores".into()))?;
        let state = Mutex::new(CopiesState {
            core: CopiesCore::new(&volume, credentials.identity().machine),
            completions: Default::default(),
            readers: BTreeMap::new(),
            due: VecDeque::new(),
            is_telling: false,
        });
        let (network, timeout) = (Box::new(network), options.timeout);
        Ok(Self(Arc::new(SharedCopies { state, network, volume: OnceLock::new(), timeout })))
    }
}

impl SharedCopies {
    fn lock(&self) -> MutexGuard<'_, CopiesState> {
        self.state.lock().expect("nothing panics while it holds the copies' state")
    }

    /// Carries out all that the core asks for, short of telling the volume.
    fn carry_out(&self, state: &mut CopiesState) {
        while let Some(output) = state.core.next_output() {
            match output {
                CopiesOutput::Send(link, message) => {
                    let more = std::iter::from_fn(|| state.core.next_message_on(link));
                    self.network.send_all(link, &mut std::iter::once(message).chain(more));
                }
                CopiesOutput::Dial(link, machine) => {
                    if self.network.dial(link, machine).is_err() {
                        state.core.link_down(link);
                    }
                }
                CopiesOutput::HangUp(link) => self.network.hang_up(link),
                CopiesOutput::Done(lane, result) => {
                    let done = state.completions[lane as usize].take();
                    state.due.push_back(DueToVolume::Done(done.expect("it was submitted"), result));
                }
                CopiesOutput::Word(word) => state.due.push_back(DueToVolume::Word(word)),
                CopiesOutput::Block(ticket, result) => {
                    state.readers.remove(&ticket).map(|reader| reader.try_send(result));
                }
                CopiesOutput::StandsBy { epoch } => {
                    self.network
                        .report(format_args!("standby: ready to take over from epoch {epoch}"));
                }
                CopiesOutput::Refused(machine, why) => {
                    self.network
                        .report(format_args!("the store on machine {machine:.16} refuses: {why}"));
                }
            }
        }
    }

    fn step(&self, input: impl FnOnce(&mut CopiesState)) {
        let mut state = self.lock();
        input(&mut state);
        self.carry_out(&mut state);
        if std::mem::replace(&mut state.is_telling, true) {
            return;
        }
        while let Some(due) = state.due.pop_front() {
            drop(state);
            match due {
                DueToVolume::Done(done, result) => done.finish(result),
                DueToVolume::Word(word) => {
                    self.volume.get().iter().for_each(|it| it.hear_stores(word))
                }
            }
            state = self.lock();
        }
        state.is_telling = false;
    }

    /// Like [`Self::step`], but it tells the volume nothing. Returns whether anything is left for that.
    fn step_alone(&self, input: impl FnOnce(&mut CopiesCore)) -> bool {
        let state = &mut *self.lock();
        input(&mut state.core);
        self.carry_out(state);
        !state.due.is_empty()
    }
}

impl Disk for CopiesDisk {
    fn attach(&self, volume: Inbox) {
        self.0.volume.get_or_init(|| volume);
        self.0.step(|_| {
            self.0.network.start(StoreInbox { shared: Arc::downgrade(&self.0), puts_off: false })
        });
    }

    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.step(|state| {
            let lane = done.lane;
            state.completions[lane as usize] = Some(done);
            state.core.submit(lane, op);
        });
    }

    fn note(&self, news: News) {
        let mut state = self.0.lock();
        state.core.note(news);
        self.0.carry_out(&mut state);
        if news == News::Ended {
            self.0.network.stop();
        }
    }

    fn writes_have_begun_to_wait(&self) {
        self.0.step(|_| {});
    }

    fn room(&self) -> u64 {
        self.0.lock().core.room()
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        let (started, (reader, answer)) = (Instant::now(), mpsc::sync_channel(1));
        let mut patience = HEDGE_AFTER + HEDGE_AFTER_A_BYTE * length;
        let mut state = self.0.lock();
        let ticket = state.core.read_block(file, offset, length, hash);
        state.readers.insert(ticket, reader);
        loop {
            self.0.carry_out(&mut state);
            drop(state);
            let left = self.0.timeout.saturating_sub(started.elapsed());
            if let Ok(result) = answer.recv_timeout(patience.min(left)) {
                return result;
            }
            state = self.0.lock();
            if left <= patience {
                state.readers.remove(&ticket);
                return answer.try_recv().unwrap_or_else(|_| Err(state.core.give_up(ticket)));
            }
            state.core.hedge(ticket);
            patience *= 2;
        }
    }

    fn never_hangs(&self) -> bool {
        true
    }

    fn can_read_together(&self) -> bool {
        true
    }

    fn read_together(&self, wanted: &[BlockAddress]) -> Vec<Option<Vec<u8>>> {
        let bytes = wanted.iter().fold(0_u32, |sum, it| sum.saturating_add(it.length));
        let mut patience = HEDGE_AFTER + HEDGE_AFTER_A_BYTE * bytes;
        let (mut blocks, mut state) = (vec![None; wanted.len()], self.0.lock());
        let mut awaited = Vec::from_iter(wanted.iter().enumerate().map(|(at, it)| {
            let ticket = state.core.read_block(it.file, it.offset, it.length, it.hash);
            let (reader, answer) = mpsc::sync_channel(1);
            state.readers.insert(ticket, reader);
            (at, ticket, answer)
        }));
        for hedges in 0..=HEDGES_TOGETHER {
            self.0.carry_out(&mut state);
            drop(state);
            let until = Instant::now() + patience;
            // The last comes last, so this thread mostly sleeps once.
            awaited.reverse();
            awaited.retain(|(at, _, answer)| {
                let result = answer.recv_timeout(until.saturating_duration_since(Instant::now()));
                result.map(|block| blocks[*at] = block.ok()).is_err()
            });
            if awaited.is_empty() {
                break;
            }
            (state, patience) = (self.0.lock(), 2 * patience);
            for &(_, ticket, _) in &awaited {
                if hedges < HEDGES_TOGETHER {
                    state.core.hedge(ticket);
                } else if state.readers.remove(&ticket).is_some() {
                    state.core.give_up(ticket);
                }
            }
        }
        blocks
    }
}

impl Drop for CopiesDisk {
    fn drop(&mut self) {
        self.note(News::Ended);
    }
}

/// Where a [`StoreNetwork`] delivers. The volume's next steps run on the calling thread. It does not keep
/// the volume alive, and ignores whatever concerns a link that has ended.
#[derive(Clone)]
#[cfg_attr(test, derive(Default))]
pub struct StoreInbox {
    shared: Weak<SharedCopies>,
    puts_off: bool,
}

impl StoreInbox {
    fn step(&self, input: impl FnOnce(&mut CopiesCore)) {
        match self.shared.upgrade() {
            Some(shared) if self.puts_off => _ = shared.step_alone(input),
            Some(shared) => shared.step(|state| input(&mut state.core)),
            None => {}
        }
    }

    /// An inbox that never waits for the volume, since it leaves the volume's steps to this one's [`Self::catch_up`].
    #[must_use]
    pub fn without_waiting(&self) -> Self {
        Self { shared: self.shared.clone(), puts_off: true }
    }

    /// The store at the far end has been attested.
    pub fn link_up(&self, link: StoreLinkId) {
        self.step(|core| core.link_up(link));
    }

    /// The link has broken, or could not be made.
    pub fn link_down(&self, link: StoreLinkId) {
        self.step(|core| core.link_down(link));
    }

    /// Takes the link's next message.
    pub fn receive(&self, link: StoreLinkId, message: FromStore) {
        self.step(|core| core.receive(link, message));
    }

    /// Sends the owner's beat. A standby takes over if these stop, and this can wait for a transaction. Where one
    /// may be long, use [`Self::beat`] instead.
    pub fn tick(&self) {
        self.step(CopiesCore::tick);
    }

    /// Like [`Self::tick`], but it never waits for the volume. If it returns true, have the thread that reads the
    /// main links call [`Self::catch_up`].
    ///
    /// While that thread may be waiting, this first calls `read`, which must deliver what has come on those links
    /// to the inbox that it is given. Otherwise no restarted store would be dialled, and sound ones would seem silent.
    #[must_use]
    pub fn beat(&self, read: impl FnOnce(&Self)) -> bool {
        let Some(shared) = self.shared.upgrade() else { return false };
        if shared.volume.get().is_some_and(Inbox::is_held) {
            read(&self.without_waiting());
        }
        shared.step_alone(CopiesCore::tick)
    }

    /// Tells the volume what has been left for it.
    pub fn catch_up(&self) {
        self.step(|_| {});
    }
}
