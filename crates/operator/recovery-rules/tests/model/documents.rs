//! Real signed documents for each identity that the model comes upon.

use std::collections::HashMap;
use tallyguard_protocol::admin::{Inspection, Review};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::{
    Charter, LogDetail, LogPosition, LogReport, LogSummary, Offer, OperatorRecords, draft_genesis,
    draft_recovery,
};
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::CellView;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::{
    Challenge, CheckedConfirmation, CheckedProposal, ConfirmationRequest, Proposal, Serving,
};

pub type PaperId = u16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Ordinary,
    Waived,
    /// A plan that an earlier release's tools signed, with no record.
    Unrecorded,
}

/// Tells one identity from every other, in any state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Draft {
    pub source: Option<PaperId>,
    pub generation: u8,
    pub kind: Kind,
    /// How many identities had been drafted before it.
    pub serial: u8,
}

/// All that a holder may be shown of one identity. The model decides when each could exist.
pub struct Documents {
    pub proposal: CheckedProposal<'static>,
    pub confirmation: CheckedConfirmation<'static>,
    pub serving: Serving,
}

pub struct AllDocuments {
    bed: Testbed,
    rules: GenesisRules,
    ids: HashMap<Draft, PaperId>,
    documents: Vec<Documents>,
}

impl std::ops::Index<PaperId> for AllDocuments {
    type Output = Documents;

    fn index(&self, id: PaperId) -> &Documents {
        &self.documents[usize::from(id)]
    }
}

impl AllDocuments {
    pub fn new(holders: usize, threshold: u8) -> Self {
        let mut bed = Testbed::new(1);
        while bed.roots.len() < holders {
            bed.roots.push(SigningKey::new(&bed.secret()));
        }
        bed.authority.roots = bed.roots.iter().map(SigningKey::public).collect();
        bed.authority.threshold = threshold;
        Self { rules: bed.rules(3, 0), bed, ids: HashMap::new(), documents: Vec::new() }
    }

    pub fn id(&mut self, draft: Draft) -> PaperId {
        if !self.ids.contains_key(&draft) {
            self.ids.insert(draft, self.documents.len() as PaperId);
            self.documents.push(self.make(draft));
        }
        self.ids[&draft]
    }

    fn make(&self, draft: Draft) -> Documents {
        let key = SigningKey::new(&self.bed.secret());
        let mut proposal = self.propose(draft, &key);
        self.bed.roots.iter().for_each(|root| proposal.charter.certificate.sign(root));
        let charter = proposal.charter.clone();

        let nonce = Hash([0; 32]);
        let view = CellView { generation: charter.generation(), ..<_>::default() };
        let review = Review { nonce, leader: MemberId([0; 8]), view, index: 1 };
        let request = ConfirmationRequest::new(charter.clone(), signed_by(&charter, &key, review));
        let (volume, volume_state) = (VolumeId([0; 16]), VolumeState::Unknown);
        let inspection = Inspection { volume, nonce, volume_state, program: None, machine: None };
        let answer = signed_by(&charter, &key, inspection);
        let charter = charter.into_verified(&self.rules.origin()).unwrap();
        Documents {
            proposal: Box::leak(Box::new(proposal)).check().unwrap(),
            confirmation: Box::leak(Box::new(request)).check().unwrap(),
            serving: Challenge::new(nonce).verify(&charter, &answer).unwrap(),
        }
    }

    fn propose(&self, draft: Draft, key: &SigningKey) -> Proposal {
        let source = draft.source.map(|source| &self[source].proposal.charter);
        let launch =
            |machine| self.bed.launch(machine, Testbed::node_manifest(self.rules.origin()));
        let nodes: Vec<Credentials> = (0..3).map(launch).collect();
        let offer = |seat: usize| Offer {
            nonce: Hash([0; 32]),
            cell_key: key.public(),
            recovering: source.map(Charter::id),
            logs: source.map(|source| log_of(source, seat)).into_iter().collect(),
            later: Vec::new(),
        };
        let offers: Vec<_> = (0..).zip(&nodes).map(|(seat, node)| node.sign(offer(seat))).collect();
        let Some(source) = source else {
            let charter = draft_genesis(&self.rules, &offers).unwrap();
            return Proposal::new(charter, offers, None);
        };
        let operator = OperatorRecords { seats: self.rules.seats.clone(), ..<_>::default() };
        let mut charter = draft_recovery(source, &operator, &offers, draft.generation.into());
        if draft.kind != Kind::Unrecorded {
            let (floors, waiver) = (<_>::default(), draft.kind == Kind::Waived);
            charter =
                charter.and_then(|it| it.with_safeguards(floors, waiver, Some(source), &offers));
        }
        let mut proposal = Proposal::new(charter.unwrap(), offers, Some(source.clone()));
        proposal.reports =
            nodes.iter().map(|node| node.sign(LogReport::default()).statement).collect();
        proposal
    }
}

fn signed_by<T: Statement>(cell: &Charter, key: &SigningKey, statement: T) -> FromCell<T> {
    FromCell { certificate: cell.certificate.clone(), statement: Signed::by(statement, key) }
}

fn log_of(source: &Charter, seat: usize) -> LogSummary {
    let member = source.body.founders[seat].member;
    LogSummary {
        position: LogPosition { member, last_term: 1, last_index: 1, committed: 1, halted: false },
        voter_sets: vec![source.body.founders.clone()],
        seats: source.body.rules.seats.clone(),
        generation: source.generation(),
        volumes: 0,
        node_floor: 0,
        signer_floor: 0,
        detail: Some(LogDetail::default()),
    }
}
