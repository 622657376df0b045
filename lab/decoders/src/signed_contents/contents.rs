//! What the outsiders say. Each value is a plausible one, or one at some edge.

use super::Scene;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::cell::{CellCertificate, Seat};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Digest, Hash, MachineTag, OwnerId, ProgramId};
use tallyguard_protocol::naming::{EntryTicket, Tag, VolumeCreation, VolumeEntry};
use tallyguard_protocol::order::{Action, Destination, MovingVolume, Order};
use tallyguard_protocol::record::{AlarmReason, Command, Record, Sender};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::{Binding, Export, MigrationBatch, MoveOrder, OrderNumber};

const TAG: Action = Action::Tag { salt: Hash([0; 32]) };

/// A name that the cell of `charter` may create, once it has been restricted and tagged.
pub(super) fn tagged_name(charter: &Charter) -> String {
    let order = Order { cell: charter.id(), sequence: 0, action: TAG };
    Tag::given_by(&order).expect("it is a tag").name("b")
}

impl Scene<'_> {
    pub(super) fn entry(&mut self) -> AdminRequest {
        let names = self.some_volumes().into_iter().map(|volume| volume.name).collect();
        let program = self.choices.flip().then(|| self.program());
        let (cell, nonce, signer) = (self.charter.id(), Hash([0; 32]), &self.cell.bed.signer);
        match self.choices.below(3) {
            0 => AdminRequest::Enter(Box::new(signer.sign(VolumeEntry {
                cell,
                names,
                program,
                nonce,
            }))),
            request => {
                let ticket = EntryTicket::of_request(&request.to_string());
                let creation = VolumeCreation { cell, names, program, ticket, nonce };
                AdminRequest::Create(Box::new(signer.sign(creation)))
            }
        }
    }

    pub(super) fn caller(&mut self) -> Caller {
        let (owner, security_version) = (self.owner(), self.choices.small());
        Caller {
            volume: self.choices.one_of(&self.volumes).id(),
            sender: Sender { owner, security_version, native: self.choices.flip() },
            machine: self.machine(),
            program: ProgramId::new(&self.program()),
            signer_serial: self.choices.small(),
        }
    }

    pub(super) fn command(&mut self, head: Record) -> Command {
        let Record { epoch, digest, counter, .. } = head;
        match self.choices.below(12) {
            0..=3 => Command::Claim { epoch, digest },
            4..=7 => {
                Command::Advance { counter: self.choices.counter(counter), digest: self.digest() }
            }
            8 => Command::Claim { epoch: self.choices.counter(epoch), digest: self.digest() },
            9 => Command::Fence { epoch },
            10 => Command::Alarm(AlarmReason::Stale),
            _ => Command::Destroy,
        }
    }

    pub(super) fn action(&mut self) -> Action {
        let (seat, volumes) =
            (self.choices.one_of(&[0, 1, 2, 3, 4, u16::MAX]), self.some_volumes());
        let to = self.destination(self.other.charter.clone());
        match self.choices.below(23) {
            0 => Action::AddSeat(self.cell.bed.seat(seat)),
            1 => Action::AddSeat(Seat { id: seat, zone: self.program(), ..self.cell.bed.seat(3) }),
            2 => Action::RemoveSeat(seat),
            3 => Action::SetVoters(self.choices.one_of(&[0, 1, 3, 5, u8::MAX])),
            4 => Action::Permit(seat),
            5 => Action::CancelPermit,
            6 => Action::NodeFloor(self.choices.small()),
            7 => Action::ProgramFloor { program: self.program(), version: self.choices.small() },
            8 => Action::SignerFloor(self.choices.small()),
            9 => Action::RevokeMachine(self.machine()),
            10 => Action::RevokeMachine(MachineTag::new(self.cell.bed.seat(seat).machine)),
            11 => Action::VolumeLimit(self.choices.counter(1)),
            12 => Action::Destroy(volumes.iter().map(MovingVolume::id).collect()),
            13 => Action::DestroyNamed(volumes),
            14 => Action::SetProgram { volumes, program: self.program() },
            15 => Action::Resend { volumes, to, delivered_too: self.choices.flip() },
            16 => Action::Move { volumes, to: self.destination(self.charter.clone()) },
            17 => Action::Skip,
            18 => Action::Enter { volumes, to_leave: self.choices.flip(), nonce: Hash([0; 32]) },
            19 => self.choices.one_of(&[Action::Restrict, TAG]),
            21 => Action::MoveById { volumes: volumes.iter().map(MovingVolume::id).collect(), to },
            22 if self.choices.flip() => Action::CellLeaves(self.charter.body.rules.lineage()),
            22 if self.choices.flip() => Action::EndMovesTo(to.certificate.unverified().lineage),
            22 => Action::CellLeaves(to.certificate.unverified().lineage),
            _ => Action::Move { volumes, to },
        }
    }

    /// What the other cell sends, under a real order to move the volumes here.
    pub(super) fn batch(&mut self) -> MigrationBatch {
        let named = self.some_volumes();
        let volumes = named.iter().map(|volume| (volume.id(), self.export())).collect();
        let action = Action::Move { volumes: named, to: self.destination(self.charter.clone()) };
        let sequence = self.choices.below(256) as u64;
        let order = Order { cell: self.other.charter.id(), sequence, action };
        let given_to = self.other.charter.certificate.clone();
        MigrationBatch {
            order: Some(MoveOrder { signed: self.cell.bed.signer.sign(order), given_to }),
            oldest_open: OrderNumber { generation: 0, sequence: self.choices.small().into() },
            floors: Default::default(),
            highest_generation: self.choices.flip().then(|| self.later_certificate()),
            volumes,
        }
    }

    fn export(&mut self) -> Export {
        if self.choices.below(8) == 7 {
            return Export::Destroyed;
        }
        let epoch = self.choices.counter(20_000);
        let record = Record {
            counter: self.choices.counter(epoch),
            digest: self.digest(),
            owner: self.choices.flip().then(|| self.owner()),
            epoch,
            security_version: self.choices.small(),
            moves: self.choices.small(),
        };
        let binding = Binding {
            program: self.choices.flip().then(|| ProgramId::new(&self.program())),
            signer_serial: self.choices.small(),
            machine: self.choices.flip().then(|| self.machine()),
        };
        Export::Live(record, binding)
    }

    fn later_certificate(&mut self) -> Signed<CellCertificate> {
        let generation = self.choices.one_of(&[1, 2, u16::MAX]);
        let certificate = self.other.charter.certificate.unverified().clone();
        let mut signed = Signed::draft(CellCertificate { generation, ..certificate });
        self.cell.bed.sign_as_roots(&mut signed);
        signed
    }

    fn destination(&mut self, to: Charter) -> Box<Destination> {
        let addresses = vec![String::new(); self.choices.below(2)];
        Box::new(Destination { certificate: to.certificate, addresses })
    }

    /// There may be none, and some may be named twice.
    fn some_volumes(&mut self) -> Vec<MovingVolume> {
        let count = self.choices.one_of(&[1, 1, 1, 2, 0, 4]);
        (0..count).map(|_| self.choices.one_of(&self.volumes)).collect()
    }

    fn owner(&mut self) -> OwnerId {
        OwnerId([self.choices.below(3) as u8; 16])
    }

    fn machine(&mut self) -> MachineTag {
        MachineTag([self.choices.below(4) as u8; 8])
    }

    fn digest(&mut self) -> Digest {
        self.choices.one_of(&[Digest::EMPTY, Digest([1; 32]), Digest([2; 32])])
    }

    fn program(&mut self) -> String {
        self.choices.one_of(&["a", "a", "a", "a", "b", ""]).into()
    }
}
