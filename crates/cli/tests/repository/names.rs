//! In the product, a type's name has one meaning.

use crate::{entries, product_crates, read};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Each of these plays one part in several places, and is named with its module where it is used.
/// Sealed SQLite's `Row`, `Statement` and `Transaction` have the names that rusqlite's users know.
const REPEATED_ON_PURPOSE: [&str; 10] = [
    "Args",
    "Error",
    "Output",
    "Request",
    "Row",
    "Statement",
    "Ticket",
    "Transaction",
    "Verb",
    "Volume",
];

fn collect_types(path: &Path, files_by_type: &mut BTreeMap<String, Vec<PathBuf>>) {
    // The copies of release 0.1's types keep that release's names.
    if ["format_1", "model", "tests.rs"].iter().any(|name| path.ends_with(name)) {
        return;
    }
    if path.is_dir() {
        return entries(path).iter().for_each(|entry| collect_types(entry, files_by_type));
    }
    if path.extension().is_none_or(|it| it != "rs") {
        return;
    }
    for item in syn::parse_file(&read(path)).unwrap().items {
        let name = match item {
            syn::Item::Enum(it) => it.ident,
            syn::Item::Struct(it) => it.ident,
            syn::Item::Trait(it) => it.ident,
            syn::Item::Type(it) => it.ident,
            _ => continue,
        };
        files_by_type.entry(name.to_string()).or_default().push(path.into());
    }
}

#[test]
fn no_two_types_of_the_product_share_a_name() {
    let mut files_by_type = BTreeMap::new();
    for dir in product_crates() {
        collect_types(&dir.join("src"), &mut files_by_type);
    }
    files_by_type.retain(|_, files| files.len() > 1);
    assert!(files_by_type.keys().eq(REPEATED_ON_PURPOSE), "{files_by_type:#?}");
}
