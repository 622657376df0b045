//! With every collection at its limit, each message that carries it still fits.

use tallyguard_protocol::activation::{Activation, RootConfirmation, encode_answer};
use tallyguard_protocol::admin::{
    AdminReply, AdminRequest, ListedState, ListedVolume, PAGE_ITEMS, Page, Review, check_fits,
};
use tallyguard_protocol::authority::{Delegation, MAX_ROOTS, Signer};
use tallyguard_protocol::cell::{GenesisRules, MAX_SEATS, Seat, Seated};
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Charter, DraftError, LastOrder, LaterIdentity, Line, LogDetail, LogEnd, LogPosition, LogReport,
    LogSummary, MAX_LATER, MAX_PREDECESSORS, Marks, Offer, OperatorRecords, PlanDetail, Recovery,
    Safeguards, check_offer,
};
use tallyguard_protocol::handshake::{Initiator, MAX_HANDSHAKE, Responder};
use tallyguard_protocol::ids::{
    CellId, Digest, Hash, MachineTag, MemberId, OwnerId, ProgramId, VolumeId,
};
use tallyguard_protocol::keys::{CellSecret, SigningKey};
use tallyguard_protocol::limits::{Limits, MAX_LIMITS};
use tallyguard_protocol::order::{
    Action, Destination, MAX_ORDER_VOLUMES, MAX_REVOKED, MovingVolume, Order, PROGRAM_FLOOR_BYTES,
    in_orders,
};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::{CellView, SeatState, SeatView};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};
use tallyguard_protocol::transfer::{
    Binding, Export, FromCell, MigrationBatch, MoveOrder, OrderNumber,
};
use tallyguard_protocol::wire;

const HASH: Hash = Hash([0; 32]);
const LONGEST_NAME: usize = 255;
const LONGEST_ZONE: usize = 64;
/// As many as a recovery node offers.
const MOST_LOGS: usize = 16;
const VOTERS: usize = 7;
const LAST_ORDER: Option<LastOrder> =
    Some(LastOrder { sequence: u64::MAX, hash: HASH, is_carried_out: true });

struct Fullest {
    bed: Testbed,
    rules: GenesisRules,
    charter: Charter,
}

fn floors() -> FloorLevels {
    let programs = 2 * PROGRAM_FLOOR_BYTES / (LONGEST_NAME + 8) + 1;
    FloorLevels {
        node: u32::MAX,
        signer: u32::MAX,
        programs: (0..programs).map(|at| (format!("{at:0LONGEST_NAME$}"), u32::MAX)).collect(),
        revoked: (0..2 * MAX_REVOKED as u64).map(|at| MachineTag(at.to_be_bytes())).collect(),
    }
}

fn member(number: usize) -> MemberId {
    MemberId((number as u64).to_be_bytes())
}

impl Fullest {
    fn new() -> Self {
        let mut bed = Testbed::with_nonce(1, 1);
        bed.roots = (0..MAX_ROOTS).map(|_| SigningKey::new(&bed.secret())).collect();
        bed.authority.roots = bed.roots.iter().map(SigningKey::public).collect();
        let mut rules = bed.rules(VOTERS as u8, (MAX_SEATS - VOTERS) as u8);
        for seat in &mut rules.seats {
            seat.zone = format!("{:>LONGEST_ZONE$}", seat.zone);
        }
        bed.signer = bed.bound_signer(1, None);
        let charter = crate::founding::found(&bed, &rules);
        let mut this = Self { bed, rules, charter };
        this.bed.signer = this.signer(None);
        this.charter.certificate =
            this.by_every_root(this.charter.certificate.unverified().clone());
        let (ids, log) = (Vec::from_iter(this.rules.seats.iter().map(|it| it.id)), this.log());
        let detail = PlanDetail {
            operator: this.operator(),
            last_order: LAST_ORDER,
            tips: (0..2 * MAX_SEATS).map(|at| (member(at), HASH)).collect(),
            earlier: vec![CellId([0; 32]); MAX_PREDECESSORS - 1],
        };
        this.charter.body.recovery = Some(Recovery {
            from: CellId([0; 32]),
            chosen: log.position,
            volumes: u64::MAX,
            found: ids.iter().map(|&seat| (seat, log.position)).collect(),
            missing: log.voter_sets.concat(),
            copied: ids,
            detail: Some(detail),
        });
        let source_line = Some(Line::Waiver(CellId([0; 32])));
        this.charter.body.safeguards =
            Some(Safeguards { floors: floors(), waiver: true, source_line });
        this
    }

