//! Collecting the recovery nodes' offers, and drafting a plan from them by the product's rules.

use super::attempt::Attempt;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::mesh::NodeId;
use crate::world::{Checked, World};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::{DraftError, VerifiedCharter};
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_recovery_rules::{DirectoryChange, PlanOptions, Proposal, SeatOffer};

impl World {
    /// Asks the node at each seat's address, and returns the offers that count.
    pub(super) fn collect_offers(
        &mut self,
        old: &VerifiedCharter,
        answering: &[(usize, NodeId)],
        nonce: Hash,
    ) -> Checked<Vec<SeatOffer>> {
        let nodes = Vec::from_iter(answering.iter().map(|it| it.1));
        let offers = self.ask(&nodes, &AdminRequest::Offer { nonce })?;
        let reports = self.ask(&nodes, &AdminRequest::LogReport)?;
        let verify = |(&(seat, _), replies)| match replies {
            (Some(AdminReply::Offer(offer)), Some(AdminReply::LogReport(report))) => {
                SeatOffer::verify(old, &TESTBED.seat(seat as SeatId), nonce, *offer, *report).ok()
            }
            _ => None,
        };
        Ok(answering.iter().zip(offers.into_iter().zip(reports)).filter_map(verify).collect())
    }

    /// Has `node` hand over the logs that it offered, if it does so.
    pub(super) fn fetch_logs(&mut self, offer: &mut SeatOffer, node: NodeId) -> Checked {
        let mut checked = Ok(());
        let _withheld = offer.fetch_logs(|cargo, number| {
            let replies = self.ask(&[node], &AdminRequest::LogPart { cargo, number });
            match replies.inspect_err(|violation| checked = Err(violation.clone()))?.pop() {
                Some(Some(AdminReply::LogPart(part))) => Ok(*part),
                _ => Err("no part came".into()),
            }
        });
        checked
    }

    /// Does without every seat that the tools complain of, and accepts damage, with no second thought.
    pub(super) fn draft_plan(
        &mut self,
        cell: usize,
        old: &VerifiedCharter,
        offers: &[SeatOffer],
        attempt: &mut Attempt,
    ) -> Result<Proposal, DraftError> {
        let mut options = PlanOptions {
            seats: self.places(cell).map(|place| TESTBED.seat(place.machine as SeatId)).collect(),
            without: attempt.named.iter().copied().collect(),
            waiver: self.needs_waiver(cell, old),
            ..PlanOptions::default()
        };
        loop {
            let drafted = self.directory(cell).plan(old, &options, offers);
            if let Some(opened) = &drafted.opened {
                self.directory(cell).apply(DirectoryChange::Current(opened));
            }
            match drafted.plan {
                Err(
                    DraftError::NoOffer(seats)
                    | DraftError::UnknownSeats(seats)
                    | DraftError::UnlistedSeats(seats),
                ) => options.without.extend(seats),
                Err(DraftError::Damaged(_)) => {
                    self.reach(Hard::OldLogExposed);
                    (options.accept_damage, attempt.accepts_damage) = (true, true);
                }
                Err(error @ (DraftError::LacksOrder(_) | DraftError::LacksActivation)) => {
                    self.reach(Hard::OldLogsRefused);
                    return Err(error);
                }
                result => return result,
            }
        }
    }
}
