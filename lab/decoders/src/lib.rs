//! Every decoder that reads a host's bytes, wrapped for fuzzers and property tests.
//!
//! A target panics if its decoder does, and also if the decoder believes something forged.
#![forbid(unsafe_code)]

mod archive;
mod cell;
mod fixture;
mod instant_cell;
mod node;
mod operator;
mod papers;
mod parking;
mod program;
mod recording;
mod rejoin;
mod segments;
mod servers;
mod session;
pub mod signed_contents;
mod store_answers;
mod store_links;
mod stores;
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
    session::ENVELOPES,
    session::REQUEST,
    session::REPLY,
    session::HELLO,
    session::WELCOME,
    store_links::STORE_LINK,
    store_links::HEAD_READER,
    papers::TOKEN,
    papers::MANIFEST,
    papers::ADMIN,
    papers::LAUNCH_REQUEST,
    papers::NODE_SETTINGS,
    node::PEER_HANDSHAKE,
    node::NODE_LOG,
    node::ENDED_LOG,
    volume::VOLUME_FILES,
    volume::LOG_SCANNER,
    volume::KEYLESS_COPY,
    segments::SEGMENT_FILES,
    cell::PEER_MESSAGE,
    cell::LOG_RECORDS,
    cell::LOG_RECORDS_V1,
    rejoin::RECORD_CACHE,
    parking::TO_KEEPER,
    parking::FROM_KEEPER,
    parking::PARKED_LOG,
    cell::SIGNED_OFFER,
    cell::ADMIN_REPLY,
    program::BARE_FILES,
    program::PROOF,
    program::PROGRAM_SETTINGS,
    servers::TIME_ANSWER,
    servers::CHANNEL_QUOTE,
    servers::GATE_OPENING,
    operator::DOCUMENT,
    operator::CONFIG,
    operator::VOLUME_LIST,
    operator::REGISTER,
    stores::TO_STORE,
    stores::FROM_STORE,
    stores::STORE_LABEL,
    store_answers::STORE_ANSWERS,
];

/// The body of the fuzz target called `name`.
pub fn fuzz(name: &str, bytes: &[u8]) {
    if name == "signed_contents" {
        signed_contents::play(bytes);
        return;
    }
    let target = TARGETS.iter().find(|target| target.name == name);
    (target.expect("each fuzz target is named after a decoder").feed)(bytes);
}

/// `genuine`, cut or padded to the mask's length, with the mask's bits flipped.
fn masked(genuine: &[u8], mask: &[u8]) -> Vec<u8> {
    let padded = genuine.iter().chain(std::iter::repeat(&0));
    padded.zip(mask).map(|(byte, flips)| byte ^ flips).collect()
}
