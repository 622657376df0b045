//! Raft as the nodes run it, with a write beside it. A node's voters are those that it has applied.

use std::collections::BTreeSet;

pub const NODES: usize = 4;
/// One bit for each node.
pub type Nodes = u8;
pub const EVERYONE: Nodes = 0b1111;
pub const OLD_VOTERS: Nodes = 0b0111;
const NEW_VOTERS: Nodes = 0b1110;

pub fn each_of(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

/// What the cell does beside the write. It takes two entries, with the voters' tips read between.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Change {
    None,
    /// The spare takes node 0's vote, through a joint configuration.
    Swap,
    /// A second instance claims the volume as it was before the write, so it fails if that is seen.
    Claim,
}

#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    pub change: Change,
    pub terms: u8,
    /// How many entries a log may have that only need to be kept.
    pub orders: usize,
    pub has_write: bool,
    /// The member that stands in for an absent one, if any. It never runs.
    pub vacant: Nodes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    Election,
    Order,
    Begin,
    Finish { folds_write: bool },
}

/// Entries, each with its term.
pub type Log = Vec<(u8, Entry)>;

pub fn rank(log: &[(u8, Entry)]) -> (u8, usize) {
    (log.last().map_or(1, |&(term, _)| term), log.len())
}

/// How far the change has come in `log`.
pub fn stage(log: &[(u8, Entry)]) -> Option<Entry> {
    log.iter().map(|&(_, entry)| entry).filter(|&entry| entry >= Entry::Begin).max()
}

pub const FOLDED: Option<Entry> = Some(Entry::Finish { folds_write: true });

