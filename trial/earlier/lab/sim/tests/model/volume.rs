//! One volume, its record in the mesh, and every instance that has been launched on it.

use tallyguard_protocol::ids::{Digest, OwnerId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState, WINDOW};

const LAUNCHES: usize = 3;
const WRITES: usize = 3;

/// A volume's content, which is its own digest: the number of the instance behind each write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct State(Digest);

impl State {
    pub fn len(self) -> usize {
        self.0.0.iter().take_while(|&&writer| writer != 0).count()
    }

    pub fn extends(self, earlier: Self) -> bool {
        self.0.0.starts_with(&earlier.0.0[..earlier.len()])
    }

    fn written_by(mut self, instance: usize) -> Self {
        self.0.0[self.len()] = instance as u8 + 1;
        self
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Label {
    pub counter: u64,
    pub state: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Phase {
    Claiming,
    Serving,
    Fenced,
    Crashed,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Instance {
    pub phase: Phase,
    /// The cell identity that its session is with.
    generation: u16,
    /// Its claim, then its advances.
    sent: Vec<Command>,
    reply: Option<Record>,
    /// The state that it booted on, then its writes.
    chain: Vec<Label>,
    /// How many of its writes have got this far.
    synced: usize,
    acked: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A restart or a clone reads the head and finds it on a disk. Its claim may come much later.
    Launch,
    /// `burst` stands for as many writes as the window allows.
    Write {
        instance: usize,
        burst: bool,
    },
    Sync(usize),
    Apply {
        instance: usize,
        request: usize,
        reply_lost: bool,
    },
    Hear(usize),
    Crash(usize),
    Recover,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Volume {
    volume_state: VolumeState,
    generation: u16,
    pub instances: Vec<Instance>,
    latest_claimant: Option<usize>,
    pub usurped: bool,
    pub fell: bool,
}

fn sender(instance: usize) -> Sender {
    Sender { owner: OwnerId([instance as u8; 16]), security_version: 1, native: true }
}

impl Volume {
    pub fn new() -> Self {
        Self {
            volume_state: VolumeState::Unknown,
            generation: 0,
            instances: Vec::new(),
            latest_claimant: None,
            usurped: false,
            fell: false,
        }
    }

    fn record(&self) -> Record {
        if let VolumeState::Live(record) = self.volume_state { record } else { Record::UNBORN }
    }

    pub fn head(&self) -> State {
        State(self.record().digest)
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.instances.iter().flat_map(|instance| &instance.chain)
    }

    pub fn boots(&self) -> impl Iterator<Item = &Label> {
        self.instances.iter().filter_map(|instance| instance.chain.first())
    }

    pub fn acked(&self) -> impl Iterator<Item = &Label> {
        self.instances.iter().flat_map(|one| one.chain.iter().skip(1).take(one.acked))
    }

    /// Whether `state` survives a power cut.
    pub fn disk_shows(&self, state: State) -> bool {
        let mut durable =
            self.instances.iter().flat_map(|one| one.chain.iter().skip(1).take(one.synced));
        state.len() == 0 || durable.any(|label| label.state == state)
    }

    /// Whether some unacked write was followed by a boot that does, or does not, show it.
    pub fn settled(&self, shown: bool) -> bool {
        let mut doubts = self.instances.iter().flat_map(|one| one.chain.iter().skip(1 + one.acked));
        doubts.any(|write| {
            let mut later = self.boots().filter(|boot| boot.counter > write.counter);
            later.any(|boot| boot.state.extends(write.state) == shown)
        })
    }

    pub fn steps(&self, steps: &mut Vec<Step>) {
        if self.instances.len() < LAUNCHES && self.disk_shows(self.head()) {
            steps.push(Step::Launch);
        }
        if self.generation == 0 {
            steps.push(Step::Recover);
        }
        let may_write = self.labels().count() - self.boots().count() < WRITES;
        for (instance, one) in self.instances.iter().enumerate() {
            for request in (0..one.sent.len()).filter(|_| one.generation == self.generation) {
                steps.extend([false, true].map(|reply_lost| Step::Apply {
                    instance,
                    request,
                    reply_lost,
                }));
            }
            steps.extend(one.reply.map(|_| Step::Hear(instance)));
            if one.phase == Phase::Serving {
                steps.extend([Step::Sync(instance), Step::Crash(instance)]);
                if may_write {
                    steps.extend([false, true].map(|burst| Step::Write { instance, burst }));
                }
            }
        }
    }

    pub fn after(&self, step: Step) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Launch => next.instances.push(Instance::new(self.record(), self.generation)),
            Step::Write { instance, burst } => next.instances[instance].write(instance, burst)?,
            Step::Sync(instance) => next.instances[instance].sync()?,
            Step::Apply { instance, request, reply_lost } => {
                next.apply(instance, request, reply_lost)
            }
            Step::Hear(instance) => next.instances[instance].hear(sender(instance).owner),
            Step::Crash(instance) => next.instances[instance].stop(Phase::Crashed),
            Step::Recover => next.recover(),
        }
        next.fell |= next.record().counter < self.record().counter;
        Some(next)
    }

    fn apply(&mut self, instance: usize, request: usize, reply_lost: bool) {
        let (before, command) = (self.volume_state, self.instances[instance].sent[request]);
        self.volume_state.apply(&sender(instance), &command, self.generation);
        if self.volume_state != before {
            match command {
                Command::Claim { .. } => self.latest_claimant = Some(instance),
                _ => self.usurped |= self.latest_claimant != Some(instance),
            }
        }
        let (record, one) = (self.record(), &mut self.instances[instance]);
        // A serving instance no longer waits for the answer to its claim.
        let awaited = if request == 0 { Phase::Claiming } else { Phase::Serving };
        if !reply_lost && one.phase == awaited {
            one.reply = Some(record);
        }
    }

    fn recover(&mut self) {
        self.generation += 1;
        self.latest_claimant = None;
        if let VolumeState::Live(record) = &mut self.volume_state {
            record.owner = None;
        }
    }
}

impl Instance {
    fn new(Record { epoch, digest, .. }: Record, generation: u16) -> Self {
        let (phase, sent) = (Phase::Claiming, vec![Command::Claim { epoch, digest }]);
        Self { phase, generation, sent, reply: None, chain: Vec::new(), synced: 0, acked: 0 }
    }

    fn write(&mut self, number: usize, burst: bool) -> Option<()> {
        let (last, limit) = (*self.chain.last()?, self.chain[self.acked].counter + WINDOW);
        (last.counter < limit).then_some(())?;
        let counter = if burst { limit } else { last.counter + 1 };
        self.chain.push(Label { counter, state: last.state.written_by(number) });
        if Bug::AdvanceBeforeLocalSync.is_planted() {
            self.advance(self.chain.len() - 1);
        }
        Some(())
    }

    fn sync(&mut self) -> Option<()> {
        self.synced += 1;
        self.chain.get(self.synced)?;
        self.advance(self.synced);
        Some(())
    }

    fn advance(&mut self, write: usize) {
        let Label { counter, state } = self.chain[write];
        self.sent.push(Command::Advance { counter, digest: state.0 });
    }

    fn hear(&mut self, me: OwnerId) {
        let Some(record) = self.reply.take() else { return };
        let label = Label { counter: record.counter, state: State(record.digest) };
        match (self.phase, record.owner == Some(me)) {
            (Phase::Claiming, true) => {
                self.phase = Phase::Serving;
                self.chain = vec![label];
            }
            (Phase::Claiming, false) => self.stop(Phase::Crashed),
            (_, true) => {
                let own = self.chain.iter().position(|own| *own == label);
                self.acked = self.acked.max(own.unwrap_or(0));
            }
            (_, false) => self.stop(Phase::Fenced),
        }
    }

    /// Its requests stay in the network.
    fn stop(&mut self, phase: Phase) {
        self.phase = phase;
        self.reply = None;
    }
}
