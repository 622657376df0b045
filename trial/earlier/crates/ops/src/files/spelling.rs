//! Names that read the same and have other bytes.
//!
//! Cells compare bytes, and a volume's id is a hash of them, so no stored name is ever rewritten.
//! Instead the tools give no name a twin. Cells and machines need none of this: their names are ASCII.

use crate::invalid;
use anyhow::Result;
use std::collections::HashMap;
use unicode_normalization::{UnicodeNormalization, is_nfc, is_nfd};
use unicode_security::skeleton;

/// What is left of a name once its width, its invisible characters and its letters' scripts are gone.
fn looks(name: &str) -> String {
    skeleton(&String::from_iter(name.nfkc())).collect()
}

/// `l` and `1` have the same looks, but names that differ only in ASCII are meant to differ.
fn differ_beyond_ascii(one: &str, other: &str) -> bool {
    let beyond = |letter: &char| !letter.is_ascii();
    one.chars().filter(beyond).ne(other.chars().filter(beyond))
}

/// Shows the bytes that make the difference.
fn spelled_out(name: &str) -> String {
    format!("\"{}\"", name.escape_default())
}

/// The other standard form of `name`, if it has one.
pub(crate) fn decomposed(name: &str) -> Option<String> {
    (!is_nfd(name)).then(|| name.nfd().collect())
}

/// Names that are about to be used for the first time.
pub(crate) struct NewNames<'a> {
    kind: &'static str,
    names: Vec<&'a str>,
    are_ascii: bool,
    by_looks: std::sync::OnceLock<HashMap<String, Vec<&'a str>>>,
}

impl<'a> NewNames<'a> {
    /// Fails if one is not in Unicode's composed form, or is another's twin. The form needs no list
    /// of names, so it holds between copies of the mesh directory too.
    pub fn check(kind: &'static str, names: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let names = Vec::from_iter(names);
        if let Some(name) = names.iter().find(|name| !is_nfc(name)) {
            return Err(invalid!(
                "the {kind} {} is not known here, and a new name must be in Unicode's composed form \
                 (NFC), which is {}. If it is in use with the first spelling, that must stay, so \
                 merge in the mesh directory that knows it, or sign it with its --cell",
                spelled_out(name),
                spelled_out(&String::from_iter(name.nfc()))
            ));
        }
        let are_ascii = names.iter().all(|name| name.is_ascii());
        let new = Self { kind, names, are_ascii, by_looks: Default::default() };
        new.names.iter().try_for_each(|name| new.check_against(name))?;
        Ok(new)
    }

    /// Fails if one of them reads like `known`.
    pub fn check_against(&self, known: &str) -> Result<()> {
        if self.are_ascii && known.is_ascii() {
            return Ok(());
        }
        let by_looks = self.by_looks.get_or_init(|| {
            let mut by_looks = HashMap::<_, Vec<_>>::new();
            self.names.iter().for_each(|&name| by_looks.entry(looks(name)).or_default().push(name));
            by_looks
        });
        let mut alike = by_looks.get(&looks(known)).into_iter().flatten();
        match alike.find(|new| differ_beyond_ascii(new, known)) {
            Some(new) => Err(invalid!(
                "the new {} {} looks like {}, and would be another; use one spelling",
                self.kind,
                spelled_out(new),
                spelled_out(known)
            )),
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
            assert!(NewNames::check("volume", [one, other]).is_err(), "{other:?}");
        }
    }

    #[test]
    fn names_that_are_meant_to_differ_pass() {
        let names = [
            "user-1",
            "user-l",
            "User-1",
            "m\u{fc}ller-1",
            "m\u{fc}ller-l",
            "muller-1",
            "\u{6771}",
            "\u{897f}",
        ];
        let new = NewNames::check("volume", names).unwrap();
        names.into_iter().for_each(|name| new.check_against(name).unwrap());
        let zones = ["a", "a2", "b", "\u{6771}", "\u{897f}"];
        zones.into_iter().for_each(|zone| check_zone(zone, zones.into_iter()).unwrap());
    }

    #[test]
    fn a_zone_has_one_case_and_one_punctuation() {
        for zone in ["MAIN-I", "Main-i", "main i ", "main.i", "maini"] {
            assert!(check_zone(zone, ["main-i"].into_iter()).is_err(), "{zone:?}");
        }
    }
}
