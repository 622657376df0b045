//! Links that are cut, delayed or throttled. Where a fault takes every link, calls must wait for it.

use super::play;

fn longest_wait_ms(keys: &str) -> f64 {
    play(&[&format!(r#"at_s = 0.2, kind = "link-fault", for_s = 1.5, {keys}"#)])
        .get("writes.max_ms")
}

#[test]
fn a_delay_on_every_link_between_nodes_holds_up_every_write() {
    assert!(longest_wait_ms(r#"target = 0, count = 5, direction = "out", delay_ms = 40"#) >= 80.0);
}

#[test]
fn a_delay_that_grows_on_every_link_to_the_relays_reaches_its_full_length() {
    let keys =
        r#"target = 0, count = 5, peers = "relays", direction = "in", delay_ms = 300, ramp_s = 1"#;
    assert!(longest_wait_ms(keys) >= 300.0);
}

#[test]
fn a_throttle_on_every_link_to_the_relays_builds_a_queue() {
    assert!(longest_wait_ms(r#"target = 0, count = 5, peers = "relays", kbit_s = 2"#) >= 300.0);
}

#[test]
fn links_that_flap_or_are_cut_at_once_fail_no_call() {
    play(&[
        r#"at_s = 0.2, kind = "link-fault", target = "follower", peers = "leader", for_s = 1, cut = true"#,
        r#"at_s = 0.4, kind = "link-fault", target = "leader", peers = "follower", for_s = 1, cut = true, flap_s = 0.2"#,
        r#"at_s = 0.6, kind = "link-fault", target = "any", peers = "relays", for_s = 1, cut = true"#,
    ]);
}