    fn by_every_root<T: Statement>(&self, body: T) -> Signed<T> {
        let mut signed = Signed::draft(body);
        self.bed.roots.iter().for_each(|root| signed.sign(root));
        signed
    }

    fn signer(&self, limits: Option<Limits>) -> Signer {
        let (key, mesh) = (self.bed.signer.key.clone(), Some(self.bed.authority.fingerprint()));
        let delegation = Delegation { key: key.public(), serial: u32::MAX, limits, mesh };
        Signer { key, delegation: self.by_every_root(delegation) }
    }

    fn limited_signer(&self) -> Signer {
        let volume_prefixes = [String::new(), "x".repeat(MAX_LIMITS)].into();
        self.signer(Some(Limits { volume_prefixes, ..Limits::default() }))
    }

    fn by_the_cell<T: Statement>(&self, body: T) -> Box<FromCell<T>> {
        let statement = Signed::by(body, &self.bed.signer.key);
        Box::new(FromCell { certificate: self.charter.certificate.clone(), statement })
    }

    fn operator(&self) -> OperatorRecords {
        OperatorRecords {
            seats: self.rules.seats.clone(),
            without: self.rules.seats.iter().map(|seat| seat.id).collect(),
            last_order: LAST_ORDER,
            activated: true,
            abandoned: vec![CellId([0; 32]); MAX_LATER],
        }
    }

    /// That of a member which stopped between two swaps.
    fn log(&self) -> LogSummary {
        let (far, ids) = (1 << 40, Vec::from_iter(self.rules.seats.iter().map(|it| it.id)));
        let voters = (0..VOTERS).map(|at| Seated { seat: at as u16, member: member(at) });
        LogSummary {
            position: LogPosition {
                member: member(0),
                last_term: far,
                last_index: far,
                committed: far,
                halted: true,
            },
            voter_sets: vec![voters.collect(); 4],
            seats: self.rules.seats.clone(),
            generation: u16::MAX,
            volumes: far,
            node_floor: u32::MAX,
            signer_floor: u32::MAX,
            detail: Some(LogDetail {
                activated: true,
                last_order: LAST_ORDER,
                retired: ids.clone(),
                revoked: ids,
                tips: Some(HASH),
            }),
        }
    }

    fn node(&self, seat: usize) -> Credentials {
        crate::founding::fresh_node(&self.bed, &self.rules, seat as u64)
    }

    fn offer(&self, seat: usize, logs: usize, later: usize) -> EnclaveSigned<Offer> {
        self.node(seat).sign(Offer {
            logs: vec![self.log(); logs],
            later: vec![LaterIdentity { generation: u16::MAX, id_prefix: u64::MAX }; later],
            ..crate::founding::genesis_offer(&self.bed)
        })
    }

    fn check(&self, offer: EnclaveSigned<Offer>) -> Result<EnclaveSigned<Offer>, DraftError> {
        check_offer(&self.rules, None, &self.rules.seats[0], offer)
    }

