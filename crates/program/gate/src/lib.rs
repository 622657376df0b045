//! The only way to and from an unmodified program.
//!
//! No file system can fence a program that answers from its memory. So the [`ReplyGate`] takes each piece
//! of a reply, and releases it only after a later round of the mesh, which acks every file change so
//! far and confirms the owner. Clients reach it over the attested channel, through a [`GateClient`].
//! `protocol.md` says what the two send each other.
#![forbid(unsafe_code)]

mod client;
mod connection_threads;
mod holding;
mod opening;
mod output;
mod server;
mod tunnel;

pub use client::{GateClient, TrustLoader};
pub use opening::{GateRequest, parse_opening};
pub use output::ProgramOutput;
pub use server::{PortOpener, ReplyGate};
