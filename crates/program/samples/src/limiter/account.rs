//! An account's record, in its two forms.

use crate::stored::Stored;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyguard_sdk::protocol::Hash;

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    /// Hashed, so that comparing a guess tells nothing of the PIN's length.
    pub pin: Hash,
    pub secret: String,
    pub attempts: u32,
    pub remaining: u32,
}

/// An account with the guesses that it has just paid for. The one write also
/// saves any refill, since every launch that reads it comes to the same verdicts.
#[derive(Serialize, Deserialize)]
pub struct ChargedAccount {
    pub account: Account,
    pub guesses: Vec<Hash>,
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
