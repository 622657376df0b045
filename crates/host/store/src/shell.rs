//! The core and every socket. One of [the crew](crate::crew) at a time runs them.

use crate::agent_link::AgentLink;
use crate::history_file::StoreHistory;
use crate::links::{FarEnd, LinkTable, READ_SIZE};
use crate::metrics::StoreMetrics;
use crate::shares::WantedRoom;
use crate::workers::{DiskUser, ShellMail, StoreWorkers, WorkerNews};
use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_copies::{FromStore, HeadPosition, StoreMessage, ToStore};
use tallyguard_io::RateLimit;
use tallyguard_protocol::head_reader::HeadReader;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::store_link::{LinkError, LinkPeer, StoreLink};
use tallyguard_protocol::store_settings::{HostBriefing, StoreSettings};
use tallyguard_protocol::token::Credentials;
use tallyguard_store_core::{
    CoreSettings, JobTicket, LinkNumber, ShelfJob, ShelfReply, StoreCore, StoreInput, StoreOutput,
};

const LISTENER: Token = Token(0);
const MAIL: Token = Token(1);
const ALARM: Token = Token(2);
const AGENT: Token = Token(3);
const ACCEPTS_IN_A_TURN: usize = 16;
const MAX_EVENTS: usize = 16 << 10;
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);
/// A store that has just started takes no caller for this long, unless a cell has told it which machines are revoked.
const REVOCATIONS_PATIENCE: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct StoreShell {
    core: StoreCore,
    history: StoreHistory,
    credentials: Arc<Credentials>,
    briefing: HostBriefing,
    poll: Poll,
    /// None only during a poll.
    events: Option<Events>,
    alarm: OwnedFd,
    /// When that rings, unless it has.
    alarm_at: Option<Duration>,
    /// The latest job. It goes to a pool as soon as the thread has anything else to do.
    kept_job: Option<ShelfJob>,
    listener: TcpListener,
    may_accept: bool,
    links: LinkTable,
    agent: AgentLink,
    mail: ShellMail,
    workers: StoreWorkers,
    metrics: Arc<StoreMetrics>,
    buffer: Box<[u8]>,
    started: Instant,
    now: Duration,
    housekeeping_at: Duration,
    warnings: RateLimit,
}

fn number_of(token: Token) -> LinkNumber {
    LinkNumber(token.0 as u64)
}

fn token_of(link: LinkNumber) -> Token {
    Token(link.0 as usize)
}

