//! What goes into `tallyguard-node`. All of it is measured and trusted.

use crate::{entries, read, root};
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

/// The image's package also depends on all that `tallyguard` needs, so this reads the file itself.
#[test]
fn the_image_holds_no_other_code_and_no_test_hook() {
    let text_of = |path| String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned();
    let image = text_of(env!("CARGO_BIN_EXE_tallyguard-node"));
    let whole = text_of(env!("CARGO_BIN_EXE_tallyguard"));
    for dir in ["crates", "lab"].iter().flat_map(|group| entries(&root().join(group))) {
        let name = dir.file_name().unwrap().to_str().unwrap();
        let is_listed = CRATES.lines().any(|listed| listed == format!("tallyguard-{name}"));
        let symbol = format!("tallyguard_{name}");
        // A mangled name follows its length, which tells it from the name of a metric.
        assert_eq!(image.contains(&format!("{}{symbol}", symbol.len())), is_listed, "{name}");
    }
    for foreign in ["sqlite3_open", "clap_builder", "tallyguard-test-node", "trace of syncs"] {
        assert!(whole.contains(foreign) && !image.contains(foreign), "{foreign}");
    }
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
    let crates = ["crates", "lab"].into_iter().flat_map(|group| entries(&root().join(group)));
    crates.filter(|dir| !dir.ends_with("enclave")).for_each(|dir| check(&dir.join("src")));
}
