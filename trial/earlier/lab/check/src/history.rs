//! One line of a history: a call at the SDK's API, and its result.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// From each key to its value's tag.
pub type Content = BTreeMap<String, String>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Fields")]
pub struct Call {
    #[serde(flatten)]
    pub op: Op,
    pub volume: String,
    /// One launch of a program.
    pub instance: String,
    pub start_ns: u64,
    /// None if no result came.
    pub end_ns: Option<u64>,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// A `value` is a short hash of the bytes, its tag, or none for deleted or absent.
/// A `counter` and a `content` are there when the outcome is [`Outcome::Ok`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Op {
    Boot {
        #[serde(skip_serializing_if = "Option::is_none")]
        counter: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        content: Option<Content>,
    },
    Write {
        /// 1, 2, 3 ... in the order in which the instance took them.
        seq: u64,
        key: String,
        value: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        counter: Option<u64>,
    },
    Read {
        key: String,
        value: Option<String>,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok,
    /// Surely not applied.
    Refused,
    Unknown,
}

impl Call {
    /// Writes the call as one line of JSON.
    pub fn write_line(&self, mut out: impl std::io::Write) -> std::io::Result<()> {
        serde_json::to_writer(&mut out, self)?;
        out.write_all(b"\n")
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OpName {
    Boot,
    Write,
    Read,
}

/// A line as it was written. Fields of the recorder's own are ignored.
#[derive(Deserialize)]
#[serde(expecting = "an object that describes one call")]
struct Fields {
    op: OpName,
    volume: String,
    instance: String,
    start_ns: u64,
    end_ns: Option<u64>,
    outcome: Outcome,
    error: Option<String>,
    counter: Option<u64>,
    content: Option<BTreeMap<String, Option<String>>>,
    seq: Option<u64>,
    key: Option<String>,
    value: Option<String>,
}

impl TryFrom<Fields> for Call {
    type Error = &'static str;

    fn try_from(fields: Fields) -> Result<Self, Self::Error> {
        let Fields { volume, instance, start_ns, end_ns, outcome, error, .. } = fields;
        let Fields { counter, content, seq, key, value, .. } = fields;
        let ok = outcome == Outcome::Ok;
        if ok && end_ns.is_none() {
            return Err("an `ok` call needs `end_ns`");
        }
        if end_ns.is_some_and(|end| end < start_ns) {
            return Err("`end_ns` is before `start_ns`");
        }
        let op = match fields.op {
            OpName::Boot if ok && counter.is_none() => return Err("an `ok` boot needs `counter`"),
            OpName::Boot if ok && content.is_none() => return Err("an `ok` boot needs `content`"),
            OpName::Boot => Op::Boot { counter, content: content.map(without_absent_keys) },
            OpName::Write if ok && counter.is_none() => {
                return Err("an `ok` write needs `counter`");
            }
            OpName::Write => Op::Write {
                seq: seq.ok_or("a write needs `seq`")?,
                key: key.ok_or("a write needs `key`")?,
                value,
                counter,
            },
            OpName::Read if ok && key.is_none() => return Err("an `ok` read needs `key`"),
            OpName::Read => Op::Read { key: key.unwrap_or_default(), value },
        };
        Ok(Self { op, volume, instance, start_ns, end_ns, outcome, error })
    }
}

fn without_absent_keys(content: BTreeMap<String, Option<String>>) -> Content {
    content.into_iter().filter_map(|(key, tag)| Some((key, tag?))).collect()
}
