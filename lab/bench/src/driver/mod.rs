//! A fleet with no volumes, so that few machines can saturate a cell.
//!
//! Each program is a real session that claims its volume and sends one advance for each write. One
//! agent serves all of a thread's hosts, so a node sees packets as full as a gateway's.

mod calls;
mod launches;
mod program;

use crate::fleet::{Fate, Home, Intent, Score, Setup};
use crate::options::Options;
use crate::plan::Plan;
use crate::results::FleetResults;
use crate::run::Aborted;
use crate::traffic::{Arrival, Ask, Traffic};
use anyhow::{Result, bail, ensure};
use calls::{Call, Calls, Purpose};
use mio::{Events, Poll};
use program::{Program, Sealed};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tallyguard_ops::Invalid;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::record::Command;
use tallyguard_protocol::timing::{TIMINGS_WANTED, Timing};
use tallyguard_protocol::token::Machine;
use tallyguard_protocol::wire;
use tallyguard_relay::Agents;
use tallyguard_sdk::TICK;

/// A thread takes one turn in this time, and is never woken by a packet.
const TURN: Duration = Duration::from_micros(200);
/// A thread that is behind still reads its sockets after this many arrivals.
const ARRIVALS_PER_TURN: usize = 1024;
const HEARD_AT_ONCE: usize = 128;
const BOOT_TIMEOUT: Duration = Duration::from_secs(30);
/// A program whose write has waited this long sends only one request in this time, much as the SDK
/// does. Otherwise a dead cell's requests would fill the agent that all cells share here.
const STALL: Duration = Duration::from_millis(400);

/// Refuses what only programs with volumes can do.
pub fn check(plan: &Plan, options: &Options) -> Result<()> {
    let harms_hosts = plan.faults.iter().any(|it| it.programs.len() + it.hosts.len() > 0);
    let problem = "with --host-disk none there are no volumes, so there can be no --history, \
                   and no fault that takes programs or hosts";
    let needs_volumes = harms_hosts || options.history.is_some();
    ensure!(!needs_volumes, Invalid(problem.into()));
    Ok(())
}

pub struct Driver<'a> {
    setup: &'a Setup<'a>,
    machines: Vec<Machine>,
    programs: Vec<Program>,
    /// From a program's number to its slot.
    slots: FxHashMap<usize, usize>,
    traffic: Traffic,
    /// When the warm-up starts, once that is known.
    start: Option<Duration>,
    poll: Poll,
    events: Events,
    agents: Agents,
    calls: Calls,
    /// The tags of calls that were shed, each behind the time at which to send it again.
    shed: VecDeque<(Duration, u64)>,
    /// Likewise, the slots of stalled programs whose last write has not been sent.
    held: VecDeque<(Duration, usize)>,
    to_launch: VecDeque<usize>,
    booting: usize,
    /// How often each cell is known to have been recovered.
    generations: Vec<u16>,
    /// Of the reply that comes next.
    timing: Option<Timing>,
    score: Score,
    now: Duration,
    /// Room for one frame, and for the envelopes of one turn.
    frame: Vec<u8>,
    received: Vec<u8>,
}

