//! The untrusted relay between programs and the mesh. It holds no key, so it can only cost time.
//!
//! On a program's host it is the *agent*. Chained in front of the nodes it is a *gateway*, which
//! packs the envelopes of many hosts into few packets.
//!
//! - [`relay`] decides everything, and touches no socket or clock.
//! - [`RelayServer`] runs one relay for clients that connect over TCP.
//! - [`Agents`] runs many relays in the caller's event loop, for programs in the same process.
#![forbid(unsafe_code)]

mod address;
mod agents;
mod error;
mod monitor;
mod net;
pub mod relay;
mod roster;
mod server;
mod settings;

pub use agents::{AgentId, Agents};
pub use error::RelayError;
pub use relay::RelayKind;
pub use server::{RelayServer, Reloader, RunningRelay};
pub use settings::{RelaySettings, Upstreams};
