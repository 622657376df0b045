//! What each entry did in release 0.1. Never change it: that release acked what these rules gave.
//!
//! It leaves out permits and the receipts of orders, which end with a cell's identity.

use super::stored::{
    Action, Body, Change, Command, DecidedOrder, Entry, Holder, Membership, Migration, Record,
    Sender, State, Vetted, VolumeState,
};
use tallyguard_protocol::cell::{CellCertificate, Seat, check_seats};
use tallyguard_protocol::ids::{Digest, Hash, Lineage, ProgramId, SeatId, VolumeId};
use tallyguard_protocol::wire::{self, Malformed};

const CLAIM_JUMP: u64 = (1 << 14) + 1;
const GENERATION_SHIFT: u32 = 48;
const MAX_ORDER_VOLUMES: usize = 1024;
const MAX_MIGRATIONS: usize = 64;
const UNBORN: Record = Record {
    counter: 0,
    digest: Digest::EMPTY,
    owner: None,
    epoch: 0,
    security_version: 0,
    moves: 0,
};

impl State {
    pub fn apply(&mut self, entry: &Entry) -> Result<(), Malformed> {
        self.index = entry.index;
        self.term = entry.term;
        if entry.payload.is_empty() {
            return Ok(());
        }
        match wire::LOG_ENTRY.at(1).decode(&entry.payload)? {
            Body::Batch(commands) => {
                for (volume, sender, command) in commands {
                    if let Some(volume_state) = self.after_command(volume, sender, command) {
                        self.rows.insert(volume, volume_state);
                    }
                }
            }
            Body::Change(change) => self.membership.apply(change, entry.index),
            Body::Order(order) => self.obey(*order),
            Body::Import(records) => self.import(records),
            Body::Delivered(sequence) => drop(self.migrations.remove(&sequence)),
        }
        Ok(())
    }

    fn volume_state(&self, volume: VolumeId) -> VolumeState {
        self.rows.get(&volume).copied().unwrap_or(VolumeState::Unknown)
    }

    /// None if the command changes nothing.
    fn after_command(
        &self,
        volume: VolumeId,
        from: Sender,
        command: Command,
    ) -> Option<VolumeState> {
        let record = match self.volume_state(volume) {
            VolumeState::Live(record) => record,
            VolumeState::Unknown if from.native => UNBORN,
            _ => return None,
        };
        let (owner, security_version) = (Some(from.owner), from.security_version);
        let (owns, generation) = (record.owner == owner, u64::from(self.generation));
        let fits = |counter: u64| {
            counter.checked_add(CLAIM_JUMP).is_some_and(|end| end >> GENERATION_SHIFT <= generation)
        };
        match command {
            Command::Claim { epoch, digest }
                if !owns && (epoch, digest) == (record.epoch, record.digest) =>
            {
                let epoch =
                    record.counter.checked_add(CLAIM_JUMP)?.max(generation << GENERATION_SHIFT);
                let claimed = Record { counter: epoch, epoch, owner, security_version, ..record };
                (security_version >= record.security_version && fits(epoch))
                    .then_some(VolumeState::Live(claimed))
            }
            Command::Advance { counter, digest }
                if owns && counter > record.counter && fits(counter) =>
            {
                Some(VolumeState::Live(Record { counter, digest, ..record }))
            }
            Command::Destroy if owns => Some(VolumeState::Destroyed),
            _ => None,
        }
    }

    fn obey(&mut self, Vetted { cell, sequence, action, signer_serial, .. }: Vetted) {
        let next = self.last_order.as_ref().map_or(1, |last| last.sequence + 1);
        if signer_serial < self.floors.signer || sequence != next {
            return;
        }
        let hash = Hash::of("tallyguard statement", &("order", cell, sequence, &action));
        self.last_order = Some(DecidedOrder { sequence, hash, outcome: Ok(()) });
        let raise = |floor: &mut u32, to: u32| *floor = to.max(*floor);
        match action {
            Action::AddSeat(seat) => self.membership.add_seat(seat),
            Action::RemoveSeat(seat) => self.membership.retire_seat(seat),
            Action::SetVoters(voters) => self.membership.want_voters(voters),
            Action::Permit(_) | Action::CancelPermit => {}
            Action::NodeFloor(version) => raise(&mut self.floors.node, version),
            Action::ProgramFloor { program, version } => {
                let floor = self.floors.programs.entry(ProgramId::new(&program));
                raise(&mut floor.or_insert((program, 0)).1, version);
            }
            Action::SignerFloor(serial) if serial > signer_serial => {}
            Action::SignerFloor(serial) => raise(&mut self.floors.signer, serial),
            Action::Destroy(volumes) => self.destroy(volumes),
            Action::Move { volumes, to, addresses } => {
                self.export(sequence, volumes, to.unverified(), addresses);
            }
        }
    }

