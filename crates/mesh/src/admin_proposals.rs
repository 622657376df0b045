//! Operators' and other cells' requests, on their way through the leader's log.

use crate::cell::CellIdentity;
use crate::consensus::Consensus;
use crate::failure_detector::FailureDetector;
use crate::output::Output;
use crate::state::{Body, Entry, Outcome, State};
use crate::view::cell_view;
use std::collections::VecDeque;
use tallyguard_protocol::admin::{AdminReply, Review};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{OrderRefused, Receipt};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::status::Condition;

const MAX_UNANSWERED: usize = 512;

/// What a caller is owed.
pub(crate) enum PendingReply {
    Review {
        nonce: Hash,
    },
    Receipt {
        subject: Hash,
    },
    OrderReceipt {
        subject: Hash,
        sequence: u64,
    },
    /// The entry holds only a part of what was asked for.
    Refusal(String),
}

struct ProposalInFlight {
    index: u64,
    term: u64,
    ticket: u64,
    pending_reply: PendingReply,
    /// Known once the entry is applied. An order may take further entries to have its full effect.
    outcome: Option<Outcome>,
}

#[derive(Default)]
pub(crate) struct AdminProposals(VecDeque<ProposalInFlight>);

impl AdminProposals {
    pub fn has_room(&self, consensus: &Consensus) -> bool {
        consensus.can_propose() && self.0.len() < MAX_UNANSWERED
    }

    /// The caller has checked [`Self::has_room`].
    pub fn propose(
        &mut self,
        consensus: &mut Consensus,
        body: &Body,
        ticket: u64,
        pending_reply: PendingReply,
    ) {
        let index = consensus.propose(body);
        self.0.push_back(ProposalInFlight {
            index,
            term: consensus.term(),
            ticket,
            pending_reply,
            outcome: None,
        });
    }

    /// Answers whoever can be answered, now that `state` has applied `entry` with this outcome.
    pub fn applied<T>(
        &mut self,
        entry: &Entry,
        outcome: Outcome,
        state: &State,
        cell: &CellIdentity,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        self.0.retain_mut(|flight| {
            // Another leader's entry at the same index has another term.
            if (flight.index, flight.term) == (entry.index, entry.term) {
                flight.outcome = Some(outcome.clone());
            }
            let reply = flight.outcome.as_mut().and_then(|outcome| match flight.pending_reply {
                PendingReply::Review { nonce } => {
                    let view = cell_view(state, failure_detector);
                    Some(AdminReply::Review(cell.sign(Review {
                        nonce,
                        leader: failure_detector.me(),
                        view,
                        index: state.index,
                    })))
                }
                // Its number is still free, so a signed refusal could turn out to be false.
                PendingReply::OrderReceipt { sequence, .. }
                    if outcome.as_ref().is_err_and(|refusal| !refusal.is_final_for(sequence))
                        && !Bug::RefusalLeavesNumberFree.is_planted() =>
                {
                    Some(match outcome {
                        Err(lasting @ OrderRefused::SignerRetired) => {
                            AdminReply::Refused(lasting.to_string())
                        }
                        _ => AdminReply::NotLeader,
                    })
                }
                PendingReply::Refusal(ref why) => Some(AdminReply::Refused(why.clone())),
                // The identity may yet be abandoned, and a receipt would then promise what is not so.
                PendingReply::OrderReceipt { .. } if !state.is_active() => {
                    Some(AdminReply::Refused(match outcome {
                        Ok(()) => format!("no receipt yet: {}", Condition::AwaitingActivation),
                        Err(refusal) => refusal.to_string(),
                    }))
                }
                PendingReply::Receipt { subject } | PendingReply::OrderReceipt { subject, .. } => {
                    let outcome = state.final_outcome(subject, outcome)?;
                    Some(AdminReply::Receipt(cell.sign(Receipt { subject, outcome })))
                }
            });
            reply.map(|reply| out.push(Output::Admin { ticket: flight.ticket, reply })).is_none()
        });
    }

    /// Sends everyone elsewhere, unless this node still leads in the term that they waited in.
    pub fn abandon_unless<T>(&mut self, leading_term: Option<u64>, out: &mut Vec<Output<T>>) {
        while let Some(flight) = self.0.pop_front_if(|flight| Some(flight.term) != leading_term) {
            out.push(Output::Admin { ticket: flight.ticket, reply: AdminReply::NotLeader });
        }
    }
}
