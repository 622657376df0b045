use super::*;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};
use tallyguard_adversary::mesh::NodeDisk;

const FAILOVER: &str = include_str!("../../../../workloads/failover.toml");
const ZONE_OUTAGE: &str = include_str!("../../../../workloads/zone-outage.toml");

#[test]
fn every_workload_in_the_repository_parses() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = paths.filter(|path| path.extension().unwrap() == "toml").collect();
    assert!(files.len() >= 5);
    for path in files {
        let workload = Workload::load(&path, 1.0).unwrap();
        assert_eq!(*workload.name, *path.file_stem().unwrap());
    }
}

#[test]
fn the_example_in_the_manual_parses() {
    let manual = include_str!("../../../../workloads/README.md");
    let example = manual.split("```").nth(1).unwrap().strip_prefix("toml").unwrap();
    let workload = Workload::parse(example, 1.0).unwrap();
    assert_eq!(workload.bursts[0].programs, 50);
    let for_s = Seconds(Duration::from_secs(5));
    let kill =
        FaultKind::NodeKill { target: Target::Leader, count: 1, for_s, disk: NodeDisk::Kept };
    assert_eq!(workload.faults[0].kind, kill);
}

#[test]
fn other_ways_to_save_or_type_a_file_mean_the_same() {
    let plain = Workload::parse(FAILOVER, 1.0).unwrap();
    for variant in [
        format!("\u{feff}{}", FAILOVER.replace('\n', "\r\n")),
        FAILOVER.replace("\"writes.failed\"", "writes.failed"),
        FAILOVER.replace("400000", "4e5").replace("at_s = 5", "at_s = 5.0"),
    ] {
        assert_eq!(Workload::parse(&variant, 1.0).unwrap(), plain);
    }
}

#[test]
fn a_mistake_is_refused_with_its_key_and_line() {
    for (right, wrong, key) in [
        ("seed = 3", "sead = 3", "sead"),
        ("duration_s = 30", "duration_s = -1", "duration_s"),
        ("replicas = 5", "replicas = 4", "replicas"),
        ("nodes = 5", "nodes = 3", "nodes"),
        ("hosts = 2000", "hosts = \"many\"", "hosts"),
        ("hosts = 2000", "hosts = 2,000", "hosts"),
        ("value_bytes = [32, 256]", "value_bytes = [256, 32]", "value_bytes"),
        ("value_bytes = [32, 256]", "value_bytes = [1, 2000000]", "value_bytes"),
        ("zipf = 0.8", "zipf = nan", "zipf"),
        ("zipf = 0.8", "key_zipf = -1", "key_zipf"),
        ("keys_per_volume = 64", "copies = 2\nkeys_per_volume = 64", "copies"),
        ("keys_per_volume = 64", "copies = 0\nkeys_per_volume = 64", "copies"),
        ("zipf = 0.8", "deletes = 1.5", "deletes"),
        ("\"writes.failed\" = 0", "\"writes.lost\" = 0", "writes.lost"),
        ("disk = \"old\"", "disk = \"new\"", "disk"),
        ("disk = \"old\"", "one_way = true", "one_way"),
        ("disk = \"old\"", "count = 6", "count"),
        ("disk = \"old\"", "cell = 1", "cell"),
        ("at_s = 23", "at_s = 31", "at_s"),
        ("kind = \"node-pause\"", "kind = \"node-nap\"", "kind"),
        ("target = \"leader\"", "target = 5", "target"),
        ("target = \"leader\"", "target = \"boss\"", "target"),
    ] {
        let line = 1 + FAILOVER.lines().position(|line| line == right).unwrap();
        let error = Workload::parse(&FAILOVER.replacen(right, wrong, 1), 1.0).unwrap_err();
        assert!(
            error.to_string().starts_with(&format!("line {line}: `{key}`")),
            "{wrong}: {error}"
        );
    }
}

fn link_fault(keys: &str) -> Result<LinkFault, BadWorkload> {
    let table = format!("[[fault]]\nat_s = 1\nkind = \"link-fault\"\nfor_s = 9\n{keys}");
    let text = format!("{ZONE_OUTAGE}{}", table.replace(", ", "\n"));
    let FaultKind::LinkFault(fault) = Workload::parse(&text, 1.0)?.faults[1].kind else { panic!() };
    Ok(fault)
}

#[test]
fn a_delay_grows_evenly_and_then_stays() {
    let fault = link_fault("target = 0, delay_ms = 400, ramp_s = 4").unwrap();
    let delay_at = |second| fault.impairment(Duration::from_secs(second)).delay.as_millis();
    assert_eq!([0, 1, 4, 8].map(delay_at), [0, 100, 400, 400]);
    assert_eq!((fault.peers, fault.direction), (Peers::All, Direction::Both));
}

