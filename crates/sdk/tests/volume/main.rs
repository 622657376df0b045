//! The SDK from outside: its state machine under a seeded scheduler, and its handles on threads.

mod clones;
mod crashes;
mod forgery;
mod handles;
mod handshakes;
mod moves;
mod real_io;
mod rig;
mod shedding;
mod stored_format;
mod tampering;
