//! Names that read the same and have other bytes.
//!
//! Cells compare bytes, and a volume's id is a hash of them, so no stored name is ever rewritten.
//! Instead every new name is ASCII, and must not look like one that an earlier release took.

use crate::invalid;
use anyhow::Result;
use std::collections::{BTreeSet, HashMap};
use std::sync::{LazyLock, OnceLock};
use tallyguard_protocol::naming::Tag;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

/// For Greek and for Cyrillic, the letter that looks like each ASCII one, and has its case.
static LIKE_LETTERS: LazyLock<[HashMap<char, char>; 2]> = LazyLock::new(|| {
    ['\u{391}'..='\u{3c9}', '\u{400}'..='\u{45f}'].map(|script| {
        // `I` has the looks of `l`.
        let pair = |letter: char| {
            Some((looks(&letter.to_string()).replace('l', "I").parse().ok()?, letter))
        };
        let is_alike = |&(ascii, letter): &(char, char)| {
            ascii.is_ascii_alphabetic() && ascii.is_uppercase() == letter.is_uppercase()
        };
        script.rev().filter_map(pair).filter(is_alike).collect()
    })
});

/// What is left of a name once its width, its invisible characters and its letters' scripts are gone.
fn looks(name: &str) -> String {
    skeleton(&String::from_iter(name.nfkc())).collect()
}

/// Shows the bytes that make the difference.
fn spelled_out(name: &str) -> String {
    format!("\"{}\"", name.escape_default())
}

/// `name` up to its tag, if it has one, and the tag.
fn stem_and_tag(name: &str) -> (&str, &str) {
    name.split_at(name.rfind('@').filter(|_| Tag::ending(name).is_some()).unwrap_or(name.len()))
}

/// The spellings under which the ASCII `name` is likeliest to be in use: with one word or all in Greek
/// or Cyrillic. A cell has only hashes, so it cannot be searched by looks.
pub(crate) fn likely_twins(name: &str) -> Vec<String> {
    let mut twins = BTreeSet::new();
    let (stem, tag) = stem_and_tag(name);
    let words = Vec::from_iter(stem.split_inclusive(|it: char| !it.is_alphanumeric()));
    for script in &*LIKE_LETTERS {
        let like = |it: char| if it.is_alphabetic() { script.get(&it).copied() } else { Some(it) };
        let mut all = String::new();
        for (at, word) in words.iter().enumerate() {
            let other: Option<String> = word.chars().map(like).collect();
            all += other.as_deref().unwrap_or(word);
            twins.extend(
                other.map(|it| words[..at].concat() + &it + &words[at + 1..].concat() + tag),
            );
        }
        twins.insert(all + tag);
    }
    twins.into_iter().filter(|twin| twin != name).collect()
}

/// What a careless script makes of `name`. Earlier releases took these.
pub(crate) fn with_stray_ends(name: &str) -> [String; 4] {
    let (stem, tag) = stem_and_tag(name);
    [("", "\r"), ("", "\n"), ("", " "), (" ", "")]
        .map(|(start, end)| [start, stem, end, tag].concat())
}

pub(crate) fn twin_error(kind: &str, new: &str, known: &str) -> anyhow::Error {
    invalid!(
        "the new {kind} {} looks like {}, and would be another; use one spelling",
        spelled_out(new),
        spelled_out(known)
    )
}

/// Refuses a name for a new volume, program, prefix or zone that is not printable ASCII, or has a space
/// at one end. `if_in_use` says what to do if it is not new after all.
pub(crate) fn check_is_ascii(kind: &str, name: &str, if_in_use: &str) -> Result<()> {
    let (stem, _) = stem_and_tag(name);
    if stem.bytes().all(|it| matches!(it, b' '..=b'~')) && stem.trim() == stem {
        return Ok(());
    }
    Err(invalid!(
        "the {kind} {} is not known here, and a new name must be printable ASCII with no space at \
         either end, so that none looks like another. If it is in use, {if_in_use}",
        spelled_out(name)
    ))
}

/// Names that are about to be used for the first time, and are ASCII.
pub(crate) struct NewNames<'a> {
    kind: &'static str,
    names: Vec<&'a str>,
    by_looks: OnceLock<HashMap<String, &'a str>>,
}

impl<'a> NewNames<'a> {
    /// It needs no list of names, so it holds between copies of the mesh directory too.
    pub fn check(kind: &'static str, names: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let names = Vec::from_iter(names);
        let advice = "merge in the mesh directory that knows it, or sign its volume with --cell";
        names.iter().try_for_each(|name| check_is_ascii(kind, name, advice))?;
        Ok(Self { kind, names, by_looks: OnceLock::new() })
    }

