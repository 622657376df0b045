//! One volume, two cells, an operator with two signing keys, and hosts that keep everything.
//!
//! Every identity that ever opened keeps running, and a recovery may start from any old log. Each
//! step is played twice over: with manifests that follow an activation, and with manifests that pin
//! one identity and that the operator signs again after each recovery.

const MAX_IDENTITIES: usize = 5;
const MAX_MOVES: u8 = 2;
const CELLS: [usize; 2] = [0, 1];
/// The serials of the operator's signing keys. The old one may be stolen.
pub const OLD_KEY: u32 = 1;
pub const NEW_KEY: u32 = 2;

/// An index into [`World::identities`].
pub type Id = usize;

/// A mistake in the design, which the model must catch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A program accepts any activated identity of the lineage that it pins.
    GoesBack,
    /// A program accepts any successor that the roots signed, and such a cell serves at once.
    NeedsNoActivation,
    /// A program follows an activation by an older key than signed its manifest.
    TrustsOlderKey,
    /// A plan is not checked against the operator's last receipt.
    IgnoresReceipts,
    /// A program wants an activation for each identity between its pin and the present one.
    NeedsEveryActivation,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum VolumeState {
    Unknown,
    Live,
    /// A program follows a move only if its number is above that of the last one that it followed.
    Moved {
        to: Id,
        number: u8,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Identity {
    pub cell: usize,
    pub parent: Option<Id>,
    /// The newest key that has signed an activation for it.
    pub activated_by: Option<u32>,
    /// Each standing that the volume has had here, the latest last.
    pub log: Vec<VolumeState>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Manifest {
    pub pin: Id,
    pub key: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct World {
    pub identities: Vec<Identity>,
    /// The identity that the mesh directory holds as current, for each cell.
    pub current: [Id; 2],
    /// The cell that the operator's register names for the volume.
    home: usize,
    /// The operator has no receipt that the volume left this cell since it was sent there.
    may_keep: [bool; 2],
    /// How much of each cell's log the operator has a receipt for.
    receipted: [usize; 2],
    moves: u8,
    /// The operator gives a cell no order until it has activated the current identity itself.
    has_activated: [bool; 2],
    /// The newest key that the operator has used. It never goes back to an older one.
    key: u32,
    pub old_key_stolen: bool,
    pub a_recovery_lost_writes: bool,
    /// It is never signed again. Releases do not affect each other, so one stands for all.
    pub following: Option<Manifest>,
    /// For each identity, the newest key that would have signed for it if manifests did not follow.
    pub pinned: [Option<u32>; MAX_IDENTITIES],
    /// Whether any release would have been signed for it. The first was, before the model starts.
    pub ever_pinned: [bool; MAX_IDENTITIES],
    /// The manifest was signed for a cell that the volume had left, unknown to the operator.
    pub signed_after_leaving: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A successor opens on this much of the current identity's log. It may be abandoned.
    Open {
        cell: usize,
        log_length: usize,
    },
    MakeCurrent(Id),
    Activate {
        cell: usize,
        key: u32,
    },
    ActivateWithStolenKey(Id),
    SignRelease {
        key: u32,
    },
    /// The move is carried out, and its receipt is lost.
    Move,
    TakeReceipt,
}

impl World {
    pub fn new() -> Self {
        let founded = |cell, volume_state| Identity {
            cell,
            parent: None,
            activated_by: Some(OLD_KEY),
            log: vec![volume_state],
        };
        Self {
            identities: vec![founded(0, VolumeState::Live), founded(1, VolumeState::Unknown)],
            current: [0, 1],
            home: 0,
            may_keep: [true, false],
            receipted: [1, 1],
            moves: 0,
            has_activated: [true; 2],
            key: OLD_KEY,
            old_key_stolen: false,
            a_recovery_lost_writes: false,
            following: None,
            pinned: [None; MAX_IDENTITIES],
            ever_pinned: std::array::from_fn(|id| id == 0),
            signed_after_leaving: false,
        }
    }

    pub fn volume_state(&self, identity: Id) -> VolumeState {
        *self.identities[identity].log.last().expect("a log is never empty")
    }

    /// The identities that this one was recovered from, the latest first.
    pub fn predecessors(&self, identity: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(self.identities[identity].parent, |&it| self.identities[it].parent)
    }

    pub fn steps(&self, recoveries: usize, flaw: Option<Flaw>, steps: &mut Vec<Step>) {
        for cell in CELLS {
            let current = &self.identities[self.current[cell]];
            if self.identities.len() < CELLS.len() + recoveries {
                let lengths = 1..=current.log.len();
                steps.extend(lengths.map(|log_length| Step::Open { cell, log_length }));
            }
            steps.extend((self.key..=NEW_KEY).map(|key| Step::Activate { cell, key }));
        }
        for (id, identity) in self.identities.iter().enumerate() {
            let has_receipted = identity.log.len() >= self.receipted[identity.cell];
            if identity.parent == Some(self.current[identity.cell])
                && (has_receipted || flaw == Some(Flaw::IgnoresReceipts))
            {
                steps.push(Step::MakeCurrent(id));
            }
            steps
                .extend(identity.activated_by.is_none().then_some(Step::ActivateWithStolenKey(id)));
        }
        if self.following.is_none() {
            steps.extend((self.key..=NEW_KEY).map(|key| Step::SignRelease { key }));
        }
        if self.has_activated == [true; 2] {
            match self.volume_state(self.current[self.home]) {
                VolumeState::Live if self.moves < MAX_MOVES => steps.push(Step::Move),
                VolumeState::Moved { .. } => steps.push(Step::TakeReceipt),
                _ => {}
            }
        }
    }

    pub fn after(&self, step: Step) -> Self {
        let mut next = self.clone();
        let (source, destination) = (self.current[self.home], self.current[1 - self.home]);
        match step {
            Step::Open { cell, log_length } => {
                let parent = self.current[cell];
                let log = self.identities[parent].log[..log_length].to_vec();
                next.identities.push(Identity {
                    cell,
                    parent: Some(parent),
                    activated_by: None,
                    log,
                });
            }
            Step::MakeCurrent(id) => {
                let Identity { cell, log, .. } = &self.identities[id];
                next.a_recovery_lost_writes |= *log != self.identities[self.current[*cell]].log;
                next.current[*cell] = id;
                next.has_activated[*cell] = false;
            }
            Step::Activate { cell, key } => {
                let activated_by = &mut next.identities[self.current[cell]].activated_by;
                *activated_by = Some(key);
                next.has_activated[cell] = true;
                next.sign_pinned(key);
            }
            Step::ActivateWithStolenKey(id) => {
                next.old_key_stolen = true;
                next.identities[id].activated_by = Some(OLD_KEY);
            }
            Step::SignRelease { key } => {
                next.following = Some(Manifest { pin: source, key });
                next.signed_after_leaving = self.volume_state(source) != VolumeState::Live;
                next.sign_pinned(key);
            }
            Step::Move => {
                next.identities[source]
                    .log
                    .push(VolumeState::Moved { to: destination, number: self.moves + 1 });
                next.identities[destination].log.push(VolumeState::Live);
                next.may_keep[1 - self.home] = true;
                next.moves += 1;
                // The order is the operator's word that the volume's programs may use that
                // identity.
                let key = self.following.map(|manifest| manifest.key);
                next.pinned[destination] = key.max(self.pinned[destination]);
                next.ever_pinned[destination] = true;
            }
            Step::TakeReceipt => {
                next.receipted[self.home] = self.identities[source].log.len();
                next.may_keep[self.home] = false;
                next.home = 1 - self.home;
                next.may_keep[next.home] = true;
            }
        }
        next
    }

    /// The operator signs for no cell that the volume is known to have left.
    fn sign_pinned(&mut self, key: u32) {
        self.key = key;
        for cell in CELLS.into_iter().filter(|&cell| self.may_keep[cell]) {
            let (pin, key) = (self.current[cell], Some(key));
            self.ever_pinned[pin] = true;
            self.pinned[pin] = self.following.and(key).max(self.pinned[pin]);
        }
    }
}
