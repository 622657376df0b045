//! What a host can do to the network.

mod acceptor;
mod flood;
mod forger;
mod https;
mod meddler;
mod proxy;
mod rerouter;
mod switchboard;
mod tap;
mod time_relay;
mod valid_flood;

pub use flood::Flood;
pub use forger::Forger;
pub use https::{HttpsClient, Interceptor};
pub use meddler::{Captured, Meddler, Mischief, flip_a_bit};
pub use proxy::{Impairment, Proxy};
pub use rerouter::Rerouter;
pub use switchboard::{LinkFault, Switchboard};
pub use tap::{Tap, Toward};
pub use time_relay::{TimeRelay, TimeTrick};
pub use valid_flood::Launcher;
