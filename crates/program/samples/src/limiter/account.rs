//! An account's record, in its two forms.

use crate::stored::Stored;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};
use tallyguard_sdk::protocol::Hash;

#[derive(Clone, Deserialize)]
pub struct Account {
    /// Hashed, so that comparing a guess tells nothing of the PIN's length.
    pub pin: Hash,
    pub secret: String,
    pub attempts: u32,
    pub remaining: u32,
}

/// An account with the guesses that it has just paid for. If this is stored, the one write also
/// saves any refill, since every launch that reads it comes to the same verdicts.
#[derive(Serialize, Deserialize)]
pub struct ChargedAccount {
    pub account: Account,
    pub guesses: Vec<Hash>,
}

/// Pads `remaining` to the width of `attempts`, so that a full volume cannot refuse a refill.
/// Postcard reads a padded number like any other.
impl Serialize for Account {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let width = self.attempts.max(1).ilog(128) + 1;
        let mut fields = serializer.serialize_tuple(1 + width as usize)?;
        fields.serialize_element(&(&self.pin, &self.secret, self.attempts))?;
        for at in 0..width {
            let more = if at + 1 < width { 0x80 } else { 0 };
            fields.serialize_element(&((self.remaining >> (7 * at)) as u8 & 0x7f | more))?;
        }
        fields.end()
    }
}

impl Stored for Account {
    const KIND: &'static str = "account";
}

impl Stored for ChargedAccount {
    const KIND: &'static str = Account::KIND;
    const VERSION: u8 = 2;
}

impl Account {
    /// `guesses` must not outnumber the attempts that are left.
    pub fn charge(mut self, guesses: &[Hash]) -> ChargedAccount {
        self.remaining -= guesses.len() as u32;
        ChargedAccount { account: self, guesses: guesses.to_vec() }
    }

    fn verdict_on(&mut self, pin: &Hash) -> Value {
        if !constant_time_eq::constant_time_eq_32(&pin.0, &self.pin.0) {
            self.remaining -= 1;
            return json!({"verdict": "wrong", "remaining": self.remaining});
        }
        self.remaining = self.attempts;
        json!({"verdict": "right", "remaining": self.remaining, "secret": self.secret})
    }
}

impl ChargedAccount {
    /// Answers as if each guess had been charged only after the one before it was judged.
    ///
    /// Call it only once the charge is acked. Any earlier, and a host that watched the enclave's
    /// timing could kill it before each wrong guess was counted.
    pub fn judge(self) -> (Account, Vec<Value>) {
        let Self { mut account, guesses } = self;
        account.remaining += guesses.len() as u32;
        let verdicts = guesses.iter().map(|guess| account.verdict_on(guess)).collect();
        (account, verdicts)
    }
}
