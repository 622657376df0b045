//! The SDK from outside: its state machine under a seeded scheduler, and its handles on threads.

mod batches;
mod busy_owners;
mod clones;
mod crashes;
mod failed_syncs;
mod forgery;
mod handles;
mod handshakes;
mod healing;
mod hints;
mod moves;
mod ports;
mod quorum_replies;
mod real_io;
mod rig;
mod scans;
mod sharing;
mod shedding;
mod space;
mod standbys;
mod stored_format;
mod survivors;
mod takeovers;
mod tampering;
mod unlocked;
mod witness;
