//! What the running launches of one volume tell each other, if they share a directory.

use crate::os::LockNotice;
use std::ops::RangeInclusive;
use tallyguard_enclave::Dir;

#[derive(Clone)]
pub(super) struct Neighbours {
    dir: Dir,
    /// The volume's.
    tag: String,
}

#[derive(Clone, Copy)]
pub(super) enum NoticeTopic<'a> {
    /// That owner writes here, so the directory is no copy.
    Owner { epoch: u64 },
    /// A range: the proofs of a list that has this file, and that could not be written.
    Retired { name: &'a str },
    /// A range: a boot is about to load one of these states, so their files are to stay.
    Loading,
}

pub(super) struct RangeNotice([LockNotice; 2]);

impl Neighbours {
    pub fn new(dir: &Dir, tag: &str) -> Self {
        Self { dir: dir.clone(), tag: tag.into() }
    }

    pub fn post(&self, topic: NoticeTopic, number: u64) -> LockNotice {
        LockNotice::post(&self.dir, &self.text_of(topic, "is"), number)
    }

    pub fn read(&self, topic: NoticeTopic) -> Option<u64> {
        LockNotice::read(&self.dir, &self.text_of(topic, "is"))
    }

    pub fn post_range(&self, topic: NoticeTopic, range: &RangeInclusive<u64>) -> RangeNotice {
        let post = |end, number| LockNotice::post(&self.dir, &self.text_of(topic, end), number);
        RangeNotice([post("from", *range.start()), post("to", *range.end())])
    }

    pub fn read_range(&self, topic: NoticeTopic) -> Option<RangeInclusive<u64>> {
        let read = |end| LockNotice::read(&self.dir, &self.text_of(topic, end));
        Some(read("from")?..=read("to")?)
    }

    fn text_of(&self, topic: NoticeTopic, part: &str) -> String {
        let tag = &self.tag;
        match topic {
            NoticeTopic::Owner { epoch } => format!("{tag} owner {epoch} {part}"),
            NoticeTopic::Retired { name } => format!("{tag} retired {name} {part}"),
            NoticeTopic::Loading => format!("{tag} loading {part}"),
        }
    }
}

impl RangeNotice {
    pub fn change(&mut self, range: &RangeInclusive<u64>) {
        self.0[1].change(*range.end());
        self.0[0].change(*range.start());
    }
}
