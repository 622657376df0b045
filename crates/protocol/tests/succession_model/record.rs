//! What one holder remembers of a lineage, and what that lets it sign.

use crate::world::{Flaw, Id, World};

/// The lines for which a record is the holder's whole history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Covers {
    /// It is as old as the key.
    EveryFounding,
    /// It was started from a serving identity of the line that begins here.
    Line(Id),
    Nothing,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Record {
    pub covers: Covers,
    pub last_plan: Option<Id>,
    pub confirmed: Option<Id>,
}

impl Record {
    pub const EMPTY: Self = Self { covers: Covers::EveryFounding, ..Self::MISSING };
    pub const MISSING: Self = Self { covers: Covers::Nothing, last_plan: None, confirmed: None };

    pub fn enrolled(world: &World, serving: Id, flaw: Option<Flaw>) -> Self {
        let covers = Covers::Line(world.line(serving, flaw));
        Self { covers, last_plan: None, confirmed: Some(serving) }
    }

    pub fn covers(&self, world: &World, identity: Id, flaw: Option<Flaw>) -> bool {
        let line = world.line(identity, flaw);
        match self.covers {
            Covers::EveryFounding => !world[line].is_waived,
            Covers::Line(covered) => covered == line,
            Covers::Nothing => false,
        }
    }

    pub fn accepts_source(&self, world: &World, source: Id) -> bool {
        self.confirmed
            .is_none_or(|it| it == source || world[source].generation > world[it].generation)
    }

    pub fn sign_plan(self, world: &World, plan: Id, flaw: Option<Flaw>) -> Option<Self> {
        let source = world[plan].source?;
        let is_newer =
            self.last_plan.is_none_or(|it| world[plan].generation > world[it].generation);
        let may_judge = world[plan].is_waived || self.covers(world, source, flaw);
        (may_judge && is_newer && self.accepts_source(world, source))
            .then_some(Self { last_plan: Some(plan), ..self })
    }

    pub fn confirm(self, plan: Id) -> Option<Self> {
        (self.last_plan == Some(plan)).then_some(Self { confirmed: Some(plan), ..self })
    }
}