impl StoreShell {
    pub fn new(
        credentials: Credentials,
        settings: &StoreSettings,
        core: CoreSettings,
        listener: std::net::TcpListener,
        disk: &DiskUser,
        history: StoreHistory,
        metrics: Arc<StoreMetrics>,
    ) -> io::Result<Self> {
        let (poll, credentials) = (Poll::new()?, Arc::new(credentials));
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let mail = ShellMail::new(poll.registry(), MAIL)?;
        let alarm = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), ALARM, Interest::READABLE)?;
        let mut reader = HeadReader::new(credentials.clone(), &Secret::random());
        reader.take_briefing(&settings.briefing);
        let mut core = StoreCore::new(core, Duration::ZERO);
        core.set_signer_serial(credentials.identity().signer_serial);
        core.take_briefing(&settings.briefing);
        core.remember_acks(history.acks());
        let mut shell = Self {
            core,
            history,
            credentials,
            briefing: settings.briefing.clone(),
            poll,
            events: Some(Events::with_capacity(MAX_EVENTS)),
            alarm,
            alarm_at: None,
            kept_job: None,
            listener,
            may_accept: true,
            links: LinkTable::new(AGENT),
            agent: AgentLink::new(reader, settings.agent, AGENT),
            workers: StoreWorkers::start(disk, &mail)?,
            mail,
            metrics,
            buffer: vec![0; READ_SIZE].into(),
            started: Instant::now(),
            now: Duration::ZERO,
            housekeeping_at: Duration::ZERO,
            warnings: RateLimit::new(10 * WARNING_INTERVAL, Instant::now()),
        };
        shell.give(StoreInput::Tick);
        shell.rest(false).map(|_| shell)
    }

    pub fn mail(&self) -> ShellMail {
        self.mail.clone()
    }

    /// It is readable whenever [`Self::poll`] has something to do.
    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Takes in all that has come. If the caller `may_leave`, it can be given a job to run and [finish](Self::finish).
    pub fn poll(&mut self, may_leave: bool) -> io::Result<Option<ShelfJob>> {
        let mut events = self.events.take().expect("a failed poll ends the store");
        loop {
            // Only a poll that began after this moment can show that nothing had come by then.
            let polled_at = self.started.elapsed();
            match self.poll.poll(&mut events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            self.now = self.started.elapsed();
            events.iter().for_each(|event| self.note(event));
            self.events = Some(events);
            self.turn(polled_at)?;
            return self.rest(may_leave);
        }
    }

    pub fn finish(
        &mut self,
        ticket: JobTicket,
        result: io::Result<ShelfReply>,
        may_leave: bool,
    ) -> io::Result<Option<ShelfJob>> {
        self.now = self.started.elapsed();
        self.give(StoreInput::Disk { ticket, result });
        self.flush();
        self.agent.send(self.poll.registry(), self.now);
        self.rest(may_leave)
    }

    /// Sets the alarm for whatever is left to do.
    fn rest(&mut self, may_leave: bool) -> io::Result<Option<ShelfJob>> {
        let has_more = self.may_accept || !self.links.ready.is_empty();
        let times = [self.core.wake_at(), self.agent.wake_at(), has_more.then_some(self.now)];
        let wake_at = times.into_iter().flatten().fold(self.housekeeping_at, Duration::min);
        if self.alarm_at.is_none_or(|at| wake_at < at) {
            self.alarm_at = Some(wake_at);
            // No time at all would turn it off.
            let wait = wake_at.saturating_sub(self.started.elapsed()).max(Duration::from_nanos(1));
            let it_value = wait.try_into().expect("housekeeping comes soon");
            let once = Itimerspec { it_value, it_interval: Default::default() };
            time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)?;
        }
        if !may_leave {
            self.pass_job_on();
        }
        Ok(self.kept_job.take())
    }

    fn pass_job_on(&mut self) {
        if let Some(job) = self.kept_job.take() {
            self.workers.use_disk(job);
        }
    }

    fn note(&mut self, event: &mio::event::Event) {
        match event.token() {
            LISTENER => self.may_accept = true,
            MAIL => {}
            ALARM => self.alarm_at = None,
            AGENT => self.agent.note(event),
            token => {
                let Some(link) = self.links.get(token) else { return };
                link.socket.note(event);
                if !link.socket.unsent.is_empty() {
                    self.links.unflushed.insert(token);
                }
                self.links.ready.insert(token);
            }
        }
    }

    fn turn(&mut self, polled_at: Duration) -> io::Result<()> {
        for news in self.mail.take() {
            match news {
                WorkerNews::Disk(ticket, result) => self.give(StoreInput::Disk { ticket, result }),
                WorkerNews::Greeted(token, outcome) => self.greeted(token, outcome),
                WorkerNews::Briefing(briefing) => {
                    self.agent.reader.take_briefing(&briefing);
                    self.core.take_briefing(&briefing);
                    self.briefing = briefing;
                    self.judge_the_export();
                }
                WorkerNews::DirectoryLost(error) => return Err(error),
            }
        }
        // Receipts leave before anything else takes the thread's time.
        self.flush();
        for token in self.links.take_ready() {
            self.pass_job_on();
            if self.hear(token).is_none() {
                self.drop_link(token);
            }
        }
        self.read_heads();
        if self.core.wake_at().is_some_and(|at| at <= polled_at) {
            self.give(StoreInput::Tick);
        }
        self.accept();
        if self.housekeeping_at <= self.now {
            self.housekeeping_at = self.now + HOUSEKEEPING_INTERVAL;
            self.may_accept = true;
            self.agent.reader.watch_revocations(self.now);
            self.links.overdue(self.now).into_iter().for_each(|token| self.drop_link(token));
            for load in self.links.beyond_their_share(self.now) {
                self.metrics.dropped_links.inc();
                self.warn("a link that takes up its machine's share is dropped", &load);
                self.drop_link(load.token);
            }
            let census = self.core.paced_census(self.now);
            self.metrics.publish(census, self.core.totals(), self.links.len());
        }
        self.flush();
        self.agent.send(self.poll.registry(), self.now);
        Ok(())
    }

    fn accept(&mut self) {
        self.may_accept &=
            self.agent.reader.has_heard_of_revocations() || REVOCATIONS_PATIENCE <= self.now;
        for _ in 0..ACCEPTS_IN_A_TURN {
            // After a lack of descriptors, the next housekeeping tries again.
            let Some(caller) = self.may_accept.then(|| self.listener.accept().ok()).flatten()
            else {
                return self.may_accept = false;
            };
            let link =
                StoreLink::accept(&self.credentials).with_signer_floor(self.briefing.signer_floor);
            _ = self.links.accept(caller, link, self.poll.registry(), self.now);
            self.links.crowding().into_iter().for_each(|token| self.drop_link(token));
        }
    }

    fn read_heads(&mut self) {
        let had_heard = self.agent.reader.has_heard_of_revocations();
        self.agent.receive(self.now);
        self.may_accept |= self.agent.reader.has_heard_of_revocations() != had_heard;
        if let Some(revoked) = self.agent.reader.next_revocations() {
            self.give(StoreInput::Revoked(revoked));
        }
        self.judge_the_export();
        while let Some(reading) = self.agent.reader.next_reading() {
            self.history.note_reading(&reading, self.core.lost_write(reading.volume));
            self.give(StoreInput::Head(reading));
        }
    }

    fn judge_the_export(&mut self) {
        self.core.set_export_is_old(self.agent.reader.is_export_old());
        while let Some((volume, is_suspect)) = self.agent.reader.next_arrival() {
            self.core.set_arrival_is_suspect(volume, is_suspect);
        }
        self.carry_out_all();
    }

    fn greeted(&mut self, token: Token, outcome: Result<StoreLink, LinkError>) {
        let Some(tcp) = self.links.get(token) else { return };
        let link = match outcome {
            Ok(link) => link,
            Err(error) => {
                self.warn("a handshake has failed", &error);
                return self.drop_link(token);
            }
        };
        let (peer, end) = (link.peer().cloned(), tcp.end);
        tcp.link = Some(link);
        tcp.take_output();
        self.links.unflushed.insert(token);
        self.links.ready.insert(token);
        let (end, input) = match (peer, end) {
            (None, _) => return,
            (Some(_), FarEnd::Peer(machine, _)) => {
                (FarEnd::Peer(machine, true), StoreInput::PeerUp(machine))
            }
            (Some(peer), _) => {
                let end =
                    if peer == LinkPeer::Visitor { FarEnd::Visitor } else { FarEnd::Attested };
                (end, StoreInput::Accepted { link: number_of(token), peer })
            }
        };
        self.links.set_end(token, end, self.now);
        self.give(input);
    }

    /// Reads a link once, and hands the core its messages. None means that the link has ended.
    fn hear(&mut self, token: Token) -> Option<()> {
        self.deliver(token)?;
        let tcp = self.links.get(token)?;
        let is_away = tcp.link.is_none() && tcp.end != FarEnd::Closing;
        if is_away || !tcp.socket.is_readable() || !tcp.may_be_heard() {
            return Some(());
        }
        let is_opening = matches!(tcp.end, FarEnd::Stranger | FarEnd::Peer(_, false));
        let Some(size) = self.links.read_size(token) else { return Some(()) };
        let tcp = self.links.get(token)?;
        let length = tcp.socket.read(&mut self.buffer[..size]).ok()?;
        tcp.has_read |= length > 0;
        let (bytes, has_more) = (&self.buffer[..length], tcp.socket.is_readable());
        if let Some(link) = tcp.link.take_if(|_| is_opening && length > 0) {
            self.workers.greet(token, Arc::downgrade(&tcp.life), link, bytes.to_vec());
        } else if let Some(link) = &mut tcp.link {
            link.receive(bytes).ok()?;
        }
        if has_more {
            self.links.ready.insert(token);
        }
        self.deliver(token)
    }

    fn deliver(&mut self, token: Token) -> Option<()> {
        while let Some(tcp) = self.links.get(token).filter(|it| it.may_be_heard())
            && let Some(bytes) = tcp.link.as_mut().and_then(StoreLink::next_message)
        {
            let (end, link, machine) = (tcp.end, number_of(token), tcp.machine());
            self.links.shares.note_message(token);
            let input = match end {
                FarEnd::Peer(machine, _) => FromStore::decode(&bytes)
                    .map(|message| StoreInput::FromPeer { machine, message }),
                _ => ToStore::decode(&bytes).map(|message| StoreInput::Request { link, message }),
            };
            if end == FarEnd::Visitor {
                self.links.set_end(token, end, self.now);
            }
            match input.inspect_err(|error| self.warn("a link is dropped", error)).ok()? {
                StoreInput::Request { message: ToStore::AskReceipts(heads), .. }
                    if end == FarEnd::Visitor =>
                {
                    let report =
                        |it: HeadPosition| self.history.report(it, self.core.lost_write(it.volume));
                    let reports = heads.into_iter().map(report).collect();
                    self.links.send(token, &FromStore::Receipts(reports));
                }
                StoreInput::Request {
                    message: request @ ToStore::Read { id, length, .. }, ..
                } if end == FarEnd::Attested => {
                    let wanted = WantedRoom::Read { id, length: length as usize, request };
                    match self.links.shares.ask(token, machine?, wanted) {
                        Some(wanted) => self.use_room(token, wanted),
                        None if self.links.shares.has_too_many_reads(token) => return None,
                        None => {}
                    }
                }
                input => self.give(input),
            }
        }
        Some(())
    }

    fn use_room(&mut self, token: Token, wanted: WantedRoom) {
        match wanted {
            WantedRoom::Message(_) => _ = self.links.ready.insert(token),
            WantedRoom::Read { request: message, .. } => {
                self.give(StoreInput::Request { link: number_of(token), message })
            }
        }
    }

    /// Sends what can be sent, and gives the room that is free to those who wait.
    fn flush(&mut self) {
        self.send_unsent();
        while let Some((token, wanted)) = self.links.shares.next_turn() {
            self.use_room(token, wanted);
            self.send_unsent();
        }
    }

    fn send_unsent(&mut self) {
        while let Some(token) = self.links.unflushed.pop_first() {
            let Some(tcp) = self.links.get(token) else { continue };
            let was_deaf = !tcp.may_be_heard();
            if tcp.flush().is_err() {
                self.drop_link(token);
                continue;
            }
            let unsent = tcp.socket.unsent.len();
            if was_deaf && tcp.may_be_heard() {
                self.links.ready.insert(token);
            }
            self.links.shares.note_unsent(token, unsent);
        }
    }

    fn drop_link(&mut self, token: Token) {
        match self.links.remove(token) {
            Some(FarEnd::Visitor | FarEnd::Attested) => {
                self.give(StoreInput::Closed { link: number_of(token) })
            }
            Some(FarEnd::Peer(machine, _)) => self.give(StoreInput::PeerDown(machine)),
            Some(FarEnd::Stranger | FarEnd::Closing) | None => {}
        }
    }

    fn give(&mut self, input: StoreInput) {
        self.core.handle(self.now, input);
        self.carry_out_all();
    }

    fn carry_out_all(&mut self) {
        while let Some(output) = self.core.next_output() {
            self.carry_out(output);
        }
    }

    fn carry_out(&mut self, output: StoreOutput) {
        match output {
            StoreOutput::Send { link, message } => {
                match message {
                    FromStore::Refused(why) => self.warn("a link is refused", &why),
                    FromStore::Bytes { id, .. } => {
                        self.links.shares.note_answer(token_of(link), id)
                    }
                    _ => {}
                }
                self.links.send(token_of(link), &message);
            }
            StoreOutput::Close(link) => {
                self.links.set_end(token_of(link), FarEnd::Closing, self.now)
            }
            StoreOutput::Dial(machine) => {
                let dialled = self.briefing.stores.0.get(&machine).and_then(|&address| {
                    let link = StoreLink::dial(&self.credentials, machine)
                        .with_signer_floor(self.briefing.signer_floor);
                    self.links.dial(machine, address, link, self.poll.registry()).ok()
                });
                if dialled.is_none() {
                    self.core.handle(self.now, StoreInput::PeerDown(machine));
                }
            }
            StoreOutput::ToPeer { machine, message } => {
                if let Some(&token) = self.links.dialled.get(&machine) {
                    self.links.send(token, &message);
                }
            }
            StoreOutput::HangUp(machine) => {
                if let Some(&token) = self.links.dialled.get(&machine) {
                    self.links.remove(token);
                }
            }
            StoreOutput::ReadHead { volume, ticket } => {
                self.history.note_question(volume.id(), ticket, self.core.last_ack(volume.id()));
                self.agent.reader.ask(&volume, ticket, self.now)
            }
            StoreOutput::ForgetHead(volume) => {
                self.history.forget(volume);
                self.agent.reader.forget(volume)
            }
            StoreOutput::Disk(job) => {
                self.pass_job_on();
                self.kept_job = Some(job);
            }
        }
    }

    fn warn(&mut self, what: &str, why: &dyn std::fmt::Display) {
        if !self.warnings.is_exceeded(Instant::now()) {
            self.warnings.charge(WARNING_INTERVAL, Instant::now());
            tracing::warn!(%why, "{what}");
        }
    }
}
