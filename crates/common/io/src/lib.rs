//! The I/O plumbing that programs, relays and nodes share. It is trusted code.
#![forbid(unsafe_code)]

mod address;
mod busy_poll;
mod clients;
mod dial;
mod endpoint;
mod rate_limit;
mod socket;
mod spare_cores;
mod stream;
#[cfg(test)]
mod tests;
mod threads;

pub use address::port_of;
pub use busy_poll::{Awaited, BusyPoll};
pub use clients::{Client, ClientTable, ConnectionId, MAX_UNSENT};
pub use dial::refuse_self_connection;
pub use endpoint::{Endpoint, known_names, recall_names, resolve, resolve_all};
pub use rate_limit::RateLimit;
pub use socket::{Socket, send_at_once};
pub use stream::{Envelopes, ReadBuffer, ReadError, Stream};
pub use threads::{spawn, spawn_pool};
