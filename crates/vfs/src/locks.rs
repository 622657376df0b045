//! SQLite's file locks, among the connections of this process. No other process has the volume.

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    None,
    Shared,
    /// This connection will write. Others may still start to read.
    Reserved,
    /// It waits for the readers to finish, and keeps new ones out.
    Pending,
    Exclusive,
}

/// The locks on one database.
#[derive(Debug, Default)]
pub struct Locks {
    /// The connections at [`Level::Shared`] or above.
    readers: usize,
    /// The level of the one connection that is above [`Level::Shared`].
    writer: Option<Level>,
}

impl Locks {
    /// Raises `held` as far toward `wanted` as the others allow.
    pub fn raise(&mut self, held: &mut Level, wanted: Level) {
        if *held == Level::None && self.writer < Some(Level::Pending) {
            self.readers += 1;
            *held = Level::Shared;
        }
        let may_write = *held > Level::Shared || *held == Level::Shared && self.writer.is_none();
        if wanted > *held && may_write {
            *held = if self.readers > 1 { wanted.min(Level::Pending) } else { wanted };
            self.writer = Some(*held);
        }
    }

    /// `wanted` is [`Level::Shared`] or [`Level::None`].
    pub fn lower(&mut self, held: &mut Level, wanted: Level) {
        if *held > Level::Shared {
            self.writer = None;
        }
        if *held > Level::None && wanted == Level::None {
            self.readers -= 1;
        }
        *held = wanted.min(*held);
    }

    pub fn has_writer(&self) -> bool {
        self.writer.is_some()
    }
}
