//! What a root holder reads before signing a halt order or a delegation.

use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::order::RootHalt;

pub(super) fn describe_halt(RootHalt { cell, challenges }: &RootHalt) -> String {
    let reach = match challenges.len() {
        0 => "It halts only nodes of releases 0.1 and 0.2, and for those it never expires.".into(),
        nodes => format!(
            "It halts the {nodes} nodes that ran when it was drafted, and expires a day later, \
             or when the cell takes an unlimited key's order."
        ),
    };
    format!(
        "An order to halt the cell {cell}.\n{reach}\n\
         They write out their memory and stop, and only a recovery opens the cell again."
    )
}

pub(super) fn describe_delegation(Delegation { key, serial, limits, mesh }: &Delegation) -> String {
    let mut lines = vec![format!("A delegation to the signing key {key}, with serial {serial}.")];
    lines.push(match mesh {
        Some(mesh) => format!("It holds only in the mesh with the fingerprint {mesh}."),
        None => {
            "It names no mesh, so it holds in every mesh of 0.1 or 0.2 with these roots.".into()
        }
    });
    match limits {
        None => lines.push(
            "Whoever holds that key can sign any program or node for any volume, and give any order."
                .into(),
        ),
        Some(limits) => {
            lines.push(format!("It is limited to {limits}."));
            lines.push(
                "Whoever holds that key can read and change those volumes. It signs no node and \
                 activates no cell."
                    .into(),
            );
            let wide = limits.orders.iter().filter(|kind| kind.affects_the_whole_cell());
            lines.extend(wide.map(|kind| {
                format!("Its {} orders can affect other volumes too.", kind.as_str())
            }));
        }
    }
    lines.push(format!("That lasts until a cell's signer floor is raised above {serial}."));
    lines.join("\n")
}
