//! A resumed member starts blank, so whoever gives a node a new field must say what becomes of it.

use crate::{read, root};
use std::collections::BTreeSet;

const PAGE: &str = "journal/what-a-member-knows.md";

/// Each of the page's headings that is a link names a struct and its file.
#[test]
fn the_journal_says_of_each_field_of_a_node_whether_a_resume_keeps_it() {
    let page = read(&root().join(PAGE));
    let sections = Vec::from_iter(page.split("\n## [`").skip(1));
    assert!(sections.len() >= 8);
    for section in sections {
        let (name, rest) = section.split_once("`](../").unwrap();
        let file = syn::parse_file(&read(&root().join(rest.split_once(')').unwrap().0))).unwrap();
        let fields = file.items.into_iter().find_map(|item| match item {
            syn::Item::Struct(it) if it.ident == name => Some(it.fields),
            _ => None,
        });
        let fields = BTreeSet::from_iter(
            fields.unwrap().into_iter().map(|it| it.ident.unwrap().to_string()),
        );
        let first_cells = rest.lines().filter_map(|line| line.strip_prefix('|')?.split('|').next());
        let listed = first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
        let listed = BTreeSet::from_iter(listed.map(String::from));
        let odd = Vec::from_iter(fields.symmetric_difference(&listed));
        assert!(odd.is_empty(), "say in {PAGE} what a resume does with {odd:?} of {name}");
    }
}
