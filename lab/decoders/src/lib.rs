//! Every decoder that reads a host's bytes, wrapped for fuzzers and property tests.
//!
//! A target panics if its decoder does, and also if the decoder believes something forged.
#![forbid(unsafe_code)]

mod fixture;
mod papers;
mod session;
mod volume;

/// One decoder.
pub struct Target {
    pub name: &'static str,
    /// Inputs that it accepts, for mutation to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Feeds it any bytes, and says whether it accepted them.
    pub feed: fn(&[u8]) -> bool,
}

pub const TARGETS: &[Target] = &[
    session::PARCELS,
    session::REQUEST,
    session::REPLY,
    session::HELLO,
    session::WELCOME,
    papers::TOKEN,
    papers::MANIFEST,
    papers::ADMIN,
    papers::NODE_SETTINGS,
    volume::VOLUME_FILES,
];

/// The body of the fuzz target called `name`.
pub fn fuzz(name: &str, bytes: &[u8]) {
    let target = TARGETS.iter().find(|target| target.name == name);
    (target.expect("each fuzz target is named after a decoder").feed)(bytes);
}
