//! Typed records in a volume, each kind under a prefix of its own.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyguard_sdk::limits::MAX_KEY;
use tallyguard_sdk::{Error, Transaction, View};
use zeroize::Zeroizing;

pub trait Stored: Serialize + DeserializeOwned {
    /// Prefixes the keys, and names the record in errors.
    const KIND: &'static str;
    /// A record is this byte, and then its postcard encoding.
    const VERSION: u8 = 1;

    fn key(name: &str) -> Result<String, Error> {
        let limit = MAX_KEY - Self::KIND.len() - 1;
        if name.len() > limit {
            return Err(Error::TooLarge { what: "name", found: name.len(), limit });
        }
        Ok(format!("{}/{name}", Self::KIND))
    }

    fn load(view: &View, name: &str) -> Result<Self, Error> {
        let refuse = |why| Error::BadRequest(format!("the {} {name:?} {why}", Self::KIND));
        let bytes = view.get(Self::key(name)?).ok_or_else(|| refuse("does not exist"))?;
        match postcard::take_from_bytes::<(u8, Self)>(bytes) {
            Ok(((version, record), [])) if version == Self::VERSION => Ok(record),
            _ => Err(refuse("was written by another program or release")),
        }
    }

    fn save(&self, tx: &mut Transaction, name: &str) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(&(Self::VERSION, self)).expect("our records encode");
        tx.put(Self::key(name)?, Zeroizing::new(bytes))
    }

    /// Like [`Self::save`], but it replaces no record.
    fn save_new(&self, tx: &mut Transaction, name: &str) -> Result<(), Error> {
        if tx.get(Self::key(name)?).is_some() {
            return Err(Error::BadRequest(format!("the {} name {name:?} is taken", Self::KIND)));
        }
        self.save(tx, name)
    }
}
