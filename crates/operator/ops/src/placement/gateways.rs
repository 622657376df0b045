//! Whether the gateways reach a cell. A program whose volume moves out of their reach stalls.

use crate::cell::Cell;
use crate::volumes::moves::BRIEF_TIMEOUT;
use crate::waiting::in_parallel;
use crate::{MeshDir, unavailable};
use anyhow::Result;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_control::admin_client::RoutingHints;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::ids::Route;

/// Fails if a gateway answers, and does not reach one of `cells` by `timeout`.
pub(super) fn check_reach<'a>(
    mesh: &MeshDir,
    cells: impl Iterator<Item = &'a Cell>,
    timeout: Duration,
) -> Result<()> {
    let cells = cells.map(|cell| Ok((cell.rules()?.lineage().route(), &*cell.name)));
    let cells = cells.collect::<Result<BTreeMap<_, _>>>()?;
    if cells.is_empty() {
        return Ok(());
    } else if mesh.config.gateways.is_empty() {
        let names = Vec::from_iter(cells.values());
        say(format_args!("note: every agent's config must list the cells {names:?}"));
    }
    let check = |gateway: &_| check_one(gateway, cells.clone(), timeout);
    in_parallel(mesh.config.gateways.iter().map(|it| &**it), check).into_iter().collect()
}

fn check_one(gateway: &str, mut unreached: BTreeMap<Route, &str>, timeout: Duration) -> Result<()> {
    let brief = timeout.min(BRIEF_TIMEOUT);
    let first =
        RoutingHints::of(gateway, brief).and_then(|mut it| Ok((it.next_within(brief)?, it)));
    let (first, mut hints) = match first {
        Ok(opened) => opened,
        // Agents pass over a gateway that is down, and a firewall may hide it only from here.
        Err(why) => {
            say(format_args!("warning: the gateway {gateway} was not checked: {why}"));
            return Ok(());
        }
    };
    let later = std::iter::from_fn(|| hints.next_within(timeout).ok());
    for (route, _) in [first].into_iter().chain(later).filter(|(_, hint)| hint.serves) {
        unreached.remove(&route);
        if unreached.is_empty() {
            return Ok(());
        }
    }
    Err(unavailable!(
        "the gateway {gateway} does not reach the cells {:?}, so nothing was moved; copy the config \
         to its machine",
        Vec::from_iter(unreached.values())
    ))
}
