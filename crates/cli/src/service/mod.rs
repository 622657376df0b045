//! What `tallyguard` shares with `tallyguard-platform`, which runs as root and so has no other code.

pub mod output;
pub mod platform;
pub mod signals;
