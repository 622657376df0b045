//! The programs' side of the world: volumes, launches of the real SDK core, and their hosts.

mod calls;
mod damage;
mod host;
mod network;
mod program;
mod relay;
mod segments;
mod standby;
mod volume;

pub use network::{Connection, ConnectionId, Packet};
pub use program::{Program, ProgramId};
pub use relay::{Relay, RelayId};
pub use volume::Volume;
