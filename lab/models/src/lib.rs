//! A breadth-first search of every state. States are told apart by 128-bit fingerprints.
//!
//! The models in `tests` check designs, and share no code with the product.
#![forbid(unsafe_code)]

use std::collections::{HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

/// Who takes a step, what it does, and to what.
pub type Step = (u8, &'static str, u8);
pub const NOBODY: u8 = u8::MAX;

pub trait Model: Clone + Hash {
    fn steps(&self, out: &mut Vec<(Step, Self)>);
    fn violation(&self) -> Option<&'static str>;
    fn is_goal(&self) -> bool;
}

pub struct Outcome {
    pub states: usize,
    pub failure: Option<(&'static str, Vec<Step>)>,
}

impl Outcome {
    /// Panics, with the steps that led there, unless the search ended in just this failure.
    #[track_caller]
    pub fn expect(self, expected: Option<&str>) {
        let (found, trace) = self.failure.unzip();
        println!("{} states: {}", self.states, found.unwrap_or("no violation"));
        assert_eq!(found, expected, "\n{}", lines(&trace.unwrap_or_default()));
    }
}

/// The search must end in `failure`, by way of a step called `cause`. Prints the counterexample.
#[track_caller]
pub fn breaks(outcome: Outcome, failure: &str, cause: &str) {
    let trace = outcome.failure.clone().map(|(_, trace)| trace).unwrap_or_default();
    print!("{}", lines(&trace));
    outcome.expect(Some(failure));
    assert!(trace.iter().any(|step| step.1 == cause), "no step is {cause:?}");
}

fn lines(trace: &[Step]) -> String {
    let show = |number| if number == NOBODY { String::new() } else { format!("{number} ") };
    let line = |&(who, what, which): &Step| format!("  {}{what} {}\n", show(who), show(which));
    trace.iter().map(line).collect()
}

pub const STUCK: &str = "the cell can never serve again";

/// Some state must be a goal. With `progress`, a goal must be in reach of every state.
pub fn search<M: Model>(start: M, progress: bool) -> Outcome {
    let mut seen = HashMap::from([(fingerprint(&start), 0u32)]);
    let mut parents = vec![(0u32, (NOBODY, "", NOBODY))];
    let mut queue = VecDeque::from([(0u32, start)]);
    let (mut edges, mut goals, mut next) = (Vec::new(), Vec::new(), Vec::new());
    while let Some((id, state)) = queue.pop_front() {
        if let Some(why) = state.violation() {
            return failed(why, id, &parents);
        }
        if state.is_goal() {
            goals.push(id);
        }
        state.steps(&mut next);
        for (step, after) in next.drain(..) {
            let to = *seen.entry(fingerprint(&after)).or_insert_with(|| {
                parents.push((id, step));
                queue.push_back((parents.len() as u32 - 1, after));
                parents.len() as u32 - 1
            });
            if progress && to != id && !state.is_goal() {
                edges.push((to, id));
            }
        }
    }
    if goals.is_empty() {
        return failed(STUCK, 0, &parents);
    }
    match progress.then(|| first_stuck(parents.len(), edges, goals)).flatten() {
        Some(id) => failed(STUCK, id, &parents),
        None => Outcome { states: parents.len(), failure: None },
    }
}

fn first_stuck(states: usize, mut edges: Vec<(u32, u32)>, mut open: Vec<u32>) -> Option<u32> {
    edges.sort_unstable();
    let mut reaches = vec![false; states];
    open.iter().for_each(|&id| reaches[id as usize] = true);
    while let Some(id) = open.pop() {
        let first = edges.partition_point(|edge| edge.0 < id);
        for &(_, from) in edges[first..].iter().take_while(|edge| edge.0 == id) {
            if !std::mem::replace(&mut reaches[from as usize], true) {
                open.push(from);
            }
        }
    }
    reaches.iter().position(|it| !it).map(|id| id as u32)
}

fn failed(why: &'static str, mut id: u32, parents: &[(u32, Step)]) -> Outcome {
    let mut trace = Vec::new();
    while id != 0 {
        let (parent, step) = parents[id as usize];
        trace.insert(0, step);
        id = parent;
    }
    Outcome { states: parents.len(), failure: Some((why, trace)) }
}

fn fingerprint(state: &impl Hash) -> [u64; 2] {
    struct Bytes(Vec<u8>);
    impl Hasher for Bytes {
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }
        // Lengths and discriminants are all small.
        fn write_usize(&mut self, small: usize) {
            self.0.push(small.try_into().unwrap());
        }
        fn finish(&self) -> u64 {
            unreachable!()
        }
    }
    let mut bytes = Bytes(Vec::with_capacity(160));
    state.hash(&mut bytes);
    let mut hasher = DefaultHasher::new();
    hasher.write(&bytes.0);
    let first = hasher.finish();
    hasher.write_u8(1);
    [first, hasher.finish()]
}

/// Adds the step that `change` makes of `from`.
pub fn step<S: Clone>(out: &mut Vec<(Step, S)>, from: &S, name: Step, change: impl FnOnce(&mut S)) {
    let mut after = from.clone();
    change(&mut after);
    out.push((name, after));
}
