//! What the programs have been told, and what that obliges the cells to.
//!
//! A digest here spells out its writes, one byte each, so that it shows which others it follows.

use super::scenario::{Call, Scenario};
use super::world::Model;
use crate::state::{StateMachine, Tip};
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::record::{Command, Record, VolumeState, WINDOW};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Broken {
    /// The log and the tips of some majority lack a write that was acked or shown.
    LostWrite,
    /// A recovery from logs that hosts have cut lacks a write, though one holder was honest.
    LostDespiteHonestHolder,
    /// Such a recovery lets another program, or an older version, claim the write that it kept.
    GuardsLost,
    /// A head lacks a write that was acked or shown before it was asked for.
    StaleHead,
    /// Two answers show states of which neither follows the other.
    Fork,
    /// A request was acked or confirmed, though its sender was shut out before it arrived.
    ServedWhenShutOut,
    /// A retired instance's write became the head after the order's receipt.
    RetiredWriteLanded,
    /// An instance owns the volume after it was told that it does not.
    FalseRefusal,
    /// An owner's advance or destroy was answered but not carried out.
    AnsweredNotApplied,
    CounterFellOrReused,
    TwoCellsAnswer,
    Stuck,
    RetriesForEver,
}

pub fn ensure(holds: bool, otherwise: Broken) -> Result<(), Broken> {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn writes_in(digest: &Digest) -> &[u8] {
    &digest.0[..digest.0.iter().take_while(|&&write| write != 0).count()]
}

/// The instance that made the last write, or else the first owner.
pub fn last_writer(digest: Digest) -> usize {
    writes_in(&digest).last().map_or(0, |write| usize::from(write / 16))
}

pub fn follows(later: Digest, earlier: Digest) -> bool {
    writes_in(&later).starts_with(writes_in(&earlier))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Delivery {
    Unsent,
    /// `shown` counts the writes that had been acked or shown when a read arrived. `has_owned`
    /// says that its sender has been the owner, and not retired, at some time since.
    Waiting {
        shown: usize,
        has_owned: bool,
    },
    Answered,
}

#[derive(Debug, Clone, Default, Hash)]
struct Instance {
    /// The epoch and digest that its claim names.
    claims: Option<(u64, Digest)>,
    /// The epoch that it was told it had won.
    won: Option<u64>,
    was_refused: bool,
}

#[derive(Debug, Clone, Hash)]
pub struct History {
    deliveries: Vec<Delivery>,
    instances: Vec<Instance>,
    /// In each cell, whether an order that shuts instance 0 out has committed.
    pub retiring: [bool; 2],
    /// Whether its receipt may have been signed, there or in the cell that then sent the volume.
    retired: [bool; 2],
    /// The latest state that any answer has acked or shown as the head.
    pub shown: Tip,
}

impl History {
    pub fn new(scenario: &Scenario, first: VolumeState) -> Self {
        let VolumeState::Live(first) = first else { panic!("instance 0 has claimed") };
        let instance = |number| {
            let boots = scenario.requests.iter().any(|it| (it.0, it.1) == (number, Call::Head));
            Instance {
                claims: (!boots).then_some((first.epoch, first.digest)),
                won: (number == 0).then_some(first.epoch),
                ..Instance::default()
            }
        };
        Self {
            deliveries: vec![Delivery::Unsent; scenario.requests.len()],
            instances: (0..scenario.instances).map(instance).collect(),
            retiring: [false; 2],
            retired: [false; 2],
            shown: Tip::of(&first),
        }
    }

    pub fn is_waiting(&self, ticket: usize) -> bool {
        matches!(self.deliveries[ticket], Delivery::Waiting { .. })
    }

    /// The command of a request that has yet to arrive, if its instance can have sent it.
    pub fn command_of(&self, ticket: usize, scenario: &Scenario) -> Option<Command> {
        let (number, call, _) = scenario.requests[ticket];
        let Instance { claims, won, .. } = self.instances[number];
        let is_next = self.deliveries[..ticket].iter().all(|&it| it == Delivery::Answered);
        match call {
            _ if self.deliveries[ticket] != Delivery::Unsent => None,
            _ if scenario.in_turn && !is_next => None,
            Call::Head => Some(Command::Head),
            Call::Fence => Some(Command::Fence { epoch: self.instances[0].won? }),
            Call::Claim => claims.map(|(epoch, digest)| Command::Claim { epoch, digest }),
            Call::Write(count) => {
                let (counter, digest) = self.written(number, count)?;
                Some(Command::Advance { counter, digest })
            }
            Call::Read => won.and(Some(Command::Head)),
            Call::Destroy => won.and(Some(Command::Destroy)),
        }
    }

    fn written(&self, number: usize, count: u8) -> Option<(u64, Digest)> {
        let Instance { claims, won, .. } = self.instances[number];
        let (_, mut digest) = claims?;
        for write in 1..=count {
            digest.0[writes_in(&digest).len()] = 16 * number as u8 + write;
        }
        Some((won? + u64::from(count), digest))
    }

    fn is_served(
        &self,
        number: usize,
        cell: usize,
        volume_state: VolumeState,
        model: &Model,
    ) -> bool {
        owns(number, volume_state, model) && !self.owner_is_retired(cell, volume_state, model)
    }

    pub fn owner_is_retired(&self, cell: usize, volume_state: VolumeState, model: &Model) -> bool {
        self.retired[cell] && owns(0, volume_state, model)
    }

    /// `committed` is the volume's state after the last entry of the cell that is asked.
    pub fn arrive(&mut self, ticket: usize, committed: VolumeState, model: &Model) {
        let (number, call, node) = model.scenario.requests[ticket];
        let is_read = matches!(call, Call::Head | Call::Read);
        self.deliveries[ticket] = Delivery::Waiting {
            shown: if is_read { writes_in(&self.shown.digest).len() } else { 0 },
            has_owned: self.is_served(number, model.scenario.cell_of(node), committed, model),
        };
    }

    pub fn answer(&mut self, ticket: usize, answer: Answer, model: &Model) -> Result<(), Broken> {
        let (number, call, _) = model.scenario.requests[ticket];
        let delivery = std::mem::replace(&mut self.deliveries[ticket], Delivery::Answered);
        let Delivery::Waiting { shown, has_owned } = delivery else { panic!("a second answer") };
        let Answer::VolumeState(volume_state @ VolumeState::Live(record)) = answer else {
            return Ok(());
        };
        if owns(number, volume_state, model) {
            ensure(has_owned, Broken::ServedWhenShutOut)?;
            match call {
                Call::Claim => self.instances[number].won = Some(record.epoch),
                Call::Write(count) => {
                    let (counter, digest) = self.written(number, count).expect("it was sent");
                    let has_it = record.counter >= counter && follows(record.digest, digest);
                    ensure(has_it, Broken::AnsweredNotApplied)?;
                }
                Call::Destroy => return Err(Broken::AnsweredNotApplied),
                Call::Head | Call::Fence | Call::Read => {}
            }
            return self.show(&record);
        }
        let instance = &mut self.instances[number];
        match call {
            Call::Head => _ = instance.claims.get_or_insert((record.epoch, record.digest)),
            Call::Fence => {}
            _ => instance.was_refused = true,
        }
        ensure(writes_in(&record.digest).len() >= shown, Broken::StaleHead)?;
        self.show(&record)
    }

    fn show(&mut self, record: &Record) -> Result<(), Broken> {
        let (earlier, later) = (self.shown.min(Tip::of(record)), self.shown.max(Tip::of(record)));
        self.shown = later;
        ensure(follows(later.digest, earlier.digest), Broken::Fork)
    }

    pub fn commit(
        &mut self,
        cell: usize,
        before: &StateMachine,
        after: &StateMachine,
        model: &Model,
    ) -> Result<(), Broken> {
        let (was, is) =
            (before.volume_state(model.logs.volume), after.volume_state(model.logs.volume));
        if let (VolumeState::Live(old), VolumeState::Live(new)) = (was, is) {
            let skipped = if new.epoch == old.epoch { 0 } else { WINDOW + 1 };
            let is_relabelled = new.counter == old.counter && new.digest != old.digest;
            ensure(
                new.counter >= old.counter + skipped && !is_relabelled,
                Broken::CounterFellOrReused,
            )?;
            let may_move = !self.owner_is_retired(cell, was, model);
            ensure(may_move || new.digest == old.digest, Broken::RetiredWriteLanded)?;
        }
        let has_receipt = after.state().final_outcome(Hash([0; 32]), &mut Ok(())).is_some();
        self.retired[cell] |= self.retiring[cell] && has_receipt;
        if self.retired[cell] && matches!(is, VolumeState::Moved { .. }) {
            self.retired[1 - cell] |= matches!(was, VolumeState::Live(_));
        }
        for (ticket, &(number, _, node)) in model.scenario.requests.iter().enumerate() {
            let is_served =
                model.scenario.cell_of(node) == cell && self.is_served(number, cell, is, model);
            if let Delivery::Waiting { has_owned, .. } = &mut self.deliveries[ticket] {
                *has_owned |= is_served;
            }
        }
        Ok(())
    }

    /// Checks the volume's state in each cell, after that cell's last entry.
    pub fn check(&self, committed: &[VolumeState], model: &Model) -> Result<(), Broken> {
        let live =
            committed.iter().filter(|volume_state| matches!(volume_state, VolumeState::Live(_)));
        ensure(live.count() <= 1, Broken::TwoCellsAnswer)?;
        for (number, instance) in self.instances.iter().enumerate() {
            let is_owner = committed.iter().any(|&volume_state| owns(number, volume_state, model));
            ensure(!(instance.was_refused && is_owner), Broken::FalseRefusal)?;
        }
        Ok(())
    }
}

fn owns(instance: usize, volume_state: VolumeState, model: &Model) -> bool {
    let owner = model.logs.caller(instance, 0).sender.owner;
    matches!(volume_state, VolumeState::Live(record) if record.owner == Some(owner))
}
