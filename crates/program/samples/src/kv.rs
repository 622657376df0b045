//! A store of text: the volume's own calls, and nothing more.

use crate::serve::{KeyedRequest, PendingAnswer};
use serde::Deserialize;
use serde_json::{Value, json};
use tallyguard_sdk::limits::MAX_KEY;
use tallyguard_sdk::{Error, Volume};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Put { key: String, value: String },
    Get { key: String },
    Delete { key: String },
}

impl KeyedRequest for Request {
    fn key(&self) -> Option<String> {
        if let Self::Get { key } = self { Some(key.clone()) } else { None }
    }
}

pub fn answer(volume: &Volume, request: Request) -> PendingAnswer {
    let written = |counter| Ok(json!({"counter": counter}));
    match request {
        Request::Put { key, value } => PendingAnswer::after(volume.put(key, value), written),
        Request::Delete { key } => PendingAnswer::after(volume.delete(key), written),
        Request::Get { key } if key.len() > MAX_KEY => PendingAnswer::ready(Err(Error::TooLarge {
            what: "key",
            found: key.len(),
            limit: MAX_KEY,
        })),
        Request::Get { key } => {
            // A short request can have a long answer, which waits in memory for the mesh.
            let mut bytes = 0;
            let read = volume.read(|view| {
                view.get(key).inspect(|value| bytes = value.len()).map(<[u8]>::to_vec)
            });
            PendingAnswer::after(read, as_text).holding(bytes)
        }
    }
}

fn as_text(value: Option<Vec<u8>>) -> Result<Value, Error> {
    let not_text = |_| Error::BadRequest("the value is not text; another program wrote it".into());
    Ok(json!({"value": value.map(String::from_utf8).transpose().map_err(not_text)?}))
}
