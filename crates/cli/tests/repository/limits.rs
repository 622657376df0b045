//! Each limit on the manual's page names a test, which asserts its outcome.

use crate::{read, root};

#[test]
fn every_limit_names_a_test_that_exists_and_is_not_expected_to_fail() {
    let page = root().join("docs/understand/limits.md");
    let (text, mut wrong) = (read(&page), Vec::new());
    let limits = Vec::from_iter(text.split("\n### ").skip(1));
    assert!(!limits.is_empty());
    for limit in limits {
        let line = limit.lines().find(|line| line.starts_with("Test")).unwrap_or_default();
        let tests = Vec::from_iter(line.split("[`").skip(1).filter_map(|it| it.split_once("`](")));
        wrong.extend(limit.lines().next().filter(|_| tests.is_empty()));
        for (name, rest) in tests {
            let code = read(&page.with_file_name(rest.split_once(')').unwrap().0));
            let openings = [format!("#[test]\nfn {name}()"), format!("\ndef {name}(")];
            wrong.extend((!openings.iter().any(|it| code.contains(it))).then_some(name));
        }
    }
    assert!(wrong.is_empty(), "these have no plain test: {wrong:#?}");
}
