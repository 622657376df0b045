//! The addresses of a cell's seats. A name can take seconds to look up, so a command that asks many
//! times looks them all up at once, and once.

use super::parked_sign;
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use std::time::Duration;
use tallyguard_daemon::Endpoint;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::status::NodeStatus;

/// The way to one seat's node.
#[derive(Clone)]
pub(crate) struct SeatLine(Endpoint);

impl SeatLine {
    pub fn open(seat: &SeatConfig) -> Self {
        Self(Endpoint::new(&seat.client).expect("an address is checked when it is made"))
    }

    /// Whether a request would leave at once.
    pub fn is_looked_up(&self) -> bool {
        !self.0.is_awaited()
    }

    /// Adds what a node says of parking to its status.
    pub fn ask_about_parking(&self, status: &mut NodeStatus, timeout: Duration) {
        // In this order, a keeper that has answered did so before the node said what is parked.
        let keeper = self.ask(&AdminRequest::Keeper, timeout);
        if let Ok(AdminReply::Keeper(it)) = keeper.believe_because("it is part of a status") {
            status.keeper = Some(it.clone());
        }
        let parking = match keeper.is_missing() {
            true => keeper,
            false => self.ask(&AdminRequest::Parking, timeout),
        };
        if let Ok(AdminReply::Parking(it)) = parking.believe_because("it is part of a status") {
            status.parking = Some(*it);
        } else if parking.is_missing() || status.keeper.is_some() {
            status.keeper.get_or_insert_default().is_silent = true;
        }
    }

    /// For a seat whose node does not answer.
    pub fn shows_a_parked_member(&self, timeout: Duration) -> bool {
        let is_shown = |address| parked_sign::is_shown_at(address, timeout).unwrap_or(false);
        self.0.addresses().is_ok_and(|addresses| addresses.into_iter().any(is_shown))
    }

    /// Waits for the first lookup, and then at most `timeout` for the reply.
    pub fn ask(&self, request: &AdminRequest, timeout: Duration) -> Hearsay {
        let reply = match self.0.addresses() {
            Ok(addresses) => Hearsay::ask_at(&addresses, request, timeout),
            Err(why) => Hearsay::unreachable(why),
        };
        if reply.is_missing() {
            // The name may have moved to another machine.
            self.0.refresh();
        }
        reply
    }
}
