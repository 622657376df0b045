//! An owner that claims again in place, after a recovery that goes back to any earlier record.
//!
//! A second instance may boot at any time. The two share a directory or stores, or each has a disk of its own.
//! A move that is sent again can put back an earlier record that still names its owner.

use tallyguard_models::{Model, NOBODY, Step, breaks, search, step};

const LOST: &str = "an acked write is lost, though the recovery lost nothing";
const HIDDEN: &str = "an owner carries on where a boot on its storage would be refused";
const TWO_STATES: &str = "a counter labels two states";
const UNFENCED: &str = "an instance that was fenced serves again";
const MOST_WRITES: u8 = 6;
const WINDOW: u8 = 2;
const SUCCESSORS_EPOCH: u8 = 100;

#[derive(Clone, Copy, PartialEq, Hash)]
enum Flaw {
    SkipsTheSearch,
    RaisesTheHead,
    IgnoresTheEpoch,
    BelievesARecordThatNamesIt,
}

/// Who made each write so far.
type State = Vec<u8>;

#[derive(Clone, PartialEq, Hash)]
struct Record {
    epoch: u8,
    counter: u8,
    state: State,
    owner: Option<u8>,
}

#[derive(Clone, Hash)]
struct Owner {
    epoch: u8,
    /// The mesh's record as it last heard it, and then each state that it has synced.
    states: Vec<(u8, State)>,
    /// The highest counter that its files prove the mesh to have reached.
    proof: u8,
    is_in_the_successor: bool,
}

#[derive(Clone, Hash)]
struct World {
    flaw: Option<Flaw>,
    shares_storage: bool,
    past: Vec<Record>,
    head: Record,
    owners: Vec<Owner>,
    acked: State,
    labels: Vec<(u8, State)>,
    /// Whether the recovery lost anything, once there has been one.
    has_lost: Option<bool>,
    fault: Option<&'static str>,
}

impl World {
    fn new(flaw: Option<Flaw>, shares_storage: bool) -> Self {
        let head = Record { epoch: 1, counter: 1, state: vec![], owner: Some(0) };
        let first =
            Owner { epoch: 1, states: vec![(1, vec![])], proof: 0, is_in_the_successor: false };
        Self {
            flaw,
            shares_storage,
            past: vec![head.clone()],
            head,
            owners: vec![first],
            acked: vec![],
            labels: vec![],
            has_lost: None,
            fault: None,
        }
    }

    fn set(&mut self, head: Record) {
        self.past.extend(self.has_lost.is_none().then(|| head.clone()));
        self.head = head;
    }

    fn claim(&mut self, who: u8) -> u8 {
        let least = if self.has_lost.is_some() { SUCCESSORS_EPOCH } else { 0 };
        let epoch = least.max(self.head.counter + WINDOW + 1);
        self.set(Record { epoch, counter: epoch, owner: Some(who), ..self.head.clone() });
        epoch
    }

    fn write(&mut self, who: u8, state: State) {
        let owner = &mut self.owners[usize::from(who)];
        let counter = owner.states.last().unwrap().0 + 1;
        owner.proof = owner.states[0].0;
        owner.states.push((counter, state.clone()));
        if self.labels.iter().any(|it| it.0 == counter && it.1 != state) {
            self.fault = Some(TWO_STATES);
        }
        self.labels.push((counter, state));
        self.labels.sort();
    }

    fn is_disproved_for(&self, who: usize) -> bool {
        let sees = |other: &usize| self.shares_storage || *other == who;
        (0..self.owners.len()).filter(sees).any(|it| self.owners[it].proof > self.head.counter)
    }

    /// Its own last ack is proof too, which only a live owner has.
    fn may_renew(&self, who: usize) -> bool {
        let (owner, has) = (&self.owners[who], |flaw| self.flaw == Some(flaw));
        let is_own = owner.states.iter().any(|it| it.1 == self.head.state);
        let others = self.owners.iter().enumerate().filter(|it| it.0 != who && self.shares_storage);
        let is_disproved = others.map(|it| it.1.proof).max() > Some(self.head.counter);
        self.head.owner.is_none()
            && (self.head.epoch == owner.epoch || has(Flaw::IgnoresTheEpoch))
            && (is_own || has(Flaw::RaisesTheHead))
            && (!is_disproved || has(Flaw::SkipsTheSearch))
    }