    fn batch(&self, volumes: &[MovingVolume]) -> MigrationBatch {
        let certificate = self.charter.certificate.clone();
        let addresses = vec!["x".repeat(LONGEST_NAME); MAX_SEATS];
        let to = Box::new(Destination { certificate: certificate.clone(), addresses });
        let action = Action::Move { volumes: volumes.to_vec(), to };
        let order = Order { cell: self.charter.id(), sequence: u64::MAX, action };
        let record = Record {
            counter: u64::MAX,
            digest: Digest([0; 32]),
            owner: Some(OwnerId([0; 16])),
            epoch: u64::MAX,
            security_version: u32::MAX,
            moves: u32::MAX,
        };
        let binding = Binding {
            program: Some(ProgramId([0; 8])),
            signer_serial: u32::MAX,
            machine: Some(MachineTag([0; 8])),
        };
        let signed = self.limited_signer().sign(order);
        MigrationBatch {
            order: Some(MoveOrder { signed, given_to: certificate.clone() }),
            oldest_open: OrderNumber { generation: u16::MAX, sequence: u64::MAX },
            floors: floors(),
            highest_generation: Some(certificate),
            volumes: volumes.iter().map(|it| (it.id(), Export::Live(record, binding))).collect(),
        }
    }

    fn view(&self) -> CellView {
        let FloorLevels { programs, revoked, .. } = floors();
        let seen = |seat: &Seat| SeatView {
            seat: seat.clone(),
            retired: false,
            state: SeatState::Voter,
            member: Some(member(0)),
            security_version: Some(u32::MAX),
            signer_serial: Some(u32::MAX),
        };
        CellView {
            seats: self.rules.seats.iter().map(seen).collect(),
            program_floors: programs.into_iter().collect(),
            revoked_machines: revoked,
            ..CellView::default()
        }
    }
}

#[track_caller]
fn assert_fits(message: impl serde::Serialize, limit: usize) {
    let length = wire::ADMIN.encode(&message).len();
    assert!(length <= limit, "{length} bytes");
}

#[test]
fn every_message_fits_with_every_collection_at_its_limit() {
    let full = Fullest::new();
    let activation = full.bed.signer.sign(Activation::of(&full.charter));
    assert_fits(encode_answer(Some(&activation)), MAX_HANDSHAKE);
    let confirmation = full.by_every_root(RootConfirmation { cell: full.charter.id() });
    assert_fits(AdminRequest::ActivateSuccessor(Box::new(activation), confirmation), MAX_ADMIN);

    let (cell, name) = (full.charter.reference(), "x".repeat(LONGEST_NAME));
    let manifest = Testbed::program_manifest(full.rules.origin(), cell, &name);
    let program =
        full.bed.machine(99).issue(full.limited_signer().sign(manifest), full.bed.secret());
    let initiator = Initiator::new(&program.unwrap(), cell).unwrap();
    let certificate = full.charter.certificate.unverified().clone();
    let node = Responder::new(&full.node(0), certificate, &CellSecret::new(full.bed.secret()));
    let (welcome, caller) = node.answer(initiator.hello()).unwrap();
    assert!(caller.is_ok() && welcome.len() <= MAX_HANDSHAKE);

    let review = Review { nonce: HASH, leader: member(0), view: full.view(), index: u64::MAX };
    assert_fits(AdminReply::Review(full.by_the_cell(review)), MAX_ADMIN);
    let listed = ListedVolume {
        volume: VolumeId([0; 16]),
        state: ListedState::Live { security_version: u32::MAX },
        program: Some(ProgramId([0; 8])),
        machine: Some(MachineTag([0; 8])),
    };
    let page = Page { request: HASH, index: u64::MAX, total: 0, items: vec![listed; PAGE_ITEMS] };
    assert_fits(AdminReply::Volumes(full.by_the_cell(page)), MAX_ADMIN);

    for length in 1..=LONGEST_NAME {
        let volume = MovingVolume { born_in: full.rules.lineage(), name: "x".repeat(length) };
        let volumes = vec![volume; MAX_ORDER_VOLUMES];
        let batch = full.batch(in_orders(&volumes).next().unwrap());
        // The cell's own limit on a batch leaves this much for the rest.
        assert_fits(&batch, MAX_ADMIN - (4 << 10));
        assert_fits(AdminRequest::Import(full.by_the_cell(batch)), MAX_ADMIN);
    }

    let longest = full.check(full.offer(0, MOST_LOGS, MAX_LATER)).unwrap();
    assert_fits(AdminReply::Offer(Box::new(longest)), MAX_ADMIN);
    // A seat can have a voter, an outgoing voter and a learner.
    let heard = (0..3 * MAX_SEATS).map(|at| (MemberId([at as u8; 8]), u64::MAX)).collect();
    let marks = Some(Marks { own: u64::MAX, heard });
    let ends = vec![LogEnd { committed_term: u64::MAX, marks, ..LogEnd::default() }; MOST_LOGS];
    let report = full.node(0).sign(LogReport { floors: floors(), logs: ends }).statement;
    assert_fits(AdminReply::LogReport(Box::new(report)), MAX_ADMIN);

    // A disk holds its node's log, and that of the launch before until the node has its vote.
    let offers = Vec::from_iter((0..MAX_SEATS).map(|seat| full.offer(seat, 2, MAX_LATER)));
    assert_eq!(check_fits(&full.charter, &full.operator(), &offers), Ok(()));
    assert_fits(AdminRequest::Install { charter: Box::new(full.charter), offers }, MAX_ADMIN);
}

