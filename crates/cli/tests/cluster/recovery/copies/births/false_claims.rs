//! What one cell, or one limited key, can make the tools believe.

use super::super::second_cell::{PUT, fails};
use super::given_up::{give_up_second, with_three_cells};
use super::{give_up, with_two_cells};
use crate::runbooks::assert_says;
use crate::support::rehearsal::Rehearsal;
use crate::support::{TIMEOUT, eventually};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::MeshDir;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::order::{Action, Order};

/// Gives the order with none of the tools' checks. Returns the leader's reason if it turns it away.
pub fn send(operator: &mut Rehearsal, key: &str, cell: &str, action: Action) -> Result<(), String> {
    let sequence = operator.shell(&format!("tallyguard order next --cell {cell}"));
    let mesh = MeshDir::open(&operator.path("mesh")).unwrap();
    let (cell, signer) = (mesh.cell(Some(cell)).unwrap(), mesh.signer(Some(operator.path(key))));
    let (id, sequence) = (cell.charter().unwrap().id(), sequence.trim().parse().unwrap());
    let order = signer.unwrap().sign(Order { cell: id, sequence, action });
    let request = AdminRequest::Order(Box::new(order));
    eventually("the leader answers", || {
        cell.client_addresses().iter().find_map(|node| match ask(node, &request, TIMEOUT).ok()? {
            AdminReply::Receipt(it) => {
                Some(it.statement.unverified().outcome.clone().map_err(|why| why.to_string()))
            }
            AdminReply::Refused(why) => Some(Err(why)),
            _ => None,
        })
    })
}

fn record_of(lineage: Lineage) -> Action {
    Action::ProgramFloor { program: format!("tallyguard cell {lineage}"), version: 0 }
}

/// To the tools, `main` is just like a compromised cell that has made up a record.
#[test]
fn a_live_record_in_one_cell_does_not_outrank_a_tombstone_in_another() {
    let mut operator = with_three_cells();
    operator.shell(&format!(
        "create second; {PUT}; cp -r mesh other; cp manifests/$logins.manifest before
        tallyguard order move --volume $logins --to main --mesh other"
    ));
    let name = operator.shell("echo $logins");
    let entry = Register::read(&operator.path("mesh")).unwrap().get(name.trim()).unwrap().unwrap();
    let id = VolumeId::new(entry.home.born_in, name.trim());
    send(&mut operator, "laptop.key", "third", Action::Destroy(vec![id])).unwrap();
    let by_id = format!("tallyguard volume inspect {id} --mesh old");
    operator.shell("cp -r mesh/{tallyguard.toml,cells,machines} old");
    fails(&mut operator, &by_id, 2, "destroyed in cell third");

    give_up_second(&mut operator);
    for command in [
        "sign",
        "tallyguard volume inspect $logins",
        "tallyguard order move --volume $logins --to main",
        "tallyguard order set-program kv-next --volume $logins --yes",
    ] {
        fails(&mut operator, command, 2, "destroyed in cell third, yet cell main claims");
    }
    operator.shell("cmp manifests/$logins.manifest before");
}

#[test]
fn a_limited_key_cannot_tell_a_cell_of_another() {
    let mut operator = with_two_cells();
    operator.shell(
        "tallyguard signer new team.key --serial 1 --volume-prefix team- --order program-floor
        roots_sign team.key.delegation",
    );
    let forged = send(&mut operator, "team.key", "main", record_of(Lineage([7; 32])));
    operator.shell(&format!("create main; {PUT}; tallyguard volume list"));
    assert_says(&forged.unwrap_err(), &["limits"]);
    let floor = Action::ProgramFloor { program: "team".into(), version: 1 };
    send(&mut operator, "team.key", "main", floor).unwrap();
}

/// Nothing shows which key wrote a record, so no tool may pass over one unasked.
#[test]
fn a_record_that_was_forged_earlier_is_excused_like_a_cell_that_is_gone() {
    let mut operator = with_two_cells();
    send(&mut operator, "laptop.key", "main", record_of(Lineage([7; 32]))).unwrap();
    fails(&mut operator, "tallyguard volume list", 2, "a limited key made the record up");
    give_up(&mut operator, "tallyguard volume list");
    operator.shell(&format!("create main; {PUT}; tallyguard volume list"));
}

/// To the tools, `main` is just like a compromised cell that claims a volume which was lost.
#[test]
fn one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word() {
    let mut operator = with_three_cells();
    // The third cell's redirect could as well be from before the volume went to the lost cell.
    operator.shell(&format!(
        "create second; {PUT}; cp -r mesh other; cp manifests/$logins.manifest before
        tallyguard order move --volume $logins --to third --mesh other
        tallyguard order move --volume $logins --to main --mesh other"
    ));
    give_up_second(&mut operator);
    for command in [
        "sign",
        "sign --cell third",
        "tallyguard volume inspect $logins",
        "tallyguard order move --volume $logins --to third",
        "tallyguard order set-program kv-next --volume $logins --yes",
        "tallyguard volume verify $logins --machine host-1 --disk host-1/$logins",
        "tallyguard cell drain --cell main",
    ] {
        fails(&mut operator, command, 2, "only cell main says");
    }
    operator.shell("cmp manifests/$logins.manifest before");
    operator.shell(&format!("sign --cell main; sign; {PUT}"));
}
