//! The programs' side of the world: volumes, launches of the real SDK core, and their hosts.

mod calls;
mod program;
mod relay;
mod volume;

pub use program::{Program, ProgramId};
pub use volume::Volume;
