//! Operators' and other cells' requests, on their way through the leader's log.

use crate::cell::CellIdentity;
use crate::consensus::Consensus;
use crate::failure_detector::FailureDetector;
use crate::output::Output;
use crate::state::{AnyEntry, Body, Entry, Outcome, State};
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
    /// The entry is empty, since the order's number was used before it came.
    UsedNumber {
        subject: Hash,
    },
    /// The entry holds only a part of what was asked for.
    Refusal(String),
    /// The receipt says what holds once the log has come this far, whichever copy made it so.
    EntryReceipt {
        subject: Hash,
        signed: AnyEntry,
    },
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

    /// Has `ticket` wait for an entry of this `term` that will answer for `subject`, if there is one.
    pub fn join(&mut self, subject: Hash, term: u64, ticket: u64) -> bool {
        let is_same = |flight: &&ProposalInFlight| {
            matches!(flight.pending_reply, PendingReply::Receipt { subject: it } if it == subject)
                && flight.term == term
                && flight.outcome.is_none()
        };
        let Some(index) = self.0.iter().find(is_same).map(|flight| flight.index) else {
            return false;
        };
        let pending_reply = PendingReply::Receipt { subject };
        self.0.push_back(ProposalInFlight { index, term, ticket, pending_reply, outcome: None });
        true
    }

    /// Whether a copy of this entry of volumes is on its way through the log.
    pub fn has_entry(&self, subject: Hash) -> bool {
        self.0.iter().any(|flight| {
            matches!(flight.pending_reply, PendingReply::EntryReceipt { subject: it, .. } if it == subject)
        })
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
            // A snapshot may have come with the later term, and hidden how a frozen order ended.
            if flight.term < entry.term {
                out.push(Output::Admin { ticket: flight.ticket, reply: AdminReply::NotLeader });
                return false;
            }
            if (flight.index, flight.term) == (entry.index, entry.term) {
                flight.outcome = Some(match flight.pending_reply {
                    PendingReply::UsedNumber { .. } => {
                        Err(OrderRefused::Sequence { next: state.next_order() })
                    }
                    _ => outcome.clone(),
                });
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
                PendingReply::EntryReceipt { subject, ref signed } => {
                    Some(match state.plan_entry(signed.terms()) {
                        Ok(missing) if !missing.is_empty() => AdminReply::NotLeader,
                        planned => AdminReply::Receipt(
                            cell.sign(Receipt { subject, outcome: planned.map(drop) }),
                        ),
                    })
                }
                // The identity may yet be abandoned, and a receipt would then promise what is not so.
                PendingReply::OrderReceipt { .. } if !state.is_active() => {
                    Some(AdminReply::Refused(match outcome {
                        Ok(()) => format!("no receipt yet: {}", Condition::AwaitingActivation),
                        Err(refusal) => refusal.to_string(),
                    }))
                }
                PendingReply::Receipt { subject }
                | PendingReply::OrderReceipt { subject, .. }
                | PendingReply::UsedNumber { subject } => {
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

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::MemberId;
    use tallyguard_protocol::testbed::Testbed;

    #[test]
    fn a_deposed_leader_signs_no_outcome_that_it_saw_before_a_snapshot() {
        let paper = Testbed::new(1).paper_cell();
        let rules = paper.charter.body.rules.clone();
        let charter = paper.charter.into_verified(&rules.origin()).unwrap();
        let cell = CellIdentity::new(&charter, paper.secret).unwrap();
        let pending_reply = PendingReply::Receipt { subject: Hash([1; 32]) };
        let frozen =
            ProposalInFlight { index: 5, term: 1, ticket: 0, pending_reply, outcome: Some(Ok(())) };
        let next =
            Entry { term: 2, index: 90, changes_members: false, payload: Default::default() };
        let (detector, mut out) = (
            FailureDetector::new(crate::state::Peer::vacant(MemberId([0; 8]))),
            Vec::<Output<()>>::new(),
        );
        AdminProposals([frozen].into()).applied(
            &next,
            Ok(()),
            &State::blank(&rules),
            &cell,
            &detector,
            &mut out,
        );
        assert!(matches!(out[..], [Output::Admin { reply: AdminReply::NotLeader, .. }]));
    }
}
