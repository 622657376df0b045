//! The sample programs as their manual describes them.

use rand::Rng;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// In every key, so that plain text on a disk can be found.
pub const CANARY: &str = "plain-canary";
const KV_KEYS: u64 = 6;
const ATTEMPTS: u64 = 1_000_000;
/// How many requests the vault's attention stays on the same few keys.
const VAULT_SPELL: u64 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Program {
    Kv,
    Limiter,
    Vault,
    Sql,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    /// The value is the serial number, padded to a width.
    Put {
        key: u64,
        serial: u64,
        width: usize,
    },
    Get(u64),
    Delete(u64),
    Enrol,
    GuessWrong,
    Remaining,
    CreateKey(u64),
    Sign(u64),
    Describe(u64),
    DeleteKey(u64),
    CreateTable,
    /// One statement sets this many rows, from the first on, to the serial number.
    SetRows {
        rows: u64,
        serial: u64,
    },
    SelectRows,
}

/// A value's serial and width, the attempts left, whether a signing key is alive, or a table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Value(u64, usize),
    Attempts(u64),
    Key { alive: bool },
    Table([Option<u64>; KV_KEYS as usize]),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State(BTreeMap<u64, Item>);

impl Program {
    pub fn name(self) -> &'static str {
        match self {
            Self::Kv => "kv",
            Self::Limiter => "limiter",
            Self::Vault => "vault",
            Self::Sql => "sql",
        }
    }

    /// The executable, further files and arguments, if this volume runs another build of `kv`.
    /// The builds take turns with the sample, from one group of four volumes to the next.
    pub fn other_build(self, volume_number: u64) -> Option<Vec<String>> {
        let builds = std::env::var("OUTSIDE_KV").ok().filter(|_| self == Self::Kv)?;
        let turn = volume_number / 4 % (builds.split(';').count() as u64 + 1);
        Some(builds.split(';').nth(turn as usize)?.split(' ').map(String::from).collect())
    }

    /// Requests that show what a new instance has booted on.
    pub fn survey(self, serial: u64) -> Vec<Request> {
        let spell = serial / VAULT_SPELL;
        match self {
            Self::Kv => (0..KV_KEYS).map(Request::Get).collect(),
            Self::Limiter => vec![Request::Enrol, Request::Remaining],
            Self::Vault => (spell.saturating_sub(2)..spell + 4).map(Request::Sign).collect(),
            Self::Sql => vec![Request::CreateTable, Request::SelectRows],
        }
    }

    /// A request that writes whenever it is answered with "ok".
    pub fn sure_write(self, serial: u64) -> Request {
        match self {
            Self::Kv => Request::Put { key: 0, serial, width: 0 },
            Self::Limiter => Request::GuessWrong,
            Self::Vault => Request::CreateKey(u64::MAX - serial),
            Self::Sql => Request::SetRows { rows: 1, serial },
        }
    }

    pub fn any_request(self, serial: u64, rng: &mut impl Rng) -> Request {
        let key = rng.random_range(0..KV_KEYS);
        let signer = serial / VAULT_SPELL + rng.random_range(0..3);
        match (self, rng.random_range(0..40)) {
            // Wide values bring on checkpoints.
            (Self::Kv, 0) => Request::Put { key, serial, width: 60_000 },
            (Self::Kv, 1..20) => Request::Put { key, serial, width: 0 },
            (Self::Kv, 20..24) => Request::Delete(key),
            (Self::Kv, _) => Request::Get(key),
            (Self::Limiter, 0..25) => Request::GuessWrong,
            (Self::Limiter, _) => Request::Remaining,
            (Self::Vault, 0) => Request::DeleteKey(signer),
            (Self::Vault, 1..6) => Request::CreateKey(signer),
            (Self::Vault, _) => Request::Sign(signer),
            (Self::Sql, 0..24) => Request::SetRows { rows: key + 1, serial },
            (Self::Sql, _) => Request::SelectRows,
        }
    }
}

