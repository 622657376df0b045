//! A memory of good signatures, for the simulator. Its seeds share their keys, and would spend most
//! of their time on checking the same tokens again.

use crate::ids::{Hash, PublicKey, Signature};
use std::cell::RefCell;
use std::collections::HashSet;

const MOST_REMEMBERED: usize = 1 << 17;

type Checked = ([u8; 32], [u8; 32], [u8; 64]);

thread_local!(static GOOD: RefCell<Option<HashSet<Checked>>> = const { RefCell::new(None) });

/// From now on, this thread checks each good signature only once.
pub fn remember_good_signatures() {
    GOOD.with_borrow_mut(|good| _ = good.get_or_insert_default());
}

pub(crate) fn check_once(
    key: &PublicKey,
    hash: &Hash,
    signature: &Signature,
    check: impl FnOnce() -> bool,
) -> bool {
    GOOD.with_borrow_mut(|good| {
        let Some(good) = good else { return check() };
        if good.len() >= MOST_REMEMBERED {
            good.clear();
        }
        let checked = (key.0, hash.0, signature.0);
        good.contains(&checked) || (check() && good.insert(checked))
    })
}
