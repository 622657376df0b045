//! The only way to and from an unmodified program.
//!
//! No file system can fence a program that answers from its memory. So the [`ReplyGate`] takes each piece
//! of a reply, and releases it only after a later round of the mesh, which acks every file change so
//! far and confirms the owner. Clients reach it over the attested channel, through a [`GateClient`].
//! `protocol.md` says what the two send each other.

mod client;
mod connection_threads;
mod holding;
mod opening;
mod output;
mod owner_search;
mod room;
mod server;
#[allow(unsafe_code)]
mod silence;
mod tunnel;

pub use client::GateClient;
pub use opening::{GateRequest, parse_opening};
pub use output::ProgramOutput;
pub use owner_search::TrustLoader;
pub use room::limit_on_open_files;
pub use server::{PortOpener, ReplyGate};