impl<'a> Driver<'a> {
    pub fn new(setup: &'a Setup<'a>, hosts: &[usize]) -> Result<Self> {
        let (workload, upstreams) = (&setup.plan.workload, &setup.site.upstreams);
        let on_host = |(index, &host)| workload.programs_on(host).map(move |it| (it, index));
        let programs = hosts.iter().enumerate().flat_map(on_host);
        let programs: Vec<_> = programs
            .map(|(number, host)| Program::new(number, Home { host, cell: setup.cell_of(number) }))
            .collect();
        let poll = Poll::new()?;
        let mut agents = Agents::new(poll.registry().try_clone()?, 0);
        agents.add(&upstreams[workload.zone_of(hosts[0]) % upstreams.len()], hosts[0] as u64);
        Ok(Self {
            setup,
            machines: hosts.iter().map(|_| setup.site.enrol()).collect(),
            slots: programs.iter().enumerate().map(|(slot, it)| (it.number, slot)).collect(),
            programs,
            traffic: Traffic::new(setup.plan, hosts),
            start: None,
            poll,
            events: Events::with_capacity(1024),
            agents,
            calls: Calls::default(),
            shed: VecDeque::new(),
            held: VecDeque::new(),
            to_launch: VecDeque::new(),
            booting: 0,
            generations: setup
                .site
                .cells
                .iter()
                .map(|it| it.certificate.unverified().generation)
                .collect(),
            timing: None,
            score: Score::new(hosts.len(), setup.site.cells.len(), workload.fleet.timeout_s.0),
            now: setup.now(),
            frame: Vec::new(),
            received: Vec::new(),
        })
    }

    pub fn run(mut self) -> Result<FleetResults> {
        let (workload, signals) = (&self.setup.plan.workload, &self.setup.signals);
        self.launch_all()?;
        signals.ready.fetch_add(1, Relaxed);
        self.work_until(|_| signals.start.get().is_some())?;
        self.start = signals.start.get().copied();
        let zero = self.start.expect("it was waited for") + workload.warmup_s.0;
        self.score.measured = zero..zero + workload.duration_s.0;
        for client in (0..self.client_of(self.machines.len(), 0)).filter(|_| self.setup.breakdown) {
            let probe = Envelope { kind: Kind::Probe, route: TIMINGS_WANTED, tag: 0, body: &[] };
            self.agents.send(0, client, probe, self.setup.clock.instant(self.now))?;
        }
        self.work_until(|it| it.now >= zero)?;
        let earlier_hedges = self.hedges();
        self.work_until(|it| it.traffic.next_at().is_none() && signals.calm.load(Relaxed))?;
        self.score.results.hedges = self.hedges() - earlier_hedges;
        self.work_until(|it| it.calls.is_empty() && it.held.is_empty() && it.to_launch.is_empty())?;
        (0..self.programs.len()).for_each(|slot| self.fail_unacked_writes(slot));
        self.launch_all()?;
        Ok(self.score.finish())
    }

    fn hedges(&self) -> u64 {
        self.agents.counts().map(|counts| counts.hedged).sum()
    }

    /// A recovery ends a host's calls to one cell, so the agent is told those apart.
    fn client_of(&self, host: usize, cell: usize) -> usize {
        host * self.generations.len() + cell
    }

    fn work_until(&mut self, done: impl Fn(&Self) -> bool) -> Result<()> {
        let signals = &self.setup.signals;
        while !done(self) {
            self.turn()?;
            signals.answered.fetch_add(std::mem::take(&mut self.score.answered), Relaxed);
            signals.failed.fetch_add(std::mem::take(&mut self.score.failed), Relaxed);
            ensure!(!signals.abort.load(Relaxed), Aborted);
        }
        Ok(())
    }

