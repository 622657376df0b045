//! One thread's loop: sleep until something is due, take it all in, send what came of it.

use super::Setup;
use super::boots::{Launch, Reason};
use super::disks::Disk;
use super::host_faults::HostStep;
use super::network::Network;
use super::port::{Address, Event, Mailbox};
use super::program::Program;
use super::real_stores::{LinkEnd, RealStores};
use super::score::{Home, Score};
use super::stores::{LinkEvent, Stores};
use super::timers::{Alarm, Timers};
use crate::traffic::Traffic;
use crate::witness::{History, Witness};
use mio::{Events, Poll, Token};
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags};
use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tallyguard_adversary::net::Captured;
use tallyguard_sdk::Error;
use tallyguard_store_core::LinkNumber;

const BELL: Token = Token(0);
/// A shard with something due sooner than this naps, and takes one turn in this time. It then need
/// not be woken for each packet, which would cost the sender and itself more than the packet does.
const GRAIN: Duration = Duration::from_micros(100);
/// A shard that is behind still reads its sockets after this many arrivals.
const ARRIVALS_PER_TURN: usize = 256;
/// Chores get this much of a turn, or one chore does. A step of a boot costs as much as 30 writes.
const CHORES_A_TURN: Duration = Duration::from_micros(300);
/// A shard whose turn has taken longer than this is behind, and leaves its chores.
const LONG_TURN: Duration = Duration::from_millis(4);
/// But never for longer than this, so that boots end under any load.
const LONGEST_NEGLECT: Duration = Duration::from_millis(20);
/// Boots that are not measured are paced, so that none of them times out in a queue.
const UNMEASURED_BOOTS_AT_ONCE: usize = 128;

pub struct Shard<'a> {
    pub programs: Vec<Program>,
    /// From a program's number to its slot.
    pub slots: FxHashMap<usize, usize>,
    pub traffic: Traffic,
    /// When the warm-up starts, once that is known.
    pub start: Option<Duration>,
    pub cx: Context<'a>,
    poll: Poll,
    /// When the last turn began.
    woke: Duration,
    chores_done: Duration,
    events: Events,
    mail: Vec<(Address, Event)>,
    /// Steps of faults that are due. Each takes milliseconds, and a zone's come all at once.
    host_steps: VecDeque<HostStep>,
}

/// Costly work for programs that boot or fail. Real programs do it on their own machines, so it
/// must not hold up the calls of those that only share a thread with them here.
pub enum Chore {
    /// Gives a booting instance what has come for it.
    Boot(Address, Captured),
    /// Gives a booting instance what has come from its stores.
    Links(Address),
    /// Tells an instance that the host at the far end of a link is back, and has forgotten that link.
    BreakLink(LinkEnd),
    /// Tells a store the same of a program's host.
    HangUp(usize, LinkNumber),
    /// Hashes the copies of the volume in this slot.
    Audit(usize),
    /// Follows the script of the program in this slot.
    Script(usize),
}

/// All of a shard that its programs act on.
pub struct Context<'a> {
    pub setup: &'a Setup<'a>,
    pub now: Duration,
    pub mailbox: Arc<Mailbox>,
    pub network: Network,
    pub stores: Stores,
    /// Whether each home of a volume with copies should run an instance.
    pub keeps_standbys: bool,
    pub timers: Timers,
    pub witness: Witness,
    pub score: Score,
    pub rng: SmallRng,
    pub chores: VecDeque<Chore>,
    pub launches: VecDeque<Launch>,
    pub booting: usize,
    /// How many copies of disks have been made.
    pub copies: u64,
    /// When a boot or a script last got anywhere, and why a boot last did not.
    pub last_progress: Duration,
    pub last_stall: Option<Error>,
    /// Room for the value that is being written.
    pub value: Vec<u8>,
    failure: Option<io::Error>,
}

