//! The manual names tests and attacks, which must not drift from the code.

use std::path::PathBuf;
use tallyguard_adversary::attack::all_attacks;

fn read(path: &str) -> String {
    let path = PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), path]);
    std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"))
}

#[test]
fn each_attack_on_a_promise_names_tests_that_exist() {
    let page = read("attacks.md");
    let rows: Vec<&str> = page.lines().filter(|line| line.starts_with('|')).skip(2).collect();
    assert!(!rows.is_empty());
    for row in rows {
        assert!(row.contains("[`"), "no test shows this: {row}");
        for link in row.split("[`").skip(1) {
            let (test, rest) = link.split_once("`](").unwrap();
            let (path, _) = rest.split_once(')').unwrap();
            assert!(read(path).contains(&format!("fn {test}(")), "{path} has no {test}");
        }
    }
}

#[test]
fn the_guide_lists_every_attack_and_shows_the_real_script() {
    let guide = read("../../docs/write/adversary.md");
    for attack in all_attacks() {
        assert!(guide.contains(&format!("`{}`", attack.name)), "{}", attack.name);
    }
    assert!(guide.contains(include_str!("../scripts/kv.toml")));
}