impl Change {
    /// The sets of voters after `log`, the newest first.
    pub fn voter_sets(self, log: &[(u8, Entry)]) -> &'static [Nodes] {
        match stage(log).filter(|_| self == Self::Swap) {
            None => &[OLD_VOTERS],
            Some(Entry::Begin) => &[NEW_VOTERS, OLD_VOTERS],
            Some(_) => &[NEW_VOTERS],
        }
    }

    /// Whether `log` has given the volume to another owner than the writer.
    pub fn fences_writer(self, log: &[(u8, Entry)]) -> bool {
        self == Self::Claim && stage(log) == Some(Entry::Finish { folds_write: false })
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Tip {
    #[default]
    None,
    Accepted,
    /// Only a coordinator that has applied the joint entry too may count it.
    AcceptedInSwap,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Node {
    term: u8,
    leads: bool,
    pub log: Log,
    pub committed: usize,
    pub tip: Tip,
}

impl Node {
    pub fn applied(&self) -> &[(u8, Entry)] {
        &self.log[..self.committed]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Elect { candidate: usize, voters: Nodes },
    Propose { leader: usize, entry: Entry },
    Replicate { leader: usize, follower: usize, length: usize },
    Commit { leader: usize, length: usize },
    Accept(usize),
    Ack { coordinator: usize },
    CutPower,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct World {
    pub change: Change,
    pub vacant: Nodes,
    pub nodes: [Node; NODES],
    /// Every log that any leader has had. A host may have kept any of them.
    pub past_logs: BTreeSet<Log>,
    pub committed: Log,
    pub is_acked: bool,
    pub is_off: bool,
}

impl World {
    pub fn new(Bounds { change, vacant, .. }: Bounds) -> Self {
        let leader = each_of(OLD_VOTERS & !vacant).next();
        let nodes = std::array::from_fn(|at| Node {
            term: 1,
            leads: Some(at) == leader,
            ..Node::default()
        });
        let past_logs = [Log::new()].into();
        Self {
            change,
            vacant,
            nodes,
            past_logs,
            committed: Log::new(),
            is_acked: false,
            is_off: false,
        }
    }

    pub fn has_done_everything(&self, bounds: Bounds) -> bool {
        let has_changed =
            self.change == Change::None || stage(&self.committed) > Some(Entry::Begin);
        rank(&self.committed).0 == bounds.terms && has_changed && self.is_acked == bounds.has_write
    }

    fn those(&self, test: impl Fn(&Node) -> bool) -> Nodes {
        each_of(self.real()).filter(|&node| test(&self.nodes[node])).map(|node| 1 << node).sum()
    }

    pub fn real(&self) -> Nodes {
        EVERYONE & !self.vacant
    }

    fn is_quorum(&self, nodes: Nodes, judge: &Node) -> bool {
        self.change.voter_sets(judge.applied()).iter().all(|set| (set & nodes).count_ones() >= 2)
    }

    pub fn steps(&self, bounds: Bounds, steps: &mut Vec<Step>) {
        if self.is_off {
            return;
        }
        steps.push(Step::CutPower);
        let may_elect = self.nodes.iter().all(|node| node.term < bounds.terms);
        for (at, node) in each_of(self.real()).map(|at| (at, &self.nodes[at])) {
            if bounds.has_write {
                steps.extend([Step::Accept(at), Step::Ack { coordinator: at }]);
            }
            let elections = (0..=EVERYONE).map(|voters| Step::Elect { candidate: at, voters });
            steps.extend(elections.filter(|_| may_elect));
            if node.leads {
                steps.extend(
                    self.proposals(node, bounds).map(|entry| Step::Propose { leader: at, entry }),
                );
                for length in 1..=node.log.len() {
                    steps.push(Step::Commit { leader: at, length });
                    let followers = each_of(self.real() & !(1 << at));
                    steps.extend(followers.map(|follower| Step::Replicate {
                        leader: at,
                        follower,
                        length,
                    }));
                }
            }
        }
    }

    fn proposals(&self, leader: &Node, bounds: Bounds) -> impl Iterator<Item = Entry> {
        let orders = leader.log.iter().filter(|&&(_, entry)| entry == Entry::Order).count();
        // A leader takes the next step only once it has applied the last, and an entry of its term.
        let is_settled = stage(&leader.log) == stage(leader.applied())
            && rank(leader.applied()).0 == leader.term;
        let may_begin = is_settled && self.change != Change::None && stage(&leader.log).is_none();
        let may_finish = is_settled && stage(&leader.log) == Some(Entry::Begin);
        let drained = self.those(|node| stage(node.applied()).is_some());
        let holders = self.those(|node| node.tip != Tip::None);
        [
            (Entry::Order, orders < bounds.orders),
            (Entry::Begin, may_begin),
            (
                Entry::Finish { folds_write: false },
                may_finish && self.is_quorum(drained & !holders, leader),
            ),
            (
                Entry::Finish { folds_write: true },
                may_finish && self.is_quorum(drained, leader) && drained & holders != 0,
            ),
        ]
        .into_iter()
        .filter_map(|(entry, is_allowed)| is_allowed.then_some(entry))
    }

    pub fn after(&self, step: Step) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Elect { candidate, voters } => next.elect(candidate, voters)?,
            Step::Propose { leader, entry } => next.append(leader, entry),
            Step::Replicate { leader, follower, length } => {
                next.replicate(leader, follower, length)?
            }
            Step::Commit { leader, length } => next.commit(leader, length)?,
            Step::Accept(node) => next.accept(node)?,
            Step::Ack { coordinator } => next.ack(coordinator)?,
            Step::CutPower => {
                next.is_off = true;
                for node in &mut next.nodes {
                    (node.term, node.leads) = (0, false);
                    node.tip = if node.tip == Tip::None { Tip::None } else { Tip::Accepted };
                }
            }
        }
        Some(next)
    }

    fn append(&mut self, leader: usize, entry: Entry) {
        let leader = &mut self.nodes[leader];
        leader.log.push((leader.term, entry));
        self.past_logs.insert(leader.log.clone());
    }

    fn elect(&mut self, candidate: usize, voters: Nodes) -> Option<()> {
        let node = &self.nodes[candidate];
        let may_vote = self.change.voter_sets(node.applied()).iter().fold(0, |all, set| all | set);
        let willing = self.those(|voter| rank(&voter.log) <= rank(&node.log)) & may_vote;
        if voters & !willing != 0 || voters >> candidate & 1 == 0 || !self.is_quorum(voters, node) {
            return None;
        }
        let term = self.nodes.iter().map(|node| node.term).max()? + 1;
        for voter in each_of(voters) {
            (self.nodes[voter].term, self.nodes[voter].leads) = (term, voter == candidate);
        }
        self.append(candidate, Entry::Election);
        Some(())
    }

    fn replicate(&mut self, leader: usize, follower: usize, length: usize) -> Option<()> {
        let [leader, follower] = self.nodes.get_disjoint_mut([leader, follower]).ok()?;
        (follower.term <= leader.term).then_some(())?;
        if !follower.log.starts_with(&leader.log[..length]) {
            follower.log = leader.log[..length].to_vec();
        }
        follower.committed = follower.committed.max(leader.committed.min(length));
        (follower.term, follower.leads) = (leader.term, false);
        Some(())
    }

    fn commit(&mut self, leader: usize, length: usize) -> Option<()> {
        let node = &self.nodes[leader];
        let entries = node.log[..length].to_vec();
        let holders = self.those(|other| other.log.starts_with(&entries));
        let is_own = rank(&entries).0 == node.term;
        (length > node.committed && is_own && self.is_quorum(holders, node)).then_some(())?;
        self.nodes[leader].committed = length;
        let is_consistent =
            entries.starts_with(&self.committed) || self.committed.starts_with(&entries);
        assert!(is_consistent, "the model's Raft commits one log");
        if length > self.committed.len() {
            self.committed = entries;
        }
        Some(())
    }

    /// A voter that lags overlooks a freeze that its coordinator has seen end.
    fn accept(&mut self, at: usize) -> Option<()> {
        let has_thawed = self.nodes.iter().any(|node| stage(node.applied()) == FOLDED);
        let node = &mut self.nodes[at];
        (node.tip == Tip::None).then_some(())?;
        node.tip = match (self.change, stage(node.applied())) {
            (Change::Swap, Some(_)) => Tip::AcceptedInSwap,
            (Change::Claim, Some(_)) if !has_thawed => return None,
            _ => Tip::Accepted,
        };
        Some(())
    }

    fn ack(&mut self, coordinator: usize) -> Option<()> {
        let coordinator = &self.nodes[coordinator];
        let applied = stage(coordinator.applied());
        let is_open = self.change != Change::Claim || applied.is_none() || applied == FOLDED;
        let counts = |tip| tip == Tip::Accepted || tip == Tip::AcceptedInSwap && applied.is_some();
        (is_open && self.is_quorum(self.those(|node| counts(node.tip)), coordinator))
            .then_some(())?;
        self.is_acked = true;
        Some(())
    }
}
