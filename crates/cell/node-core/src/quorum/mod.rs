//! Serving programs from any voter, with no leader in the path of a write.
//!
//! A volume has one writer and its advances are cumulative, so they need a majority but no order.
//! The voter that a request reaches is its *coordinator*. It sends a *round* to every voter, each
//! keeps the advance as its *tip* for the volume and syncs it, and a majority's votes are the ack.
//!
//! Only a change of writer needs an order, and that goes through the Raft log. Its entry *freezes*
//! the volume: a voter that has applied it accepts no more advances, and submits its tip to the log.
//! The change takes effect once a majority has done so. That majority overlaps the one behind every
//! ack, so the record then holds every acked write, and no later round can succeed.
//!
//! A change of voters or floors works in the same way for all volumes at once. It raises the *rules
//! index*, which every vote carries, and each voter then *drains* all of its tips into the log.
//!
//! | Module | Job |
//! |---|---|
//! | `coordinator` | Where each request goes next, and the one way out for an ack |
//! | `owner_request` | The record that would ack a request in a round |
//! | `rounds` | Gathering requests into rounds, and counting votes |
//! | `near_majority`, `flow` | Which voters a round goes to first, under load |
//! | `late_copies` | How the other voters get it |
//! | `acceptor`, `tips` | A voter's part in a round, and what it keeps |
//! | `submitter` | What this voter asks the leader to put in the log |

mod acceptor;
mod coordinator;
mod drain;
mod effect;
mod flow;
mod late_copies;
mod messages;
mod near_majority;
mod owner_request;
mod rounds;
mod submitter;
mod tips;

pub(crate) use acceptor::{Accepted, accept};
pub(crate) use coordinator::Coordinator;
pub(crate) use effect::{Effect, Waiter};
pub(crate) use flow::Flow;
#[cfg(test)]
pub(crate) use messages::Question;
pub(crate) use messages::{Round, Vote};
pub use rounds::LARGE_ROUND;
pub use tips::TipsWorker;
pub(crate) use tips::{GuardsOf, Tips};
