//! The name of a file of the bare API, which is `COUNTER-ACKED-TAG.LABEL`.
//!
//! The tag is a MAC of the rest, so a name proves that the file is this volume's own, and that write
//! `ACKED` had been acked when the file was made.

use tallyguard_protocol::keys::Secret;

/// The purpose of the MAC, under the sealing key.
pub(crate) const PURPOSE: &str = "tallyguard bare file name";

/// What a name says.
pub(crate) struct BareName<'a> {
    pub counter: u64,
    pub acked: u64,
    pub label: &'a str,
}

impl<'a> BareName<'a> {
    /// It does not check the tag.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (numbers, label) = name.split_once('.')?;
        let mut numbers = numbers.split('-').map(|number| u64::from_str_radix(number, 16).ok());
        Some(Self { counter: numbers.next()??, acked: numbers.next()??, label })
    }

    /// What the MAC covers.
    pub fn untagged(&self) -> String {
        format!("{:016x}-{:016x}.{}", self.counter, self.acked, self.label)
    }

    pub fn tagged(&self, mac: &Secret) -> String {
        format!("{:016x}-{:016x}-{}.{}", self.counter, self.acked, tag(mac), self.label)
    }
}

pub(crate) fn tag(mac: &Secret) -> String {
    format!("{:016x}", u64::from_le_bytes(std::array::from_fn(|at| mac.expose()[at])))
}

pub(crate) fn is_own(name: &str, sealing_key: &Secret) -> bool {
    let genuine = |it: BareName| it.tagged(&sealing_key.derive(PURPOSE, it.untagged().as_bytes()));
    BareName::parse(name).is_some_and(|it| is_same(&genuine(it), name))
}

/// Every tag is compared here, in a time that does not show the host how much of it is right.
pub(crate) fn is_same(genuine: &str, name: &str) -> bool {
    constant_time_eq::constant_time_eq(genuine.as_bytes(), name.as_bytes())
}

/// `name` without `suffix`, which has a tag in it.
pub(crate) fn strip_tagged_suffix<'a>(name: &'a str, suffix: &str) -> Option<&'a str> {
    let (start, end) = name.split_at_checked(name.len().checked_sub(suffix.len())?)?;
    is_same(suffix, end).then_some(start)
}