    fn turn(&mut self) -> Result<()> {
        let clock = &self.setup.clock;
        self.agents.flush(clock.instant(self.now));
        std::thread::sleep((self.now + TURN).saturating_sub(clock.now()));
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        self.events.iter().for_each(|event| self.agents.ready(event));
        self.now = clock.now();

        let mut received = std::mem::take(&mut self.received);
        self.agents.turn(clock.instant(self.now), |_, _, envelope| envelope.write(&mut received));
        self.follow_recoveries();
        let mut unread = &received[..];
        let mut envelopes = std::iter::from_fn(|| Envelope::read(&mut unread).transpose());
        while let batch = envelopes.by_ref().take(HEARD_AT_ONCE).collect::<Result<Vec<_>, _>>()?
            && !batch.is_empty()
        {
            let slots = batch.iter().filter_map(|it| Some(self.calls.get_mut(it.tag)?.slot));
            let slots = slots.collect();
            self.prefetch(slots);
            batch.into_iter().try_for_each(|envelope| self.hear(envelope))?;
        }
        received.clear();
        self.received = received;

        while let Some((_, tag)) = self.shed.pop_front_if(|(due, _)| *due <= self.now) {
            self.send_again(tag)?;
        }
        while let Some((_, slot)) = self.held.pop_front_if(|(due, _)| *due <= self.now) {
            self.send_held_write(slot)?;
        }
        self.give_up_on_old_calls()?;
        self.launch_some()?;
        let Some(elapsed) = self.start.and_then(|start| self.now.checked_sub(start)) else {
            return Ok(());
        };
        let due = std::iter::from_fn(|| self.traffic.take(elapsed));
        let arrivals = Vec::from_iter(due.take(ARRIVALS_PER_TURN));
        self.prefetch(arrivals.iter().map(|arrival| self.slots[&arrival.program]).collect());
        arrivals.into_iter().try_for_each(|arrival| self.arrive(arrival, elapsed - arrival.at))
    }

    /// Pulls these programs into the cache. Only in loops this short do the misses overlap.
    fn prefetch(&self, slots: Vec<usize>) {
        let programs = || slots.iter().map(|&slot| &self.programs[slot]);
        programs().for_each(Program::touch);
        programs().for_each(|program| _ = black_box(program.waits_since()));
    }

    fn arrive(&mut self, Arrival { program, ask, .. }: Arrival, late: Duration) -> Result<()> {
        let (slot, is_write) = (self.slots[&program], !matches!(ask, Ask::Get { .. }));
        let intent = Intent { at: self.now - late, late, is_write };
        self.score.note_lateness(intent.at, self.now);
        let program = &mut self.programs[slot];
        if program.stopped_at.is_some() {
            self.score.record(program.home, intent, Fate::Skipped, self.now);
            return Ok(());
        }
        let mut command = Command::Head;
        if is_write {
            program.take_write(intent);
            if self.hold_if_stalled(slot) || !self.programs[slot].can_advance() {
                return Ok(());
            }
            command = self.programs[slot].advance();
        }
        let request = self.seal(slot, command);
        self.make(
            slot,
            if is_write { Purpose::Write(request) } else { Purpose::Read(request, intent) },
        )
    }

    fn hold_if_stalled(&mut self, slot: usize) -> bool {
        let program = &mut self.programs[slot];
        let is_stalled = program.waits_since().is_some_and(|since| since + STALL < self.now);
        if is_stalled && !std::mem::replace(&mut program.holds_write, true) {
            self.held.push_back((self.now + STALL, slot));
        }
        is_stalled
    }

    fn send_held_write(&mut self, slot: usize) -> Result<()> {
        let Some(command) = self.programs[slot].take_held_write() else { return Ok(()) };
        let request = self.seal(slot, command);
        self.make(slot, Purpose::Write(request))
    }

    fn seal(&mut self, slot: usize, command: Command) -> Sealed {
        self.frame.clear();
        self.programs[slot].seal_next(command, &mut self.frame)
    }

    /// Sends a hello, or the frame that was sealed last.
    fn make(&mut self, slot: usize, purpose: Purpose) -> Result<()> {
        let tag = self.note_call(slot, purpose);
        self.send(tag, slot)
    }

    fn note_call(&mut self, slot: usize, purpose: Purpose) -> u64 {
        let tag = self.calls.next_tag();
        self.calls.push(Call { slot, made: self.now, purpose });
        tag
    }

    fn send_again(&mut self, tag: u64) -> Result<()> {
        let Some(Call { slot, purpose, .. }) = self.calls.get_mut(tag) else { return Ok(()) };
        // As in the SDK, a later write stands for it. Otherwise an overload would never end.
        if matches!(purpose, Purpose::Write(it) if self.programs[*slot].has_written_since(it)) {
            self.calls.take(tag);
            return Ok(());
        }
        if let Purpose::Boot(request) | Purpose::Write(request) | Purpose::Read(request, _) =
            purpose
        {
            self.frame.clear();
            *request = self.programs[*slot].seal_next(request.command, &mut self.frame);
        }
        let slot = *slot;
        self.send(tag, slot)
    }

