//! Gives each distinct value a number, so that a state of the model is a few numbers.

use std::collections::HashMap;
use std::fmt::Debug;
use std::ops::Index;

pub type Id = u32;

pub struct Interned<T> {
    values: Vec<T>,
    ids: HashMap<blake3::Hash, Id>,
}

impl<T> Default for Interned<T> {
    fn default() -> Self {
        Self { values: Vec::new(), ids: HashMap::new() }
    }
}

impl<T: Debug> Interned<T> {
    /// Values are told apart by their `Debug` text, which takes in any field that the code gains.
    pub fn id(&mut self, value: T) -> Id {
        *self.ids.entry(debug_hash(&value)).or_insert_with(|| {
            self.values.push(value);
            (self.values.len() - 1) as Id
        })
    }
}

impl<T> Index<Id> for Interned<T> {
    type Output = T;

    fn index(&self, id: Id) -> &T {
        &self.values[id as usize]
    }
}

pub fn debug_hash(value: &impl Debug) -> blake3::Hash {
    blake3::hash(format!("{value:?}").as_bytes())
}
