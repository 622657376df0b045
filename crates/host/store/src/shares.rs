//! What one machine's links may take of a store.
//!
//! Attestation says who is at the far end, and not that its host is honest. That host can keep the links of dead
//! launches open, or leave their answers unread. A link that is dropped costs an honest caller one more dial.

use mio::Token;
use std::cmp::Reverse;
use std::collections::HashMap;
use tallyguard_protocol::ids::PublicKey;

/// A machine runs one store. The others are its earlier launches', whose ends may never arrive.
const MAX_LINKS_FROM_STORES: usize = 4;
/// Sixteen links that each have all the reads outstanding that they may.
const MAX_BUFFERED: usize = 128 << 20;

pub(crate) struct LinkLoad {
    /// A later link has a higher one.
    pub token: Token,
    pub machine: PublicKey,
    pub is_from_a_store: bool,
    /// What it has yet to send, and has of a message that is not whole.
    pub buffered: usize,
}

/// The links to drop: each machine's oldest from stores, and its fullest.
pub(crate) fn beyond_their_share(mut links: Vec<LinkLoad>) -> Vec<Token> {
    let mut from_stores = HashMap::<PublicKey, usize>::new();
    links.sort_by_key(|it| Reverse(it.token));
    let is_too_old = |it: &mut LinkLoad| {
        let count = from_stores.entry(it.machine).or_default();
        *count += usize::from(it.is_from_a_store);
        it.is_from_a_store && *count > MAX_LINKS_FROM_STORES
    };
    let old = Vec::from_iter(links.extract_if(.., is_too_old));

    let mut buffered = HashMap::<PublicKey, usize>::new();
    links.sort_by_key(|it| it.buffered);
    let is_too_full = |it: &LinkLoad| {
        let bytes = buffered.entry(it.machine).or_default();
        *bytes += it.buffered;
        *bytes > MAX_BUFFERED
    };
    old.into_iter().chain(links.into_iter().filter(is_too_full)).map(|it| it.token).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_loses_its_fullest_links_and_no_other_machine_loses_any() {
        let link = |token, machine, mib: usize| LinkLoad {
            token: Token(token),
            machine: PublicKey([machine; 32]),
            is_from_a_store: false,
            buffered: mib << 20,
        };
        let links =
            vec![link(1, 0, 60), link(2, 0, 70), link(3, 1, 100), link(4, 0, 0), link(5, 0, 50)];
        assert_eq!(beyond_their_share(links), [Token(2)]);
    }
}
