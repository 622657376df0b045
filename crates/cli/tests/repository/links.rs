//! Every relative link in the pages leads to a file, and to a heading if it names one.

use crate::{entries, read, root};
use pulldown_cmark::{Event, Options, Parser, Tag};
use std::path::{Path, PathBuf};

const MANUAL: [&str; 4] = ["docs/understand", "docs/write", "docs/operate", "docs/contribute"];
const OTHER_FOLDERS: [&str; 5] = [".", "docs", "journal", "peers/etcd", "workloads"];
/// Each has a format's specification or a mechanism's design, beside its code.
const BESIDE_CODE: [&str; 11] = [
    "crates/common/enclave",
    "crates/host/relay/src",
    "crates/cell/node-core/src",
    "crates/cell/node-core/src/parking",
    "crates/cell/node/src",
    "crates/operator/ops/src/files",
    "crates/common/protocol/src",
    "crates/program/sdk/src/format",
    "lab/adversary",
    "lab/bench",
    "lab/sim",
];

fn pages(folder: &str) -> Vec<PathBuf> {
    // The check of a release names its unpacked archive here.
    let tree = std::env::var_os("TALLYGUARD_PAGES").map_or_else(root, PathBuf::from);
    let mut files = entries(&tree.join(folder));
    files.retain(|file| file.extension().is_some_and(|extension| extension == "md"));
    assert!(!files.is_empty(), "{folder} has no pages");
    files
}

fn relative_links(page: &Path) -> Vec<String> {
    let target = |event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.to_string())
        }
        _ => None,
    };
    let text = read(page);
    let links = Parser::new_ext(&text, Options::ENABLE_TABLES).filter_map(target);
    links.filter(|link| !link.contains("://")).collect()
}

/// The anchors that a forge gives to the page's headings.
fn anchors(page: &Path) -> Vec<String> {
    let text = read(page);
    let anchor = |heading: &str| {
        let words = heading.trim_matches(['#', ' ', '\n']).to_lowercase().replace(' ', "-");
        words.replace(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter), "")
    };
    let events = Parser::new(&text).into_offset_iter();
    let headings = events.filter(|(event, _)| matches!(event, Event::Start(Tag::Heading { .. })));
    headings.map(|(_, span)| anchor(&text[span])).collect()
}

fn resolves(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&target).iter().any(|found| found == anchor))
}

#[test]
fn every_relative_link_resolves() {
    let mut broken = Vec::new();
    for page in MANUAL.into_iter().chain(OTHER_FOLDERS).chain(BESIDE_CODE).flat_map(pages) {
        let dead = relative_links(&page).into_iter().filter(|link| !resolves(&page, link));
        broken.extend(dead.map(|link| format!("{}: {link}", page.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_manual_and_the_journal_each_list_all_their_pages() {
    let mut unlisted = Vec::new();
    let manual = MANUAL.map(|folder| ("docs", folder));
    for (top, folder) in manual.into_iter().chain([("docs", "docs"), ("journal", "journal")]) {
        let index = root().join(top).join("README.md");
        let listed = relative_links(&index);
        let is_listed = |page: &Path| listed.iter().any(|link| index.with_file_name(link) == page);
        unlisted.extend(pages(folder).into_iter().filter(|it| *it != index && !is_listed(it)));
    }
    assert!(unlisted.is_empty(), "add these to the README.md of their folder: {unlisted:#?}");
}
