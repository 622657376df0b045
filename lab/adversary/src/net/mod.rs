//! What a host can do to the network.

mod acceptor;
mod flood;
mod forger;
mod meddler;
mod proxy;
mod switchboard;
mod tap;
mod valid_flood;

pub use flood::Flood;
pub use forger::Forger;
pub use meddler::{Captured, Meddler, Mischief, flip_a_bit};
pub use proxy::{Impairment, Proxy};
pub use switchboard::{LinkFault, Switchboard};
pub use tap::{Tap, Toward};
pub use valid_flood::Launcher;
