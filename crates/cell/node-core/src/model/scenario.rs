//! What programs and the operator do in one search. Each thing may happen at any time, or never.

/// A node's number. The second cell's nodes follow the first's.
pub type Node = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// A boot's read of the head. The instance's claim waits for it.
    Head,
    Fence,
    /// Names the head that was read, or the first record if the instance reads none.
    Claim,
    /// The instance's write with this number, from 1. Writes are pipelined, so they may overtake.
    Write(u8),
    /// A confirmed read.
    Read,
    Destroy,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Event {
    /// Begins a change to these voters.
    Swap(&'static [Node]),
    LeaveJoint,
    /// Retires the first owner's security version, and no other instance's.
    Floor,
    /// Revokes the first owner's machine in this cell.
    Revoke(usize),
    Destroy,
    /// Gives the volume to the program that already has it, so it thaws with the same owner.
    KeepProgram,
    /// Orders this cell to send the volume to the other.
    MoveFrom(usize),
    /// Gives this cell's first migration to the other.
    ImportFrom(usize),
}

#[derive(Debug, Clone, Default)]
pub struct Scenario {
    /// The voters and the learners of each cell.
    pub cells: Vec<(usize, usize)>,
    /// How many launches of the program there are.
    pub instances: usize,
    /// Each copy of a request: its instance, and the node that it reaches. Instance 0 starts as
    /// the owner. A hedge or a duplicate is a second copy of one call.
    pub requests: Vec<(usize, Call, Node)>,
    /// The events of each script come in order.
    pub scripts: Vec<Vec<Event>>,
    /// How many times some voter folds or drops its tip.
    pub sweeps: u8,
    /// How many submissions enter the log twice, as they do when a leader changes.
    pub repeats: u8,
    /// Each request arrives only once the one before it has been answered.
    pub in_turn: bool,
    /// Every round counts as large, as in a very busy cell.
    pub is_busy: bool,
}

impl Scenario {
    pub fn cell(voters: usize, learners: usize) -> Self {
        Self::default().and_cell(voters, learners)
    }

    pub fn and_cell(mut self, voters: usize, learners: usize) -> Self {
        self.cells.push((voters, learners));
        self
    }

    /// Adds a launch of the program. The first starts as the owner.
    pub fn instance(mut self, calls: &[(Call, Node)]) -> Self {
        let instance = self.instances;
        self.instances += 1;
        self.requests.extend(calls.iter().map(|&(call, node)| (instance, call, node)));
        self
    }

    pub fn script(mut self, events: &[Event]) -> Self {
        self.scripts.push(events.to_vec());
        self
    }

    pub fn sweeps(self, sweeps: u8) -> Self {
        Self { sweeps, ..self }
    }

    pub fn repeats(self, repeats: u8) -> Self {
        Self { repeats, ..self }
    }

    pub fn in_turn(self) -> Self {
        Self { in_turn: true, ..self }
    }

    pub fn busy(self) -> Self {
        Self { is_busy: true, ..self }
    }

    pub fn nodes_of(&self, cell: usize) -> std::ops::Range<Node> {
        let size = |&(voters, learners): &(usize, usize)| voters + learners;
        let first = self.cells[..cell].iter().map(size).sum();
        first..first + size(&self.cells[cell])
    }

    pub fn cell_of(&self, node: Node) -> usize {
        usize::from(!self.nodes_of(0).contains(&node))
    }
}