    fn send(&mut self, tag: u64, slot: usize) -> Result<()> {
        let Home { host, cell } = self.programs[slot].home;
        let (route, client) =
            (self.setup.site.cells[cell].reference.route, self.client_of(host, cell));
        let (kind, body) = match self.calls.get_mut(tag) {
            Some(Call { purpose: Purpose::Handshake(it), .. }) => (Kind::Hello, it.hello()),
            _ => (Kind::Request, &self.frame[..]),
        };
        let now = self.setup.clock.instant(self.now);
        Ok(self.agents.send(0, client, Envelope { kind, route, tag, body }, now)?)
    }

    fn hear(&mut self, Envelope { kind, tag, body, .. }: Envelope) -> Result<()> {
        match kind {
            Kind::Timing => self.timing = wire::ENVELOPE.decode(body).ok(),
            Kind::Reply | Kind::Welcome => {
                let timing = self.timing.take();
                if let Some(call) = self.calls.take(tag) {
                    self.take_answer(call, body, timing)?;
                }
            }
            _ => self.shed.push_back((self.now + TICK, tag)),
        }
        Ok(())
    }

    /// Advances are cumulative, so as in the SDK an ack also ends the wait for earlier writes.
    fn score_acked_writes(&mut self, slot: usize, timing: Option<Timing>) {
        let program = &mut self.programs[slot];
        while let Some(intent) = program.take_acked_write() {
            self.score.record(program.home, intent, Fate::Acked, self.now);
            if let Some(timing) = timing {
                self.score.record_timing(intent, timing, self.now);
            }
        }
    }

    fn fail_unacked_writes(&mut self, slot: usize) {
        let home = self.programs[slot].home;
        let unacked = self.programs[slot].take_unacked_writes();
        unacked.for_each(|it| self.score.record(home, it, Fate::Failed, self.now));
    }

    fn blame(&mut self, slot: usize, checked: Result<(), String>) {
        if let Err(why) = checked {
            let number = self.programs[slot].number;
            self.score.results.violations.add(format!("program {number}: {why}"));
        }
    }

    fn take_answer(&mut self, call: Call, body: &[u8], timing: Option<Timing>) -> Result<()> {
        let program = &mut self.programs[call.slot];
        let checked = match call.purpose {
            Purpose::Handshake(initiator) => return self.take_welcome(call.slot, initiator, body),
            Purpose::Boot(request) => return self.take_boot_reply(call.slot, request, body),
            Purpose::Write(request) => {
                let checked = program.hear(request, body);
                self.score_acked_writes(call.slot, timing);
                checked
            }
            Purpose::Read(request, intent) => {
                let checked = program.hear(request, body);
                let fate = if checked.is_ok() { Fate::Acked } else { Fate::Failed };
                self.score.record(program.home, intent, fate, self.now);
                checked
            }
        };
        self.blame(call.slot, checked);
        self.send_held_write(call.slot)
    }

    fn give_up_on_old_calls(&mut self) -> Result<()> {
        let timeout = match self.booting {
            0 => self.setup.plan.workload.fleet.timeout_s.0,
            _ => BOOT_TIMEOUT,
        };
        while let Some(call) = self.calls.take_older(self.now.saturating_sub(timeout)) {
            let Program { number, home, .. } = self.programs[call.slot];
            match call.purpose {
                Purpose::Write(_) => {}
                Purpose::Read(_, intent) => self.score.record(home, intent, Fate::Failed, self.now),
                _ => bail!("the mesh did not answer a launch of program {number}"),
            }
        }
        Ok(())
    }
}
