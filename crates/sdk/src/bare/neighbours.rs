//! What the running launches of one volume tell each other, if they share a directory.

use crate::os::Notice;
use tallyguard_enclave::Dir;

pub(super) struct Neighbours {
    dir: Dir,
    /// The volume's.
    tag: String,
}

impl Neighbours {
    pub fn new(dir: &Dir, tag: &str) -> Self {
        Self { dir: dir.clone(), tag: tag.into() }
    }

    pub fn post(&self, topic: NoticeTopic, number: u64) -> Notice {
        Notice::post(&self.dir, &self.text_of(topic), number)
    }

    pub fn read(&self, topic: NoticeTopic) -> Option<u64> {
        Notice::read(&self.dir, &self.text_of(topic))
    }

    fn text_of(&self, topic: NoticeTopic) -> String {
        let tag = &self.tag;
        match topic {
            NoticeTopic::Owner { epoch } => format!("{tag} owner {epoch}"),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum NoticeTopic {
    /// That owner writes here, so the directory is no copy.
    Owner { epoch: u64 },
}
