//! What goes into `tallyguard-node` and `tallyguard-platform`. All of it is trusted.

use crate::{all_crates, entries, read, root};
use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// Adding a crate here asks every operator to trust it. Update `docs/operate/node-image.md` too.
const CRATES: &str = include_str!("node_image_crates.txt");

#[test]
fn the_node_is_built_from_the_listed_crates_and_no_others() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--frozen", "--package=tallyguard-node", "--prefix=none"])
        .args(["--edges=normal,no-proc-macro", "--target=x86_64-unknown-linux-gnu"])
        .current_dir(root())
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let found: BTreeSet<&str> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    let listed: BTreeSet<&str> = CRATES.lines().collect();
    assert_eq!(found.symmetric_difference(&listed).collect::<Vec<_>>(), [&""; 0]);

    let page = read(&root().join("docs/operate/node-image.md"));
    assert!(page.contains(&format!("{} crates", listed.len())), "the page's count is out of date");
}

fn text_of(binary: &str) -> String {
    String::from_utf8_lossy(&std::fs::read(binary).unwrap()).into_owned()
}

/// Asserts which of the workspace's crates have code in `binary`, and that no testbed has.
fn assert_holds_only(binary: &str, is_listed: impl Fn(&str) -> bool) {
    // A mangled name follows its length, which tells it from the name of a metric.
    let holds = |symbol: &str| binary.contains(&format!("{}{symbol}", symbol.len()));
    for dir in all_crates() {
        let name = dir.file_name().unwrap().to_str().unwrap();
        assert_eq!(
            holds(&format!("tallyguard_{}", name.replace('-', "_"))),
            is_listed(name),
            "{name}"
        );
    }
    assert!(!holds("testbed"));
}

/// The image's package also depends on all that `tallyguard` needs, so this reads the file itself.
#[test]
fn the_image_holds_no_other_code_and_no_test_hook() {
    let image = text_of(env!("CARGO_BIN_EXE_tallyguard-node"));
    let whole = text_of(env!("CARGO_BIN_EXE_tallyguard"));
    assert_holds_only(&image, |name| CRATES.lines().any(|it| it == format!("tallyguard-{name}")));
    for foreign in ["sqlite3_open", "clap_builder", "tallyguard-test-node", "trace of syncs"] {
        assert!(whole.contains(foreign) && !image.contains(foreign), "{foreign}");
    }
}

/// It runs as root and holds the machine's secrets.
#[test]
fn the_platforms_binary_holds_only_its_own_crates() {
    let binary = text_of(env!("CARGO_BIN_EXE_tallyguard-platform"));
    let is_needed = |name: &str| ["protocol", "enclave", "platform", "daemon"].contains(&name);
    assert_holds_only(&binary, is_needed);
}

#[test]
fn only_the_enclave_crate_chooses_the_stand_in() {
    fn check(path: &Path) {
        if path.is_dir() {
            return entries(path).iter().for_each(|entry| check(entry));
        }
        let uses = path.extension().is_some_and(|it| it == "rs") && {
            read(path).lines().any(|line| line.contains("StandIn") && !line.contains("pub use"))
        };
        assert!(!uses, "{path:?} should take a platform, or use `DefaultPlatform`");
    }
    let crates = all_crates().into_iter();
    crates.filter(|dir| !dir.ends_with("enclave")).for_each(|dir| check(&dir.join("src")));
}