impl Request {
    pub fn json(self) -> Value {
        let name = |key: u64| format!("{CANARY}-{key}");
        let sql = |sql: &str| json!({"op": "execute", "sql": sql});
        match self {
            Self::CreateTable => {
                sql("CREATE TABLE IF NOT EXISTS t (key INTEGER PRIMARY KEY, serial, filler)")
            }
            // Each row fills a page, so that a commit that is kept in part would show.
            Self::SetRows { rows, serial } => {
                let row = |key| format!("({key}, {serial}, printf('%3000s', '{CANARY}'))");
                sql(&format!(
                    "REPLACE INTO t VALUES {}",
                    Vec::from_iter((0..rows).map(row)).join(",")
                ))
            }
            Self::SelectRows => sql("SELECT serial FROM t ORDER BY key"),
            Self::Put { key, serial, width } => {
                json!({"op": "put", "key": name(key), "value": text(serial, width)})
            }
            Self::Get(key) => json!({"op": "get", "key": name(key)}),
            Self::Delete(key) | Self::DeleteKey(key) => json!({"op": "delete", "key": name(key)}),
            Self::Enrol => json!({
                "op": "enrol", "account": CANARY, "pin": "1", "secret": CANARY, "attempts": ATTEMPTS
            }),
            Self::GuessWrong => json!({"op": "guess", "account": CANARY, "pin": "2"}),
            Self::Remaining => json!({"op": "remaining", "account": CANARY}),
            Self::CreateKey(key) => json!({"op": "create", "key": name(key)}),
            Self::Describe(key) => json!({"op": "describe", "key": name(key)}),
            Self::Sign(key) => json!({"op": "sign", "key": name(key), "message": "pay"}),
        }
    }
}

fn text(serial: u64, width: usize) -> String {
    format!("{CANARY}-{serial}{}", ".".repeat(width))
}

impl State {
    /// Carries out the request, and gives fields that its answer must have.
    pub fn apply(&mut self, request: Request) -> Value {
        let (ok, no) = (json!({"ok": true}), json!({"error": "bad_request"}));
        let key = match request {
            Request::Put { key, .. } | Request::Get(key) | Request::Delete(key) => key,
            Request::CreateKey(key) | Request::DeleteKey(key) => key,
            Request::Sign(key) | Request::Describe(key) => key,
            Request::Enrol | Request::GuessWrong | Request::Remaining => 0,
            Request::CreateTable | Request::SetRows { .. } | Request::SelectRows => 0,
        };
        let held = self.0.remove(&key);
        let attempts = |left| (Some(Item::Attempts(left)), json!({"remaining": left}));
        let (kept, answer) = match (request, held) {
            (Request::Put { serial, width, .. }, _) => (Some(Item::Value(serial, width)), ok),
            (Request::Delete(_), _) => (None, ok),
            (Request::Get(_), Some(Item::Value(serial, width))) => {
                (held, json!({"value": text(serial, width)}))
            }
            (Request::Get(_), _) => (held, json!({"ok": true, "value": null})),
            (Request::Enrol, None) => attempts(ATTEMPTS),
            (Request::GuessWrong, Some(Item::Attempts(left))) => attempts(left - 1),
            (Request::Remaining, Some(Item::Attempts(left))) => attempts(left),
            (Request::CreateKey(_), None) => (Some(Item::Key { alive: true }), ok),
            (Request::Sign(_), Some(Item::Key { alive: true })) => (held, ok),
            (Request::Describe(_), Some(Item::Key { alive })) => (held, json!({"deleted": !alive})),
            (Request::DeleteKey(_), Some(_)) => (Some(Item::Key { alive: false }), ok),
            (Request::CreateTable, _) => (held.or(Some(Item::Table(Default::default()))), ok),
            (Request::SetRows { rows, serial }, Some(Item::Table(mut table))) => {
                table[..rows as usize].fill(Some(serial));
                (Some(Item::Table(table)), ok)
            }
            (Request::SelectRows, Some(Item::Table(table))) => {
                (held, json!({"rows": Vec::from_iter(table.into_iter().flatten().map(|it| [it]))}))
            }
            _ => (held, no),
        };
        self.0.extend(kept.map(|item| (key, item)));
        answer
    }
}
