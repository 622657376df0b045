//! Dependencies run one way, so that no trusted crate comes to rest on an untrusted one.

use crate::{all_crates, entries, product_crates, read, root};
use std::path::{Path, PathBuf};
use toml::Table;

/// A crate may use only those before it. The trusted ones end with `node`.
const PRODUCT: &[&str] = &[
    "common/protocol",
    "common/layout",
    "common/copies",
    "common/io",
    "common/enclave",
    "host/platform",
    "program/sdk",
    "program/sqlite",
    "program/time",
    "program/channel",
    "program/https",
    "program/files",
    "program/gate",
    "program/mount",
    "program/c",
    "program/python",
    "program/samples",
    "operator/recovery-rules",
    "cell/node-core",
    "host/store-core",
    "common/daemon",
    "host/store",
    "cell/control",
    "cell/node",
    "host/relay",
    "operator/pack",
    "operator/ops",
    "host/supervisor",
    "operator/dev",
];

/// What a crate is built with, which leaves out what only its tests use.
fn dependencies(dir: &Path) -> Table {
    let manifest: Table = read(&dir.join("Cargo.toml")).parse().unwrap();
    assert!(!manifest.contains_key("target"), "{dir:?} has dependencies that are not checked");
    let tables = ["dependencies", "build-dependencies"].map(|kind| manifest.get(kind));
    tables.into_iter().flatten().flat_map(|table| table.as_table().unwrap().clone()).collect()
}

fn siblings(dir: &Path) -> Vec<String> {
    let ours = |name: &String| name.strip_prefix("tallyguard-").map(String::from);
    dependencies(dir).keys().filter_map(ours).collect()
}

#[test]
fn each_crate_of_the_product_uses_only_those_below_it() {
    for dir in product_crates().iter().filter(|dir| !dir.ends_with("cli")) {
        let place = PRODUCT.iter().position(|name| dir.ends_with(name));
        let below = &PRODUCT[..place.unwrap_or_else(|| panic!("{dir:?} has no place yet"))];
        for used in siblings(dir) {
            let is_below = below.iter().any(|it| Path::new(it).ends_with(&used));
            assert!(is_below, "{dir:?} must not depend on {used}");
        }
    }
}

#[test]
fn the_samples_use_only_the_sdk_and_the_checker_none_of_the_product() {
    assert_eq!(
        siblings(&root().join("crates/program/samples")),
        ["channel", "https", "sdk", "sqlite", "time"]
    );
    assert_eq!(siblings(&root().join("lab/check")), [""; 0]);
}

#[test]
fn only_tests_turn_on_the_planted_bugs() {
    let workspace: Table = read(&root().join("Cargo.toml")).parse().unwrap();
    assert!(!workspace.to_string().contains("planted-bugs"));
    for dir in all_crates() {
        assert!(!dependencies(&dir).to_string().contains("planted-bugs"), "{dir:?}");
    }
}

/// A build of the whole workspace turns the feature on for the node's image too. So it may add a
/// module, which the image does not call, and must change no other code.
#[test]
fn the_testbed_feature_only_adds_its_own_module() {
    fn check(path: &Path) {
        if path.is_dir() {
            return entries(path).iter().for_each(|entry| check(entry));
        }
        for gated in read(path).split(r#"feature = "testbed""#).skip(1) {
            let item = gated.lines().skip(1).find(|line| !line.starts_with("#["));
            assert_eq!(item, Some("pub mod testbed;"), "{path:?}");
        }
    }
    product_crates().iter().for_each(|dir| check(&dir.join("src")));
}

#[test]
fn the_operators_library_does_not_depend_on_the_node() {
    for name in ["operator/ops", "host/supervisor", "operator/dev"] {
        let used = siblings(&root().join("crates").join(name));
        assert!(!used.iter().any(|name| name == "node" || name == "node-core"), "{used:?}");
    }
}

/// How often the sources under `dir` name the lint, which the workspace denies to every module.
fn mentions_of_unsafe_code(dir: &Path) -> usize {
    let count = |path: &PathBuf| match path.is_dir() {
        true => mentions_of_unsafe_code(path),
        false => read(path).matches("unsafe_code").count(),
    };
    entries(dir).iter().map(count).sum()
}

#[test]
fn unsafe_code_is_forbidden_outside_the_modules_that_call_c() {
    for &name in PRODUCT {
        let sources = root().join("crates").join(name).join("src");
        let rules: &[&str] = match name {
            "cell/control" => &["#[allow(unsafe_code)]\nmod btrfs;"],
            "host/platform" => &["#[allow(unsafe_code)]\nmod sys;"],
            "program/sdk" => &[
                "#[allow(unsafe_code)]\nmod death_mark;",
                "#[allow(unsafe_code)]\nmod heap;",
                "#[allow(unsafe_code)]\nmod process;",
            ],
            "program/gate" => &["#[allow(unsafe_code)]\nmod silence;"],
            "program/sqlite" => &["#[allow(unsafe_code)]\nmod raw;"],
            "program/python" => &["#[allow(unsafe_code)]\nmod interpreter;"],
            "program/c" => &["#![allow(unsafe_code"],
            _ => &["#![forbid(unsafe_code)]"],
        };
        for rule in rules {
            assert!(read(&sources.join("lib.rs")).contains(rule), "{name} lacks {rule}");
        }
        assert_eq!(mentions_of_unsafe_code(&sources), rules.len(), "{name}");
    }
}
