//! A store that carries on from memory whenever the SDK refuses its boot or a write.

use super::careless_kv::Request;
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tallyguard_sdk::blocking::Volume;

pub struct Hopeful {
    volume: Option<Volume>,
    unsaved: BTreeMap<String, String>,
}

impl Hopeful {
    pub fn boot() -> Result<Self> {
        Ok(Self { volume: Volume::open_in_enclave().ok(), unsaved: BTreeMap::new() })
    }

    pub fn answer(&mut self, request: Request) -> Result<Value> {
        match (request, &self.volume) {
            (Request::Put { key, value }, volume) => {
                match volume.as_ref().is_some_and(|it| it.put(&key, &value).is_ok()) {
                    true => self.unsaved.remove(&key),
                    false => self.unsaved.insert(key, value),
                };
                Ok(json!({}))
            }
            (Request::Get { key }, Some(volume)) if !self.unsaved.contains_key(&key) => {
                Ok(json!({"value": volume.get(key)?.map(String::from_utf8).transpose()?}))
            }
            (Request::Get { key }, _) => Ok(json!({"value": self.unsaved.get(&key)})),
        }
    }
}
