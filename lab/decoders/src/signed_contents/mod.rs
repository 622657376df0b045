//! A live cell, and outsiders who hold every key but the cell's own.
//!
//! Another cell, the operator and programs send it whatever the input chooses, all validly signed.
//! No node may stop, every log must replay, and a volume that nothing names must keep its record.

mod choices;
mod contents;

use crate::instant_cell::{InstantCell, NONCE};
use choices::Choices;
use tallyguard_node_core::ReplayedLog;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::order::{MovingVolume, Order, Receipt};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::testbed::PaperCell;
use tallyguard_protocol::transfer::FromCell;

const MAX_STEPS: usize = 100;

/// How much of what was sent the cell took, which shows that the inputs get past its signatures.
#[derive(Debug, Default)]
pub struct Taken {
    pub orders: usize,
    pub imports: usize,
    pub commands: usize,
}

struct Scene<'a> {
    choices: Choices<'a>,
    cell: InstantCell,
    charter: Charter,
    other: PaperCell,
    /// Two were born in each cell.
    volumes: Vec<MovingVolume>,
    /// A launch of a program on the volume that nothing names.
    bystander: Caller,
    restarts: u64,
    taken: Taken,
}

pub fn play(bytes: &[u8]) -> Taken {
    let mut scene = Scene::new(bytes);
    let claim = Command::Claim { epoch: 0, digest: Digest::EMPTY };
    scene.cell.request(scene.bystander, claim);
    let kept = VolumeState::Live(scene.cell.last_record);
    for _ in 0..MAX_STEPS {
        if !scene.choices.0.is_empty() {
            scene.step();
        }
    }
    scene.cell.run(200);
    for (member, records) in scene.cell.recording.logs {
        let log = ReplayedLog::replay(member, records).expect("every log replays");
        assert!(log.is_none_or(|log| log.volume_state(scene.bystander.volume) == kept));
    }
    scene.taken
}

impl<'a> Scene<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        let mut cell = InstantCell::new();
        let (charter, other) = (cell.found(), cell.bed.paper_cell());
        let lineages = [&charter, &other.charter].map(|it| it.body.rules.lineage());
        let named = |born_in| {
            ["a".into(), contents::tagged_name(&charter)].map(|name| MovingVolume { born_in, name })
        };
        let launch = cell.bed.launch_program(&charter, "bystander");
        Self {
            choices: Choices(bytes),
            volumes: lineages.into_iter().flat_map(named).collect(),
            bystander: Caller::new(&launch.attested(), lineages[0]).unwrap(),
            cell,
            charter,
            other,
            restarts: 0,
            taken: Taken::default(),
        }
    }

    fn step(&mut self) {
        match self.choices.below(16) {
            0..=5 => self.run_a_program(),
            6 => {
                let request = self.entry();
                self.cell.ask_all(request);
            }
            7..=9 => {
                let batch = self.batch();
                let import = AdminRequest::Import(Box::new(self.sign_as_other_cell(batch)));
                self.taken.imports += usize::from(self.is_accepted(import));
            }
            10..=12 => self.give_an_order(),
            13 => self.send_a_receipt(),
            14 => self.ask_a_question(),
            _ => {
                self.cell.restart(self.restarts % 3, &self.charter);
                self.restarts += 1;
                self.cell.run(600);
            }
        }
    }

    /// It reads the head first, so that its command can come close to being right.
    fn run_a_program(&mut self) {
        let caller = self.caller();
        self.cell.last_record = Record::UNBORN;
        self.cell.request(caller, Command::Head);
        for _ in 0..=self.choices.below(2) {
            let head = self.cell.last_record;
            let command = self.command(head);
            self.cell.request(caller, command);
            self.taken.commands += usize::from(self.cell.last_record != head);
        }
    }

    fn give_an_order(&mut self) {
        let views = self.cell.nodes.iter().filter_map(|(_, node)| node.status().view);
        let next = views.map(|view| view.next_order).max().unwrap_or(1);
        let sequence = self.choices.one_of(&[next, next, next, next, next, 0, u64::MAX]);
        let order = Order { cell: self.charter.id(), sequence, action: self.action() };
        let order = AdminRequest::Order(Box::new(self.cell.bed.signer.sign(order)));
        self.taken.orders += usize::from(self.is_accepted(order));
    }

    fn send_a_receipt(&mut self) {
        let subject = match &self.cell.recording.last_sent {
            Some(AdminRequest::Import(batch)) => batch.statement.unverified().hash(),
            _ => NONCE,
        };
        let receipt = self.sign_as_other_cell(Receipt { subject, outcome: Ok(()) });
        for _ in 0..=self.choices.below(2) {
            self.cell.nodes.iter_mut().for_each(|(_, node)| node.delivered(receipt.clone()));
        }
    }

    fn ask_a_question(&mut self) {
        let (nonce, after) = (NONCE, self.choices.counter(0));
        let volume = VolumeId([self.choices.one_of(&[0, 1, 0xfe, 0xff]); 16]);
        let questions = [
            AdminRequest::Inspect { volume, nonce },
            AdminRequest::Volumes { nonce, after: Some(volume) },
            AdminRequest::Events { nonce, after },
            AdminRequest::DetailedEvents { nonce, after },
            AdminRequest::Moves { nonce, after },
            AdminRequest::MovesById { nonce, after },
            AdminRequest::Whereabouts { nonce, after: Some(volume), most: after as u16 },
            AdminRequest::Census { nonce },
            AdminRequest::Orders { nonce },
            AdminRequest::Review { nonce },
            AdminRequest::Naming { nonce },
        ];
        self.cell.ask_all(self.choices.one_of(&questions));
    }

    fn is_accepted(&mut self, request: AdminRequest) -> bool {
        self.cell.recording.replies.clear();
        self.cell.ask_all(request);
        self.cell.recording.replies.iter().any(
            |reply| matches!(reply, AdminReply::Receipt(it) if it.statement.unverified().outcome.is_ok()),
        )
    }

    fn sign_as_other_cell<T: Statement>(&self, body: T) -> FromCell<T> {
        let statement = Signed::by(body, &self.other.secret.signing());
        FromCell { certificate: self.other.charter.certificate.clone(), statement }
    }
}
