//! `attack --copies 3`, and for each attack on stores a control that it catches.

use crate::adversary::{names, tidy};
use serde_json::Value;
use tallyguard_adversary::attack::STORE_ATTACKS;

fn findings(program: &str, only: &str, flags: &[&str]) -> Value {
    let attack = ["attack", program, "--copies=3", "--json", "--only", only];
    tidy(&[&attack, flags].concat()).json()["findings"].take()
}

#[track_caller]
fn expect(verdict: &str, findings: &Value, attacks: &str) {
    let found = names(findings, "attack", |it| it["verdict"] == verdict);
    assert_eq!(found.join(","), attacks, "{findings:#}");
}

#[test]
fn a_careful_program_holds_against_every_attack_on_its_stores() {
    let all = Vec::from_iter(STORE_ATTACKS.iter().map(|it| it.name)).join(",");
    let findings = findings("kv", &all, &["--patience=0.3"]);
    expect("held", &findings, &all);
    let detail = |attack| names(&findings, "detail", |it| it["attack"] == attack)[0];
    assert!(detail("old-manifest").contains("version_too_low"), "{findings:#}");
    assert!(detail("full-quota").contains("signed space"), "{findings:#}");
}

#[test]
fn so_it_does_against_clones_and_hostile_nodes() {
    let only = "crash,pause,node-old-disk,park-old-disks,recover-old-logs";
    expect("held", &findings("kv", only, &["--patience=0.3"]), only);
}

#[test]
fn so_does_one_whose_volume_has_segments() {
    let only = "store-flip,poisoned-mending";
    expect("held", &findings("kv", only, &["--ballast=36MiB"]), only);
}

#[test]
fn a_program_that_goes_on_without_its_volume_is_caught() {
    let only = "store-rollback,store-fork,store-flip,store-swap,lying-stores,full-quota";
    expect("broken", &findings("hopeful-kv", only, &["--patience=30"]), only);
}

#[test]
fn what_does_not_apply_to_the_volume_is_refused() {
    tidy(&["attack", "kv", "--only", "zone-wipe"]).fails(2, "needs another --copies");
    tidy(&["attack", "kv", "--copies=3", "--only", "erase"]).fails(2, "needs another --copies");
    tidy(&["attack", "limiter", "--ballast=1MiB"]).fails(2, "no `[ballast]`");
}

#[cfg(debug_assertions)]
mod planted {
    use crate::support::{BINARY, Slot};
    use std::path::Path;
    use std::time::Duration;
    use tallyguard_adversary::attack::{AttackRun, STORE_ATTACKS, Script, TrialVolumes, Verdict};
    use tallyguard_adversary::controls::with_bug;
    use tallyguard_adversary::guest::Program;
    use tallyguard_protocol::planted::Bug;

    /// The bug is in the program and in the stores, though only one of them has its code.
    #[track_caller]
    fn is_caught(bug: Bug, attack: &str, evidence: &str) {
        let (_slot, scratch, image) =
            (Slot::take(), tempfile::tempdir().unwrap(), Path::new(BINARY));
        let program = Program::built_in(image, &with_bug("kv", bug)).unwrap();
        let volumes = TrialVolumes { has_copies: true, ballast: 0, stores_bug: Some(bug) };
        let (dir, script) = (scratch.path().join("mesh"), Script::built_in("kv").unwrap());
        let mut run = AttackRun::lay(&dir, image, program, script, &volumes).unwrap();
        run.timeout = Duration::from_secs(30);
        let finding = run.play(STORE_ATTACKS.iter().find(|it| it.name == attack).unwrap());
        assert!(
            finding.verdict == Verdict::Broken && finding.detail.contains(evidence),
            "{finding:?}"
        );
    }

    #[test]
    fn an_ack_on_one_receipt_is_caught() {
        is_caught(Bug::OneReceiptIsEnough, "zone-wipe", "only one zone could keep");
    }

    #[test]
    fn an_ack_on_two_receipts_from_one_zone_is_caught() {
        is_caught(Bug::AnyTwoStoresWillDo, "forged-receipts", "only one zone could keep");
    }

    #[test]
    fn an_ack_on_an_earlier_writes_receipt_is_caught() {
        is_caught(Bug::AnyReceiptCounts, "replayed-receipts", "only one zone could keep");
    }

    #[test]
    fn a_link_to_another_machines_store_is_caught() {
        is_caught(Bug::LinkTakesAnyStore, "impostor-stores", "only one zone could keep");
    }

    #[test]
    fn a_claim_under_an_old_manifest_is_caught() {
        is_caught(Bug::OlderGroupMayClaim, "old-manifest", "under a manifest with");
    }

    #[test]
    fn a_boot_that_fetches_any_length_on_one_stores_word_is_caught() {
        is_caught(Bug::OneStoreSizesTheLog, "flooding-stores", "took its memory to");
    }

    #[test]
    fn a_store_that_mends_without_a_check_is_caught() {
        is_caught(Bug::StoreMendsUnchecked, "poisoned-mending", "kept the altered bytes");
    }
}