    /// Fails if one of them reads like `known`. `l` and `1` do, but ASCII names are meant to differ.
    pub fn check_against(&self, known: &str) -> Result<()> {
        if known.is_ascii() {
            return Ok(());
        }
        let by_looks = || self.names.iter().map(|&name| (looks(name), name)).collect();
        match self.by_looks.get_or_init(by_looks).get(&looks(known)) {
            Some(new) => Err(twin_error(self.kind, new, known)),
            None => Ok(()),
        }
    }
}

/// Fails if `zone` is another spelling of one of the `others`. It would count as a zone of its own, so
/// that one place could hold a majority unnoticed.
pub(crate) fn check_zone<'a>(zone: &str, mut others: impl Iterator<Item = &'a str>) -> Result<()> {
    let letters = |zone: &str| {
        // A capital may look like another script's, and so may a small letter.
        [looks(zone), looks(&String::from_iter(zone.nfkc()).to_lowercase())]
            .map(|it| it.to_lowercase().replace(|c: char| !c.is_alphanumeric(), ""))
    };
    let [as_written, in_lowercase] = letters(zone);
    let is_twin = |other: &&str| {
        let [theirs, theirs_in_lowercase] = letters(other);
        *other != zone && (theirs == as_written || theirs_in_lowercase == in_lowercase)
    };
    match others.find(is_twin) {
        Some(other) => Err(invalid!(
            "the zones {} and {} look alike; use one spelling",
            spelled_out(zone),
            spelled_out(other)
        )),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Composed and not, two orders of marks, Hangul and its jamo, a ligature, full width, another
    /// script, and three characters that do not show.
    const TWINS: [[&str; 2]; 9] = [
        ["Z\u{fc}rich", "Zu\u{308}rich"],
        ["q\u{323}\u{307}", "q\u{307}\u{323}"],
        ["\u{d55c}", "\u{1112}\u{1161}\u{11ab}"],
        ["office", "o\u{fb03}ce"],
        ["east-1", "\u{ff45}ast-\u{ff11}"],
        ["Bern", "\u{412}\u{435}rn"],
        ["ledger", "led\u{200b}ger"],
        ["ledger", "led\u{ad}ger"],
        ["a b", "a\u{a0}b"],
    ];

    #[test]
    fn no_name_gets_a_twin_whichever_came_first() {
        for [one, other] in TWINS {
            for (known, new) in [(one, other), (other, one)] {
                let checked =
                    NewNames::check("volume", [new]).and_then(|it| it.check_against(known));
                assert!(
                    checked.is_err() && check_zone(new, [known].into_iter()).is_err(),
                    "{new:?}"
                );
            }
        }
    }

    #[test]
    fn names_that_are_meant_to_differ_pass() {
        let names = ["user-1", "user-l", "User-1", "muller-1", "two words"];
        let new = NewNames::check("volume", names).unwrap();
        let older = ["m\u{fc}ller-1", "db-\u{440}\u{435}\u{441}", "\u{6771}"];
        names.into_iter().chain(older).for_each(|name| new.check_against(name).unwrap());
        let zones = ["a", "a2", "b", "\u{6771}", "\u{897f}"];
        zones.into_iter().for_each(|zone| check_zone(zone, zones.into_iter()).unwrap());
    }

    #[test]
    fn a_new_name_is_printable_ascii_with_no_space_at_an_end() {
        for stem in ["m\u{fc}ller", "\u{6771}", "a\tb", "a\u{7f}", " a", "a "] {
            for name in [stem.into(), format!("{stem}@0123456789abcdef")] {
                assert!(NewNames::check("volume", [&*name]).is_err(), "{name:?}");
            }
        }
    }

    #[test]
    fn a_cell_is_asked_for_twins_with_digits_and_capitals() {
        for (name, twin) in [("app1", "\u{430}\u{440}\u{440}1"), ("API", "\u{391}\u{3a1}\u{399}")] {
            assert!(likely_twins(name).contains(&twin.into()), "{name}");
        }
    }

    #[test]
    fn a_zone_has_one_case_and_one_punctuation() {
        for zone in ["MAIN-I", "Main-i", "main i ", "main.i", "maini"] {
            assert!(check_zone(zone, ["main-i"].into_iter()).is_err(), "{zone:?}");
        }
    }
}
