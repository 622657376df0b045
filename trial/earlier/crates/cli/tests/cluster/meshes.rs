//! A key that the roots authorised for one mesh has no power in another with the same roots.

use crate::runbooks::assert_says;
use crate::support::rehearsal::Rehearsal;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::{ForRoots, RootKey};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::{Delegation, Signer};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::signed::Signed;

#[test]
fn the_tools_platforms_and_cells_refuse_a_key_of_a_mesh_that_shares_every_other_key() {
    let (mut operator, _) = Rehearsal::set_up();
    let printed = operator.shell(
        "tallyguard init --mesh staging --threshold 2 --platform-root offline/platform-root.key.pub \
          --root offline/root-1.key.pub --root offline/root-2.key.pub --root offline/root-3.key.pub
        tallyguard signer new staging.key --serial 7 --mesh staging
        roots_sign staging.key.delegation
        tallyguard root show staging.key.delegation
        tallyguard order retire --volume account-1 --yes --signing-key staging.key 2>&1 || echo exit $?",
    );
    let staging = MeshDir::open(&operator.path("staging")).unwrap();
    let shown =
        format!("only in the mesh with the fingerprint {}", staging.authority.fingerprint());
    assert_says(&printed, &[&shown, "is a key of the mesh with the fingerprint", "exit 2"]);

    // The same key, as release 0.2 would have had it signed. Today's holders refuse to.
    let bound = staging.signer(Some(operator.path("staging.key"))).unwrap();
    let unbound = Delegation { mesh: None, ..bound.delegation.unverified().clone() };
    let mut draft = ForRoots { authority: staging.authority, statement: Signed::draft(unbound) };
    draft.create(&operator.path("unbound")).unwrap();
    let printed = operator.shell("roots_sign unbound 2>&1 || echo exit $?");
    assert_says(&printed, &["names no mesh", "exit 2"]);
    for root in ["offline/root-1.key", "offline/root-2.key"] {
        draft.statement.sign(&RootKey::load(&operator.path(root)).unwrap().key());
    }
    let unbound = Signer { key: bound.key.clone(), delegation: draft.statement };

    let cell = MeshDir::open(&operator.path("mesh")).unwrap().cell(None).unwrap();
    let victim = VolumeId::new(cell.rules().unwrap().lineage(), "account-1");
    let path = operator.path("manifests/account-2.manifest");
    let why = "the signing key was not authorised for this mesh";
    for stranger in [bound, unbound] {
        let manifest = SignedManifest::load(&path).unwrap().unverified().clone();
        stranger.sign(manifest).replace(&path).unwrap();
        let launch = operator.shell("kv host-1 account-2 2>&1 || echo exit $?");
        assert_says(&launch, &["the platform refused", why, "exit 5"]);

        let (id, action) = (cell.charter().unwrap().id(), Action::Destroy(vec![victim]));
        let order = stranger.sign(Order { cell: id, sequence: 1, action });
        let request = AdminRequest::Order(Box::new(order));
        let nodes = cell.client_addresses().into_iter();
        let replies = nodes.map(|node| ask(&node, &request, Duration::from_secs(60)).unwrap());
        let refusals = replies.filter(|reply| *reply != AdminReply::NotLeader);
        let mut refusals = Vec::from_iter(refusals);
        refusals.dedup();
        assert_eq!(refusals, [AdminReply::Refused(why.into())]);
    }
    assert_says(&operator.shell("tallyguard volume inspect account-1"), &["is live"]);
}
