//! `order list`.

use crate::output::OutputMode;
use crate::table::table;
use serde_json::json;
use std::time::Duration;
use tallyguard_ops::asking::leader::Leader;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::{MeshDir, orders};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::naming::EnteredByKey;
use tallyguard_protocol::order::ListedOrder;

pub fn run(
    mesh: &MeshDir,
    cell: &Cell,
    timeout: Duration,
    output: OutputMode,
) -> anyhow::Result<()> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    orders::settle(mesh, cell, &mut leader);
    let history = leader.order_history()?;
    let fields = |order: &ListedOrder| {
        json!({
            "sequence": order.sequence,
            "kind": OrderKind::name(order.kind),
            "signer": order.signer,
            "signer_serial": order.signer_serial,
            "outcome": outcome(order),
            "refusal": refusal(order),
        })
    };
    let row = |order: &ListedOrder| {
        [
            order.sequence.to_string(),
            OrderKind::name(order.kind).into(),
            format!("{:.16}", order.signer),
            order.signer_serial.to_string(),
            refusal(order).map_or(outcome(order).into(), |why| format!("refused: {why}")),
        ]
    };
    let rows =
        table(["NUMBER", "KIND", "KEY", "SERIAL", "OUTCOME"], history.latest.iter().map(row));
    let orders = Vec::from_iter(history.latest.iter().map(fields));
    let unlisted = history.latest.first().map_or(history.next, |it| it.sequence).saturating_sub(1);
    let text = match unlisted {
        0 => rows,
        _ => format!(
            "{rows}\nThe cell has NO RECORD of orders 1 to {unlisted}. It lists only its latest, and \
             none that it took while it had a node of release 0.2."
        ),
    };
    let review = leader.review()?;
    let entered = leader.naming(&review)?.entered;
    let count = |(key, it): (&PublicKey, &EnteredByKey)| {
        format!("\nKey {key:.16}, of serial {}, has entered {} volumes.", it.serial, it.volumes)
    };
    let text = text + &String::from_iter(entered.iter().map(count));
    let entries = Vec::from_iter(entered.iter().map(
        |(key, it)| json!({"signer": key, "signer_serial": it.serial, "volumes": it.volumes}),
    ));
    let report =
        json!({"orders": orders, "unlisted": unlisted, "next": history.next, "entries": entries});
    Ok(output.print(&report, text)?)
}

fn outcome(order: &ListedOrder) -> &'static str {
    match order.outcome {
        Some(Ok(())) => "done",
        Some(Err(_)) => "refused",
        None => "running",
    }
}

fn refusal(order: &ListedOrder) -> Option<String> {
    order.outcome.clone()?.err().map(|refusal| refusal.to_string())
}