impl Context<'_> {
    pub fn timeout(&self) -> Duration {
        self.setup.plan.workload.fleet.timeout_s.0
    }

    pub fn read_clock(&mut self) -> Duration {
        self.now = self.setup.now();
        self.now
    }

    pub fn violation(&mut self, program: usize, what: impl Display) {
        self.score.results.violations.add(format!("program {program}: {what}"));
    }

    /// Ends the run: this machine cannot carry it out.
    pub fn fail(&mut self, error: io::Error) {
        self.failure.get_or_insert(error);
    }

    /// An owner has claimed again in place, after a recovery.
    pub fn note_renewal(&mut self) {
        if let Some(end) = *self.setup.signals.recovery_applied() {
            let boots = &mut self.score.results.boots;
            boots.storm = boots.storm.max(self.now.saturating_sub(end));
        }
    }

    pub fn note_boot(&mut self, reason: Reason, due: Duration, opened: Duration) {
        self.last_progress = self.now;
        self.setup.signals.booted.fetch_add(1, Relaxed);
        let boots = &mut self.score.results.boots;
        if reason.is_measured() {
            boots.ok.record(opened - due);
        }
        if let Reason::Return { outage_end: Some(end) }
        | Reason::Recovered { outage_end: Some(end), .. } = reason
        {
            boots.storm = boots.storm.max(opened.saturating_sub(end));
        }
    }
}

impl<'a> Shard<'a> {
    pub fn new(setup: &'a Setup<'a>, hosts: &[usize]) -> io::Result<Self> {
        let workload = &setup.plan.workload;
        let mut programs = Vec::new();
        for (index, &host) in hosts.iter().enumerate() {
            for number in workload.programs_on(host) {
                let disk = match workload.has_copies() {
                    true => Disk::Modelled(Default::default()),
                    false => setup.disks.open(&number.to_string())?,
                };
                let home = Home { host: index, cell: setup.cell_of(number) };
                programs.push(Program::new(
                    number,
                    programs.len(),
                    home,
                    disk,
                    workload.has_copies(),
                ));
            }
        }
        // By default the kernel may add 50 µs to each sleep, and so to each arrival and each sync.
        rustix::thread::set_current_timer_slack(std::num::NonZero::new(1))?;
        let poll = Poll::new()?;
        let history =
            setup.history.clone().map(|(file, every)| History::new(file, setup.run, every));
        let mailbox = Mailbox::new(mio::Waker::new(poll.registry(), BELL)?);
        let mut cx = Context {
            setup,
            now: setup.now(),
            network: Network::new(setup, hosts, poll.registry().try_clone()?, BELL.0 + 1),
            stores: Stores::new(setup, hosts, poll.registry(), &mailbox)?,
            mailbox,
            keeps_standbys: true,
            timers: Timers::default(),
            witness: Witness::new(history, setup.journal.clone()),
            score: Score::new(hosts.len(), setup.site.cells.len(), workload.fleet.timeout_s.0),
            rng: workload.rng("shard", hosts[0]),
            chores: VecDeque::new(),
            launches: VecDeque::new(),
            booting: 0,
            copies: 0,
            last_progress: setup.now(),
            last_stall: None,
            value: Vec::new(),
            failure: None,
        };
        (0..cx.stores.hosts.len()).for_each(|host| cx.start_store(host));
        cx.stores.real.iter().for_each(RealStores::settle);
        Ok(Self {
            slots: programs.iter().map(|program| (program.number, program.slot)).collect(),
            programs,
            traffic: Traffic::new(setup.plan, hosts),
            start: None,
            cx,
            poll,
            woke: Duration::ZERO,
            chores_done: Duration::ZERO,
            events: Events::with_capacity(1024),
            mail: Vec::new(),
            host_steps: VecDeque::new(),
        })
    }

    /// Sleeps until `limit` at the latest, and then does what is due.
    pub fn turn(&mut self, limit: Duration) -> io::Result<()> {
        self.sleep(limit)?;
        let now = self.cx.read_clock();
        self.woke = now;
        self.cx.network.receive(self.cx.setup, &self.cx.mailbox, now);
        self.cx.turn_stores();
        while let Some(alarm) = self.cx.timers.take_due(now) {
            match alarm {
                Alarm::Instance(to, event) => {
                    self.programs[to.slot].handle(to.instance, event, &mut self.cx)
                }
                Alarm::Script(slot) => self.cx.chores.push_back(Chore::Script(slot)),
                Alarm::Homes(slot) => self.programs[slot].staff_homes(&mut self.cx),
                Alarm::Host(step) => self.host_steps.push_back(step),
            }
        }
        self.deliver_mail()?;
        self.take_arrivals();
        self.deliver_mail()?;
        if self.has_chores() {
            self.do_chores()?;
        }
        self.cx.failure.take().map_or(Ok(()), Err)
    }

    fn has_chores(&self) -> bool {
        !(self.host_steps.is_empty() && self.cx.chores.is_empty())
            || self.cx.stores.has_chores(self.cx.now)
            || self.may_launch()
    }

