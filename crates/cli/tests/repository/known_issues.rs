//! The manual's page of known issues names exactly the tests that are expected to fail.

use crate::{entries, read, root};
use std::collections::BTreeSet;
use std::path::Path;

fn is_in_a_name(character: char) -> bool {
    character.is_ascii_lowercase() || character.is_ascii_digit() || character == '_'
}

fn add_expected_failures(path: &Path, names: &mut BTreeSet<String>) {
    let opening = match path.extension().and_then(|it| it.to_str()) {
        _ if path.is_dir() => {
            return entries(path).iter().for_each(|it| add_expected_failures(it, names));
        }
        Some("rs") => concat!("fn ", "known_issue_"),
        Some("py") => "def test_known_issue_",
        _ => return,
    };
    let code = read(path);
    let rests = code.split(opening).skip(1);
    names.extend(rests.map(|rest| rest.chars().take_while(|&it| is_in_a_name(it)).collect()));
}

#[test]
fn the_page_of_known_issues_names_every_expected_failure_and_no_other_test() {
    let mut expected = BTreeSet::new();
    for top in ["bindings", "crates", "lab"] {
        add_expected_failures(&root().join(top), &mut expected);
    }
    let page = read(&root().join("docs/understand/known-issues.md"));
    let named = page
        .lines()
        .map(|line| Vec::from_iter(line.split(", ").map(|it| it.trim().strip_prefix('`'))))
        .filter_map(|parts| parts.into_iter().map(|it| it?.strip_suffix('`')).collect())
        .filter(|names: &Vec<&str>| names.iter().all(|name| name.chars().all(is_in_a_name)))
        .flatten();
    let named = BTreeSet::from_iter(named.map(String::from));
    let wrong = Vec::from_iter(expected.symmetric_difference(&named));
    assert!(wrong.is_empty(), "these are only in the code, or only on the page: {wrong:#?}");
}
