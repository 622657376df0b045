//! The cells' entries, and the real state machine that each prefix of a log builds.

use super::interned::{Id, Interned};
use super::scenario::{Event, Node, Scenario};
use crate::cell::CellIdentity;
use crate::state::{
    Body, Change, Entry, LEVEL, Peer, State, StateMachine, Submission, SubmissionProgress, Vetted,
};
use foldhash::HashMap;
use std::sync::Arc;
use tallyguard_protocol::frame::{Caller, Request};
use tallyguard_protocol::ids::{
    Digest, MachineTag, MemberId, OwnerId, ProgramId, PublicKey, VolumeId,
};
use tallyguard_protocol::order::{Action, Destination, MovingVolume, Order};
use tallyguard_protocol::record::{Command, Sender};
use tallyguard_protocol::testbed::Testbed;

const PROGRAM: &str = "program";

pub fn member(node: Node) -> MemberId {
    MemberId([node as u8 + 1; 8])
}

pub fn node_of(member: MemberId) -> Node {
    usize::from(member.0[0]) - 1
}

fn peer(node: Node) -> Peer {
    let machine = PublicKey([node as u8 + 1; 32]);
    Peer { member: member(node), machine, security_version: 1, signer_serial: 1 }
}

fn machine_of(instance: usize) -> PublicKey {
    PublicKey([instance as u8 + 100; 32])
}

pub struct Logs {
    keys: Testbed,
    cells: Vec<CellIdentity>,
    name: MovingVolume,
    pub volume: VolumeId,
    pub bodies: Interned<Body>,
    state_machines: Interned<StateMachine>,
    after_entry: HashMap<(Id, Id), Id>,
    entry_of_event: HashMap<(Event, Id), Option<Id>>,
}

impl Logs {
    pub fn new(scenario: &Scenario) -> Self {
        let keys = Testbed::new(1);
        let papers = scenario.cells.iter().map(|_| keys.paper_cell());
        let cells = papers.map(|paper| {
            let origin = paper.charter.body.rules.origin();
            CellIdentity::new(&paper.charter.into_verified(&origin).unwrap(), paper.secret).unwrap()
        });
        let cells: Vec<_> = cells.collect();
        let name = MovingVolume { born_in: cells[0].certificate().lineage, name: "volume".into() };
        let (bodies, state_machines, after_entry, entry_of_event) = Default::default();
        Self {
            keys,
            cells,
            volume: name.id(),
            name,
            bodies,
            state_machines,
            after_entry,
            entry_of_event,
        }
    }

    pub fn state_machine(&self, id: Id) -> &StateMachine {
        &self.state_machines[id]
    }

    /// Each instance runs on a machine of its own, and only the first is of an old version.
    pub fn caller(&self, instance: usize, cell: usize) -> Caller {
        let owner = OwnerId([instance as u8 + 1; 16]);
        let security_version = if instance == 0 { 1 } else { 2 };
        Caller {
            volume: self.volume,
            sender: Sender { owner, security_version, native: cell == 0 },
            machine: MachineTag::new(machine_of(instance)),
            program: ProgramId::new(PROGRAM),
            signer_serial: 1,
        }
    }