#[test]
fn a_plan_that_could_not_be_sent_names_the_seat_that_offered_most() {
    let full = Fullest::new();
    let logs = |seat| MOST_LOGS * if seat == 5 { 4 } else { 3 };
    let offers = Vec::from_iter((0..MAX_SEATS).map(|seat| full.offer(seat, logs(seat), 0)));
    assert_eq!(check_fits(&full.charter, &full.operator(), &offers), Err(DraftError::TooLong(5)));
}

/// Adds junk to each list of signatures outside a signed body, and repeats the first signature.
fn padded<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T, lists: &[&str]) -> T {
    let mut json = serde_json::to_value(value).unwrap();
    for list in lists {
        let list =
            json.pointer_mut(&format!("/{list}/signatures")).unwrap().as_array_mut().unwrap();
        list.insert(0, serde_json::json!(["07".repeat(32), "00".repeat(64)]));
        list.push(list[1].clone());
    }
    serde_json::from_value(json).unwrap()
}

#[test]
fn no_host_can_lengthen_its_nodes_offer() {
    let full = Fullest::new();
    let offer = full.offer(0, 1, 0);
    let lists = ["statement", "token/enrolment", "token/launch"];
    assert_eq!(full.check(padded(&offer, &lists)), Ok(offer.clone()));
    assert_eq!(full.check(full.offer(0, 1, MAX_LATER + 1)), Err(DraftError::TooManyLater));

    let manifest = full.bed.signer.sign(Testbed::node_manifest(full.rules.origin()));
    let manifest = padded(&manifest, &["delegation", "statement"]);
    let by = |node: Credentials| full.check(node.sign(offer.statement.unverified().clone()));
    let trimmed = by(full.bed.machine(0).issue(manifest.clone(), full.bed.secret()).unwrap());
    assert_fits(trimmed.unwrap(), wire::ADMIN.encode(&offer).len());
    assert_eq!(by(full.bed.launch_unchecked(0, manifest)), Err(DraftError::PaddedManifest));
}

#[test]
fn the_fullest_plan_fits_with_the_most_logs_on_each_disk() {
    let mut full = Fullest::new();
    let recovery = full.charter.body.recovery.as_mut().unwrap();
    recovery.found = recovery.found.repeat(MOST_LOGS);
    let offers = Vec::from_iter((0..MAX_SEATS).map(|seat| full.offer(seat, MOST_LOGS, MAX_LATER)));
    check_fits(&full.charter, &full.operator(), &offers).unwrap();
}
