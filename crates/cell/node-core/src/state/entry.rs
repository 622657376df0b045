//! What a log entry holds.

use super::{Change, Submission};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::activation::SignedActivation;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::naming::{SignedCreation, SignedEntry};
use tallyguard_protocol::order::SignedOrder;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::Import;
use tallyguard_protocol::wire::{self, Malformed};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    pub index: u64,
    /// The payload is a [`Body::Change`], which Raft must know without decoding it.
    pub changes_members: bool,
    /// An encoded [`Body`], or nothing.
    pub payload: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Changes nothing. That it commits shows that its proposer still leads.
    Empty,
    Submission(Arc<Submission>),
    Change(Change),
    Order(Arc<Vetted>),
    /// Records from another cell.
    Import(Box<Import>),
    /// The destination has imported what the order with this sequence number moved.
    Delivered(u64),
    Activate(Box<SignedActivation>),
    /// Every voter and learner has said that it reads this level.
    RaiseLevel(u8),
    /// The time on the leader's host, for the events that have none yet.
    StampEvents(tallyguard_protocol::event::UnixTime),
    /// The leader has checked its signatures, and that it names this identity.
    Enter(Arc<SignedEntry>),
    /// The same goes for this.
    Create(Arc<SignedCreation>),
}

impl Entry {
    /// Skipping an entry would fork the cell, so whoever cannot read one must go no further.
    pub fn body(&self) -> Result<Body, Malformed> {
        if self.payload.is_empty() {
            return Ok(Body::Empty);
        }
        wire::LOG_ENTRY.decode(&self.payload)
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.payload.len() + 128
    }
}

/// An order whose signatures and cell the leader has checked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Vetted {
    /// It keeps its signatures, which the destination of a move checks again.
    pub signed: SignedOrder,
    pub given_to: Signed<CellCertificate>,
    /// The leader found every voter healthy, or for a revocation, a majority on other machines.
    pub healthy: bool,
}