    /// What every node of `cell` has applied at the start. In the first, instance 0 has claimed.
    pub fn first_state_machine(&mut self, scenario: &Scenario, cell: usize) -> Id {
        let mut nodes = scenario.nodes_of(cell);
        let voters = nodes.by_ref().take(scenario.cells[cell].0).map(|node| (0, peer(node)));
        let mut state = State::blank(&self.cells[cell].charter.body.rules).found(0, voters);
        state.raise_level(LEVEL);
        let admit = |node| Body::Change(Change::Admit { peer: peer(node), seat: 0 });
        let mut bodies: Vec<Body> = nodes.map(admit).collect();

        // A member that then leaves submits the claim, so every node starts with no submissions.
        let passer_by = 99;
        let command = Command::Claim { epoch: 0, digest: Digest::EMPTY };
        let claim = Request { caller: self.caller(0, cell), serial: 0, command };
        let submission = Submission {
            member: member(passer_by),
            progress: SubmissionProgress { submitted: 1, ..SubmissionProgress::default() },
            tips: Vec::new(),
            operations: vec![(&claim).into()],
            events: Vec::new(),
        };
        bodies.push(admit(passer_by));
        bodies.push(Body::Submission(Arc::new(submission)));
        bodies.push(Body::Change(Change::Evict(member(passer_by))));
        let founded = self.state_machines.id(StateMachine::new(state));
        bodies.into_iter().fold(founded, |state_machine, body| {
            let body = self.bodies.id(body);
            self.apply(state_machine, body)
        })
    }

    pub fn apply(&mut self, state_machine: Id, body: Id) -> Id {
        *self.after_entry.entry((state_machine, body)).or_insert_with(|| {
            let mut next = self.state_machines[state_machine].clone();
            let index = next.state().index + 1;
            let entry = Entry { term: 1, index, changes_members: false, payload: <_>::default() };
            let _refused = next.apply(&entry, &self.bodies[body]);
            self.state_machines.id(next)
        })
    }

    /// The cell that `event` goes to and its entry, if it can happen once the logs end at `ends`.
    pub fn entry_of(&mut self, event: Event, ends: &[Id]) -> Option<(usize, Id)> {
        let (source, target) = match event {
            Event::MoveFrom(cell) | Event::Revoke(cell) => (cell, cell),
            Event::ImportFrom(cell) => (cell, 1 - cell),
            _ => (0, 0),
        };
        let key = (event, ends[source]);
        if !self.entry_of_event.contains_key(&key) {
            let body = self.compose(event, source, self.state_machine(ends[source]).state());
            let id = body.map(|body| self.bodies.id(body));
            self.entry_of_event.insert(key, id);
        }
        Some((target, self.entry_of_event[&key]?))
    }

    fn compose(&self, event: Event, cell: usize, state: &State) -> Option<Body> {
        let (program, volumes) = (PROGRAM.to_owned(), vec![self.name.clone()]);
        let action = match event {
            Event::Swap(voters) => {
                let voters = voters.iter().copied().map(member).collect();
                return Some(Body::Change(Change::EnterJoint(voters)));
            }
            Event::LeaveJoint => {
                return state.may_leave_joint().then_some(Body::Change(Change::LeaveJoint));
            }
            Event::ImportFrom(_) => {
                let sent = state.migrations.values().next()?.batch.clone();
                let (signed, receiver) =
                    (self.cells[cell].sign(sent), self.cells[1 - cell].certificate());
                let import = signed.verify_import(&self.keys.authority, receiver).unwrap().import;
                return Some(Body::Import(Box::new(import)));
            }
            Event::Floor => Action::ProgramFloor { program, version: 2 },
            Event::Revoke(_) => Action::RevokeMachine(MachineTag::new(machine_of(0))),
            Event::Destroy => Action::Destroy(vec![self.volume]),
            Event::KeepProgram => Action::SetProgram { volumes, program },
            Event::MoveFrom(_) => {
                let certificate = self.cells[1 - cell].charter.certificate.clone();
                Action::Move {
                    volumes,
                    to: Box::new(Destination { certificate, addresses: Vec::new() }),
                }
            }
        };
        // The operator waits for the last order's receipt.
        if let Some(last) = state.last_order() {
            let _outcome = state.final_outcome(last.hash, &mut Ok(()))?;
        }
        let given_to = self.cells[cell].charter.certificate.clone();
        let order =
            Order { cell: given_to.unverified().id(), sequence: state.next_order(), action };
        let signed = self.keys.signer.sign(order);
        Some(Body::Order(Arc::new(Vetted { signed, given_to, healthy: true })))
    }
}
