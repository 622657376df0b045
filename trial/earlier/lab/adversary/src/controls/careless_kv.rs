//! A store that writes through the SDK, but answers reads from a cache that it never confirms.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tallyguard_sdk::blocking::Volume;

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Request {
    Put { key: String, value: String },
    Get { key: String },
}

pub struct Cached {
    volume: Volume,
    cache: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Cached {
    pub fn boot() -> Result<Self> {
        let volume = Volume::open_in_enclave()?;
        Ok(Self { cache: volume.scan("")?.into_iter().collect(), volume })
    }

    pub fn answer(&mut self, request: Request) -> Result<Value> {
        match request {
            Request::Put { key, value } => {
                let counter = self.volume.put(&key, &value)?;
                self.cache.insert(key.into(), value.into());
                Ok(json!({"counter": counter}))
            }
            Request::Get { key } => {
                let value = self.cache.get(key.as_bytes()).map(|value| str::from_utf8(value));
                Ok(json!({"value": value.transpose()?}))
            }
        }
    }
}