#[test]
fn a_link_fault_that_makes_no_sense_is_refused() {
    for (keys, key) in [
        ("target = 0", "kind"),
        ("target = 0, cut = false", "kind"),
        ("target = 0, cut = true, delay_ms = 5", "delay_ms"),
        ("target = 0, kbit_s = 0", "kbit_s"),
        ("target = 0, cut = true, ramp_s = 5", "ramp_s"),
        ("target = 0, cut = true, flap_s = 0", "flap_s"),
        ("target = 0, cut = true, peers = 5", "peers"),
        ("target = 0, cut = true, peers = \"zone\"", "peers"),
        ("target = 0, cut = true, direction = \"up\"", "direction"),
        ("target = 0, cut = true, loss = 1", "loss"),
        ("target = \"leader\", cut = true, peers = \"leader\"", "peers"),
    ] {
        let error = link_fault(keys).unwrap_err();
        assert!(matches!(&error, BadWorkload::Key { key: found, .. } if found == key), "{error}");
    }
}

#[test]
fn a_slow_disk_that_makes_no_sense_is_refused_and_only_its_hosts_are_scaled() {
    let parse = |keys: &str, scale| {
        let table = format!("[[fault]]\nat_s = 1\nkind = \"host-slow-disk\"\nfor_s = 9\n{keys}");
        Workload::parse(&format!("{ZONE_OUTAGE}{}", table.replace("; ", "\n")), scale)
    };
    for (keys, key) in [
        ("delay_ms = 5", "kind"),
        ("hosts = 1; zone = 1; delay_ms = 5", "zone"),
        ("hosts = 2001; delay_ms = 5", "hosts"),
        ("zone = 3; delay_ms = 5", "zone"),
        ("zone = 1; delay_ms = -5", "delay_ms"),
        ("zone = 1; delay_ms = [9, 5]", "delay_ms"),
        ("zone = 1; delay_ms = [5]", "delay_ms"),
        ("zone = 1; delay_ms = [5, 6, 7]", "delay_ms"),
        ("zone = 1; delay_ms = 5; cell = 0", "cell"),
    ] {
        let error = parse(keys, 1.0).unwrap_err();
        assert!(matches!(&error, BadWorkload::Key { key: found, .. } if found == key), "{error}");
    }
    let scaled = ["hosts = 20; delay_ms = 0.5", "zone = 2; delay_ms = [1, 2.5]"].map(|keys| {
        let FaultKind::HostSlowDisk(it) = parse(keys, 0.1).unwrap().faults[1].kind else {
            panic!()
        };
        (it.hosts, it.zone, it.delay_ms.range().end().as_micros())
    });
    assert_eq!(scaled, [(Some(2), None, 500), (None, Some(2), 2500)]);
}

#[test]
fn only_a_fault_of_nodes_names_a_cell_and_a_recovery_of_one_in_several_must() {
    let parse = |keys: &str| {
        let text = ZONE_OUTAGE.replace("nodes = 5", "nodes = 10");
        Workload::parse(&format!("{text}[[fault]]\nat_s = 1\nfor_s = 1\n{keys}"), 1.0)
    };
    assert_eq!(parse("kind = \"cell-recovery\"\ncell = 1").unwrap().faults[1].cell, Some(1));
    for (keys, key) in [
        ("kind = \"cell-recovery\"", "cell"),
        ("kind = \"gateway-kill\"\ncell = 0", "cell"),
        ("kind = \"node-stop\"\ncell = 1\ntarget = 5", "target"),
    ] {
        let error = parse(keys).unwrap_err();
        assert!(matches!(&error, BadWorkload::Key { key: found, .. } if found == key), "{error}");
    }
}

#[test]
fn a_missing_key_is_named() {
    let error = Workload::parse(&FAILOVER.replace("for_s = 2\n", ""), 1.0).unwrap_err();
    assert_eq!(error.to_string(), "line 26: `fault`: missing key `for_s`");
}

#[test]
fn scaling_rounds_up_and_reaches_into_faults() {
    let scaled = Workload::parse(ZONE_OUTAGE, 0.0007).unwrap();
    assert_eq!((scaled.fleet.programs, scaled.fleet.hosts), (28, 2));
    assert_eq!((scaled.traffic.writes_per_s, scaled.traffic.reads_per_s), (280.0, 0.0));
    assert!(matches!(scaled.faults[0].kind, FaultKind::ZoneOutage { programs: 11, .. }));
    assert!(Workload::parse(ZONE_OUTAGE, 0.0).is_err());
    assert!(Workload::parse(ZONE_OUTAGE, 1e9).is_err());
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn an_edited_file_never_panics(at in 0..FAILOVER.len() - 8, cut in 0..8usize, typed in "[ -~\n]{0,6}") {
        let mut text = FAILOVER.to_owned();
        text.replace_range(at..at + cut, &typed);
        if let Err(error) = Workload::parse(&text, 1.0) {
            prop_assert!(error.to_string().starts_with("line "));
        }
    }
}