    fn renew(&mut self, who: u8) {
        if self.is_disproved_for(who.into()) {
            self.fault = Some(HIDDEN);
        } else if who == 0 && self.owners.len() > 1 && self.has_lost == Some(false) {
            self.fault = Some(UNFENCED);
        }
        let (epoch, head) = (self.claim(who), self.head.state.clone());
        let owner = &mut self.owners[usize::from(who)];
        let newest = owner.states.pop().unwrap().1;
        (owner.epoch, owner.is_in_the_successor) = (epoch, true);
        owner.states = vec![(epoch, head.clone())];
        if newest != head {
            self.write(who, newest);
        }
    }

    fn owners_steps(&self, who: u8, out: &mut Vec<(Step, Self)>) {
        let at = usize::from(who);
        let owner = &self.owners[at];
        let (counter, newest) = owner.states.last().unwrap().clone();
        if owner.states.len() <= WINDOW.into() && self.labels.len() < MOST_WRITES.into() {
            let state = [newest.clone(), vec![who]].concat();
            step(out, self, (who, "writes", NOBODY), |it| it.write(who, state));
        }
        let owns = self.head.owner == Some(who);
        if self.has_lost.is_some() && !owner.is_in_the_successor {
            if self.may_renew(at) {
                step(out, self, (who, "claims again", NOBODY), |it| it.renew(who));
            } else if owns && self.flaw == Some(Flaw::BelievesARecordThatNamesIt) {
                step(out, self, (who, "goes on", NOBODY), |it| {
                    it.owners[at].is_in_the_successor = true;
                });
            }
            return;
        }
        if owns && counter > self.head.counter {
            let head = Record { counter, state: newest, ..self.head.clone() };
            step(out, self, (who, "advances", NOBODY), |it| it.set(head));
        }
        if owns && self.head.counter > owner.states[0].0 {
            step(out, self, (who, "is acked", NOBODY), |it| {
                it.owners[at].states.retain(|state| state.0 >= self.head.counter);
                it.acked = self.head.state.clone();
            });
        }
    }
}

impl Model for World {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        (0..self.owners.len() as u8).for_each(|who| self.owners_steps(who, out));
        if self.owners.len() == 1 && self.owners[0].proof <= self.head.counter {
            step(out, self, (1, "boots", NOBODY), |it| {
                let epoch = it.claim(1);
                let states = vec![(epoch, it.head.state.clone())];
                let is_in_the_successor = it.has_lost.is_some();
                it.owners.push(Owner { epoch, states, proof: 0, is_in_the_successor });
            });
        }
        for (back, record) in self.past.iter().rev().enumerate() {
            for (name, owner) in [("recover", None), ("resend a move", record.owner)] {
                step(out, self, (NOBODY, name, back as u8), |it| {
                    (it.past, it.has_lost) = (vec![], Some(back > 0));
                    it.head = Record { owner, ..record.clone() };
                });
            }
        }
    }

    fn violation(&self) -> Option<&'static str> {
        let is_lost = self.has_lost != Some(true) && !self.head.state.starts_with(&self.acked);
        self.fault.or(is_lost.then_some(LOST))
    }

    fn is_goal(&self) -> bool {
        self.owners[0].is_in_the_successor && self.owners[0].states[0].0 > SUCCESSORS_EPOCH
    }
}

#[test]
fn an_owner_that_claims_again_does_no_more_than_a_boot_could() {
    for shares_storage in [false, true] {
        search(World::new(None, shares_storage), false).expect(None);
    }
}

#[test]
fn each_of_its_checks_is_needed() {
    let with = |flaw, shares_storage| search(World::new(Some(flaw), shares_storage), false);
    breaks(with(Flaw::SkipsTheSearch, true), HIDDEN, "claims again");
    breaks(with(Flaw::RaisesTheHead, false), HIDDEN, "claims again");
    breaks(with(Flaw::IgnoresTheEpoch, false), UNFENCED, "claims again");
    breaks(with(Flaw::BelievesARecordThatNamesIt, false), TWO_STATES, "resend a move");
}
