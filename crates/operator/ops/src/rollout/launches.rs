//! What only a node can say of its own launch and its keeper's. A cell's view shows members, and
//! those outlive a crash.

use crate::asking::latest::ANSWER_TIMEOUT;
use crate::asking::seat_line::SeatLine;
use crate::files::config::SeatConfig;
use crate::unavailable;
use anyhow::{Result, ensure};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::LinkedKeeper;

pub(super) const RESTARTED: &str = "its node has restarted since";

/// Fails unless the seat runs the launch that joined as `member`. Silence is [`crate::Unavailable`].
pub(super) fn check_never_resumed(seat: &SeatConfig, member: MemberId) -> Result<()> {
    let line = SeatLine::open(seat);
    let speaks_for = ask(&line, &AdminRequest::Status, |reply| match reply {
        AdminReply::Status(status) => Some(status.member),
        _ => None,
    })?;
    // In this order, since a launch may resume between the two questions.
    let hop = ask(&line, &AdminRequest::Parking, |reply| match reply {
        AdminReply::Parking(parking) => Some(parking.hop),
        _ => None,
    })?;
    ensure!((speaks_for, hop) == (member, 0), RESTARTED);
    Ok(())
}

pub(super) fn keeper_of(seat: &SeatConfig) -> Result<Option<LinkedKeeper>> {
    let keeper = ask(&SeatLine::open(seat), &AdminRequest::Keeper, |reply| match reply {
        AdminReply::Keeper(keeper) => Some(keeper.linked),
        _ => None,
    });
    keeper.map_err(|why| {
        why.context(format!(
            "seat {} does not say which keeper it has, as no node before release 0.6 can",
            seat.id
        ))
    })
}

fn ask<T>(
    line: &SeatLine,
    request: &AdminRequest,
    read: fn(&AdminReply) -> Option<T>,
) -> Result<T> {
    let reply = line.ask(request, ANSWER_TIMEOUT);
    let answer = reply.believe_because("a host can stop its own node or keeper in any case");
    answer
        .ok()
        .and_then(read)
        .ok_or_else(|| unavailable!("its node gave no answer: {}", reply.note()))
}
