//! Names that read the same and have other bytes.
//!
//! Cells compare bytes, and a volume's id is a hash of them, so no stored name is ever rewritten.
//! Instead the tools give no name a twin. Cells and machines need none of this: their names are ASCII.

use crate::invalid;
use anyhow::Result;
use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;
use tallyguard_protocol::naming::Tag;
use unicode_normalization::{UnicodeNormalization, is_nfc};
use unicode_security::{MixedScript, skeleton};

/// These show as nothing, though Unicode does not call them ignorable.
const BLANKS: [char; 7] =
    ['\u{2028}', '\u{2029}', '\u{2800}', '\u{fff9}', '\u{fffa}', '\u{fffb}', '\u{fffc}'];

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

/// `l` and `1` have the same looks, but names that differ only in ASCII are meant to differ.
fn differ_beyond_ascii(one: &str, other: &str) -> bool {
    let beyond = |letter: &char| !letter.is_ascii();
    one.chars().filter(beyond).ne(other.chars().filter(beyond))
}

/// Shows the bytes that make the difference.
fn spelled_out(name: &str) -> String {
    format!("\"{}\"", name.escape_default())
}

/// `name` up to its tag, if it has one, and the tag.
fn stem_and_tag(name: &str) -> (&str, &str) {
    name.split_at(name.rfind('@').filter(|_| Tag::ending(name).is_some()).unwrap_or(name.len()))
}

/// The spellings under which `name` is likeliest to be in use: its other standard form, in ASCII, and
/// with one word or all in Greek or Cyrillic.
pub(crate) fn likely_twins(name: &str) -> Vec<String> {
    let in_ascii = |it: char| if it.is_ascii() { it.into() } else { looks(&it.to_string()) };
    let plain = Some(String::from_iter(name.chars().map(in_ascii))).filter(|it| it.is_ascii());
    let mut twins = BTreeSet::from_iter(plain.into_iter().chain([name.nfd().collect()]));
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

/// What makes `name` look like a plainer one, whether or not that is in use.
fn disguise(name: &str) -> Option<&'static str> {
    let (stem, _) = stem_and_tag(name);
    let beyond_ascii =
        |text: &str| Vec::from_iter(text.matches(|it: char| !it.is_ascii()).map(String::from));
    let mixes_scripts = |word: &str| {
        beyond_ascii(word).iter().any(|it| looks(it).is_ascii()) && !word.is_single_script()
    };
    if stem.contains(|it: char| it.is_control() || BLANKS.contains(&it))
        || beyond_ascii(stem).iter().any(|it| looks(it).is_empty())
    {
        Some("a character that does not show")
    } else if stem.trim() != stem {
        Some("a space at one end")
    } else if beyond_ascii(stem).iter().any(|it| it.nfkc().all(|it| it.is_ascii())) {
        Some("another form of an ASCII character")
    } else if stem.split(|it: char| !it.is_lowercase() && !it.is_uppercase()).any(mixes_scripts) {
        Some("a word with a like letter of another script")
    } else {
        None
    }
}

/// Names that are about to be used for the first time.
pub(crate) struct NewNames<'a> {
    kind: &'static str,
    names: Vec<&'a str>,
    are_ascii: bool,
    by_looks: std::sync::OnceLock<HashMap<String, Vec<&'a str>>>,
}

impl<'a> NewNames<'a> {
    /// Fails if one is not in Unicode's composed form, is disguised, or is another's twin. The first two
    /// need no list of names, so they hold between copies of the mesh directory too.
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
        if let Some((name, fault)) = names.iter().find_map(|name| Some((name, disguise(name)?))) {
            return Err(invalid!(
                "the {kind} {} is not known here, and looks like another, since it has {fault}. If it \
                 is in use with that spelling, merge in the mesh directory that knows it, or sign it \
                 with its --cell",
                spelled_out(name)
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
            "two words",
            "I\u{15f}\u{131}k",
            "user\u{30ce}\u{30fc}\u{30c8}",
            "db-\u{440}\u{435}\u{441}\u{443}\u{440}\u{441}",
            "\u{6771}",
            "\u{897f}",
        ];
        let new = NewNames::check("volume", names).unwrap();
        names.into_iter().for_each(|name| new.check_against(name).unwrap());
        let zones = ["a", "a2", "b", "\u{6771}", "\u{897f}"];
        zones.into_iter().for_each(|zone| check_zone(zone, zones.into_iter()).unwrap());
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
