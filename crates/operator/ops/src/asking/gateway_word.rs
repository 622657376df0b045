//! What the gateways say of a cell whose listed seats do not serve. Programs reach the cell through
//! them, so they know of seats that an old config lacks. It is their hosts' word, and silence shows nothing.

use crate::cell::Cell;
use crate::waiting::in_parallel;
use crate::{MeshDir, unavailable};
use anyhow::Result;
use std::time::Duration;
use tallyguard_control::admin_client::RoutingHints;
use tallyguard_protocol::ids::Route;

/// A gateway tells of all its cells as soon as the link is open.
const FIRST_WORD: Duration = Duration::from_secs(1);
/// In this time a gateway gives up nodes that have only just stopped or frozen.
const LAST_WORD: Duration = Duration::from_secs(5);

/// Fails if a gateway keeps saying that `cell` serves.
pub(crate) fn check_none_reaches(cell: &Cell) -> Result<()> {
    let (mesh, route) = (MeshDir::open(cell.mesh_path())?, cell.rules()?.lineage().route());
    let ask = |gateway| keeps_reaching(gateway, route).then_some(gateway);
    let answers = in_parallel(mesh.config.gateways.iter().map(|it| &**it), ask);
    match answers.into_iter().flatten().next() {
        None => Ok(()),
        Some(gateway) => Err(unavailable!(
            "the gateway {gateway} says that cell {} serves, perhaps on seats that this config lacks. \
             Stop no node, and compare the config with that gateway's. If the gateway is wrong, stop \
             it, or take it out of this config",
            cell.name
        )),
    }
}

fn keeps_reaching(gateway: &str, route: Route) -> bool {
    let Ok(mut hints) = RoutingHints::of(gateway, FIRST_WORD) else { return false };
    let mut serves = false;
    while let Ok((of, hint)) = hints.next_within(if serves { LAST_WORD } else { FIRST_WORD }) {
        match hint.serves {
            _ if of != route => {}
            true => serves = true,
            false => return false,
        }
    }
    serves
}