    fn destroy(&mut self, volumes: Vec<VolumeId>) {
        let has_moved = |&volume| matches!(self.volume_state(volume), VolumeState::Moved { .. });
        if volumes.len() <= MAX_ORDER_VOLUMES && !volumes.iter().any(has_moved) {
            self.rows.extend(volumes.into_iter().map(|volume| (volume, VolumeState::Destroyed)));
        }
    }

    fn export(
        &mut self,
        sequence: u64,
        volumes: Vec<(Lineage, String)>,
        certificate: &CellCertificate,
        addresses: Vec<String>,
    ) {
        if certificate.lineage == self.lineage
            || volumes.len() > MAX_ORDER_VOLUMES
            || self.migrations.len() >= MAX_MIGRATIONS
        {
            return;
        }
        let (cell, mut records) = (certificate.reference(), Vec::new());
        for (born_in, name) in volumes {
            let volume = VolumeId::new(born_in, &name);
            let record = match self.volume_state(volume) {
                VolumeState::Live(record) => record,
                VolumeState::Unknown if born_in == self.lineage => UNBORN,
                VolumeState::Destroyed => continue,
                VolumeState::Moved { to, .. } if to.route == cell.route => continue,
                VolumeState::Moved { .. } | VolumeState::Unknown => return,
            };
            records.push((volume, Record { moves: record.moves + 1, ..record }));
        }
        for &(volume, Record { moves, .. }) in &records {
            self.rows.insert(volume, VolumeState::Moved { to: cell, moves });
        }
        let (to, generation) = (certificate.lineage, certificate.generation);
        self.migrations.insert(sequence, Migration { to, generation, records, addresses });
    }

    fn import(&mut self, records: Vec<(VolumeId, Record)>) {
        for (volume, record) in records {
            let is_news = match self.volume_state(volume) {
                VolumeState::Unknown => true,
                VolumeState::Moved { moves, .. } => moves < record.moves,
                VolumeState::Live(_) | VolumeState::Destroyed => false,
            };
            if is_news {
                self.rows.insert(volume, VolumeState::Live(record));
                self.generation = self.generation.max((record.counter >> GENERATION_SHIFT) as u16);
            }
        }
    }
}

impl Membership {
    fn apply(&mut self, change: Change, index: u64) {
        match change {
            Change::Admit { peer, seat } => {
                self.members.insert(peer.member, Holder { peer, seat, admitted: index });
            }
            Change::Evict(member) => drop(self.members.remove(&member)),
            Change::EnterJoint(voters) => {
                self.outgoing = std::mem::replace(&mut self.voters, voters)
            }
            Change::LeaveJoint => {
                for replaced in std::mem::take(&mut self.outgoing).difference(&self.voters) {
                    self.members.remove(replaced);
                }
            }
        }
        self.changed = index;
    }

    fn open_seats(&self) -> impl Iterator<Item = &Seat> {
        self.seats.values().filter(|seat| !self.retired.contains(&seat.id))
    }

    fn add_seat(&mut self, seat: Seat) {
        let is_vacant = |id: &SeatId| self.members.values().all(|holder| holder.seat != *id);
        let gone: Vec<SeatId> = self.retired.iter().copied().filter(is_vacant).collect();
        let kept = self.seats.values().filter(|seat| !gone.contains(&seat.id));
        if can_vote(kept.chain([&seat]), self.wanted_voters) {
            self.seats.retain(|id, _| !gone.contains(id));
            self.retired.retain(|id| !gone.contains(id));
            self.seats.insert(seat.id, seat);
        }
    }

    fn retire_seat(&mut self, id: SeatId) {
        let others = self.open_seats().filter(|seat| seat.id != id);
        if self.seats.contains_key(&id) && can_vote(others, self.wanted_voters) {
            self.retired.insert(id);
        }
    }

    fn want_voters(&mut self, voters: u8) {
        if can_vote(self.open_seats(), voters) {
            self.wanted_voters = voters;
        }
    }
}

fn can_vote<'a>(seats: impl Iterator<Item = &'a Seat>, voters: u8) -> bool {
    check_seats(&Vec::from_iter(seats), voters).is_ok()
}