    /// Boots that are under way come before new launches.
    fn do_chores(&mut self) -> io::Result<()> {
        let began = self.cx.read_clock();
        if began > self.woke + LONG_TURN && began < self.chores_done + LONGEST_NEGLECT {
            return Ok(());
        }
        while self.has_chores() && self.cx.now < began + CHORES_A_TURN {
            if let Some(step) = self.host_steps.pop_front() {
                self.take_host_step(step);
            } else {
                // Programs and stores take turns, so that neither's storm starves the other.
                self.cx.stores.do_chore(self.cx.now);
                self.cx.carry_for_stores();
                self.do_a_programs_chore()?;
            }
            self.deliver_mail()?;
            self.cx.read_clock();
        }
        self.chores_done = self.cx.now;
        Ok(())
    }

    fn do_a_programs_chore(&mut self) -> io::Result<()> {
        match self.cx.chores.pop_front() {
            Some(Chore::Boot(to, envelope)) => {
                self.programs[to.slot].deliver(to.instance, envelope, &mut self.cx)
            }
            Some(Chore::Links(to)) => {
                self.programs[to.slot].deliver_held(to.instance, &mut self.cx)
            }
            Some(Chore::BreakLink(LinkEnd { address, link, .. })) => {
                self.cx.mailbox.post(address, Event::Stores(LinkEvent::Down(link)))
            }
            Some(Chore::HangUp(store, link)) => self.cx.hang_up(store, link),
            Some(Chore::Audit(slot)) => self.programs[slot].audit(&mut self.cx),
            Some(Chore::Script(slot)) => self.programs[slot].follow_script(&mut self.cx),
            None if self.may_launch() => {
                let launch = self.cx.launches.pop_front().expect("one waits");
                self.programs[launch.slot].begin_boot(launch, &mut self.cx)?;
            }
            None => {}
        }
        Ok(())
    }

    fn may_launch(&self) -> bool {
        let room = self.cx.booting < UNMEASURED_BOOTS_AT_ONCE;
        self.cx.launches.front().is_some_and(|launch| room || launch.reason.is_measured())
    }

    fn sleep(&mut self, limit: Duration) -> io::Result<()> {
        let now = self.cx.read_clock();
        let arrival = self.start.zip(self.traffic.next_at()).map(|(start, at)| start + at);
        let due = [
            arrival,
            self.cx.timers.next_due(),
            self.cx.stores.fleet.wake_at(),
            self.cx.stores.fleet.chore_at(),
            self.cx.network.next_due(self.cx.setup, now),
        ];
        let wait = due.into_iter().flatten().fold(limit, Duration::min).saturating_sub(now);
        let is_idle = !wait.is_zero() && !self.has_chores();
        if is_idle && wait < GRAIN {
            std::thread::sleep(wait.max((self.woke + GRAIN).saturating_sub(now)));
        } else if is_idle && self.cx.mailbox.may_sleep() {
            // mio rounds a timeout up to a millisecond, so we wait on its descriptor instead.
            let mut sockets = [PollFd::new(self.poll.registry(), PollFlags::IN)];
            match rustix::event::poll(&mut sockets, Some(&wait.try_into().expect("it is short"))) {
                Ok(0) | Err(rustix::io::Errno::INTR) => return Ok(()),
                ready => ready?,
            };
        }
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let sockets = self.events.iter().filter(|event| event.token() != BELL);
        for event in sockets {
            if !self.cx.stores.real.as_mut().is_some_and(|stores| stores.note(event)) {
                self.cx.network.agents.ready(event);
            }
        }
        Ok(())
    }

    fn take_arrivals(&mut self) {
        let Some(start) = self.start else { return };
        let Some(elapsed) = self.cx.read_clock().checked_sub(start) else { return };
        let arrivals = std::iter::from_fn(|| self.traffic.take(elapsed));
        for arrival in arrivals.take(ARRIVALS_PER_TURN) {
            let at = start + arrival.at;
            self.cx.score.note_lateness(at, self.cx.now);
            self.programs[self.slots[&arrival.program]].arrive(at, arrival.ask, &mut self.cx);
        }
    }

    fn deliver_mail(&mut self) -> io::Result<()> {
        loop {
            self.cx.carry_for_stores();
            self.cx.mailbox.take(&mut self.mail);
            if self.mail.is_empty() {
                break;
            }
            for (to, event) in self.mail.drain(..) {
                self.programs[to.slot].handle(to.instance, event, &mut self.cx);
            }
        }
        self.cx.witness.flush()?;
        self.cx.network.agents.flush(self.cx.setup.clock.instant(self.cx.now));
        Ok(())
    }
}
