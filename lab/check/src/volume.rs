//! One volume's calls, by instance, in a form small enough to hold millions.

use crate::history::{Call, Op, Outcome};
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroU64;

/// A key's number in [`Keys`].
pub type Key = u32;
/// A tag, hashed to a fixed size. A collision could hide a violation, but not invent one.
pub type Tag = NonZeroU64;
pub type State = BTreeMap<Key, Tag>;

fn tag(text: &str) -> Tag {
    Tag::new(BuildHasherDefault::<DefaultHasher>::new().hash_one(text)).unwrap_or(Tag::MIN)
}

#[derive(Default)]
pub struct Keys {
    numbers: HashMap<String, Key>,
    names: Vec<String>,
}

impl Keys {
    fn number(&mut self, name: &str) -> Key {
        self.numbers.get(name).copied().unwrap_or_else(|| {
            let number = Key::try_from(self.names.len()).expect("memory runs out before numbers");
            self.numbers.insert(name.into(), number);
            self.names.push(name.into());
            number
        })
    }

    pub fn name(&self, key: Key) -> &str {
        &self.names[key as usize]
    }
}

/// When a call ran, and where the history says so.
#[derive(Debug, Clone, Copy)]
pub struct Span {
    pub line: u64,
    pub start: u64,
    /// The end of time, if no result came.
    pub end: u64,
}

impl Span {
    /// Calls that meet at one instant may have overlapped, since clocks are coarse.
    pub fn precedes(&self, other: &Self) -> bool {
        self.end < other.start
    }
}

pub struct Boot {
    pub span: Span,
    pub counter: u64,
    pub content: State,
}

pub struct Write {
    pub span: Span,
    pub seq: u64,
    /// Has a meaning only if it was acked.
    pub counter: u64,
    pub key: Key,
    pub value: Option<Tag>,
    pub outcome: Outcome,
}

pub struct Read {
    pub span: Span,
    pub key: Key,
    pub value: Option<Tag>,
}

#[derive(Default)]
pub struct Instance {
    /// Those that succeeded, as with reads.
    pub boots: Vec<Boot>,
    pub failed_boots: Vec<Span>,
    /// A boot was refused for what its disk held.
    pub had_a_bad_disk: bool,
    /// That was nothing.
    pub had_an_empty_disk: bool,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// The first write or read to be answered with `fenced`.
    pub fenced: Option<Span>,
}

impl Instance {
    pub fn acked(&self) -> impl Iterator<Item = &Write> {
        self.writes.iter().filter(|write| write.outcome == Outcome::Ok)
    }

    /// Its successful writes and reads.
    pub fn served(&self) -> impl Iterator<Item = Span> {
        self.acked().map(|write| write.span).chain(self.reads.iter().map(|read| read.span))
    }
}

/// A successful boot, and the instance that it made the owner.
#[derive(Clone, Copy)]
pub struct Reign<'a> {
    pub name: &'a str,
    pub boot: &'a Boot,
    pub instance: &'a Instance,
}

#[derive(Default)]
pub struct Volume {
    pub instances: BTreeMap<String, Instance>,
}

/// The value for `name`. It allocates only when the name is new.
pub fn entry<'a, T: Default>(map: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    if !map.contains_key(name) {
        map.insert(name.into(), T::default());
    }
    map.get_mut(name).expect("it is there by now")
}

impl Volume {
    pub fn add(&mut self, line: u64, call: &Call, keys: &mut Keys) {
        let instance = entry(&mut self.instances, &call.instance);
        let span = Span { line, start: call.start_ns, end: call.end_ns.unwrap_or(u64::MAX) };
        let outcome = call.outcome;
        match &call.op {
            Op::Boot { counter, content } if outcome == Outcome::Ok => {
                let pairs = content.iter().flatten();
                let content = pairs.map(|(key, value)| (keys.number(key), tag(value))).collect();
                instance.boots.push(Boot { span, counter: counter.unwrap_or(0), content });
            }
            Op::Boot { .. } => {
                let error = call.error.as_deref();
                instance.had_a_bad_disk |=
                    matches!(error, Some("missing" | "stale" | "forked" | "corrupt"));
                instance.had_an_empty_disk |= error == Some("missing");
                return instance.failed_boots.push(span);
            }
            Op::Write { seq, key, value, counter } => {
                let (key, value) = (keys.number(key), value.as_deref().map(tag));
                let counter = counter.unwrap_or(0);
                instance.writes.push(Write { span, seq: *seq, counter, key, value, outcome });
            }
            Op::Read { key, value } if outcome == Outcome::Ok => {
                let (key, value) = (keys.number(key), value.as_deref().map(tag));
                instance.reads.push(Read { span, key, value });
            }
            Op::Read { .. } => {}
        }
        let fenced = outcome != Outcome::Ok && call.error.as_deref() == Some("fenced");
        if fenced && instance.fenced.is_none_or(|first| span.end < first.end) {
            instance.fenced = Some(span);
        }
    }

    /// Puts each instance's calls in order, whatever the order of the lines.
    pub fn sort(&mut self) {
        for instance in self.instances.values_mut() {
            instance.boots.sort_by_key(|boot| boot.counter);
            instance.writes.sort_unstable_by_key(|write| (write.seq, write.counter));
            instance.reads.sort_unstable_by_key(|read| (read.span.start, read.span.line));
        }
    }

    /// The volume's owners, oldest first.
    pub fn reigns(&self) -> Vec<Reign<'_>> {
        let instances = self.instances.iter();
        let mut reigns: Vec<Reign> = instances
            .filter_map(|(name, instance)| {
                Some(Reign { name, boot: instance.boots.first()?, instance })
            })
            .collect();
        reigns.sort_by_key(|reign| (reign.boot.counter, reign.boot.span.start));
        reigns
    }

    /// The last boot, if it failed and nothing succeeded after it began.
    pub fn left_down(&self) -> Option<Span> {
        let instances = || self.instances.values();
        let last = instances().flat_map(|one| &one.failed_boots).max_by_key(|span| span.start)?;
        let boots = instances().flat_map(|one| &one.boots).map(|boot| boot.span);
        let mut successes = boots.chain(instances().flat_map(Instance::served));
        successes.all(|success| success.precedes(last)).then_some(*last)
    }
}
