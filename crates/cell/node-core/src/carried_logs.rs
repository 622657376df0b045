//! Cutting what a recovery node has read into parts, and putting them together at the bootstrap node.

use crate::log::ReplayedLog;
use crate::quorum::Tips;
use crate::state::{State, StateMachine};
use std::collections::BTreeMap;
use tallyguard_protocol::founding::{Cargo, LogPart, PART_BYTES};
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::wire::{self, Malformed};

/// Each cargo is encoded once, so that all its parts belong together.
#[derive(Default)]
pub(crate) struct PackedLogs(BTreeMap<Cargo, Vec<u8>>);

impl PackedLogs {
    pub fn part(
        &mut self,
        reader: MemberId,
        logs: &[ReplayedLog],
        cargo: Cargo,
        number: u32,
    ) -> Option<LogPart> {
        let best = logs.iter().max_by_key(|log| log.summary.position.rank())?;
        let whole = self.0.entry(cargo).or_insert_with(|| match cargo {
            Cargo::Tips => wire::PEER_LINK.encode(&Vec::from_iter(logs.iter().map(|it| &it.tips))),
            Cargo::State => wire::PEER_LINK.encode(best.state_machine.state()),
        });
        let mut parts = whole.chunks(PART_BYTES.get());
        let count = parts.len() as u32;
        Some(LogPart { reader, cargo, number, count, bytes: parts.nth(number as usize)?.to_vec() })
    }
}

pub(crate) enum Unpacked {
    Tips(Vec<Tips>),
    State(Box<StateMachine>),
}

/// The parts that have come of each cargo that a plan needs.
#[derive(Default)]
pub(crate) struct ArrivingLogs(BTreeMap<(MemberId, Cargo), Arriving>);

struct Arriving {
    signer: PublicKey,
    parts: BTreeMap<u32, Vec<u8>>,
}

impl ArrivingLogs {
    pub fn expect(&mut self, reader: MemberId, signer: PublicKey, cargo: Cargo) {
        self.0.insert((reader, cargo), Arriving { signer, parts: BTreeMap::new() });
    }

    pub fn awaited_nodes(&self) -> impl Iterator<Item = MemberId> {
        self.0.keys().map(|&(reader, _)| reader)
    }

    /// Returns the cargo that `signed` completes, if it completes one. Any other part is ignored.
    pub fn take(&mut self, signed: &Signed<LogPart>) -> Result<Option<Unpacked>, Malformed> {
        let name = (signed.unverified().reader, signed.unverified().cargo);
        let Some(arriving) = self.0.get_mut(&name) else { return Ok(None) };
        let Ok(part) = signed.verify(arriving.signer) else { return Ok(None) };
        arriving.parts.insert(part.number, part.bytes.clone());
        if arriving.parts.len() < part.count as usize {
            return Ok(None);
        }
        let whole = Vec::from_iter(std::mem::take(&mut arriving.parts).into_values()).concat();
        let unpacked = match part.cargo {
            Cargo::Tips => Unpacked::Tips(wire::PEER_LINK.decode(&whole)?),
            Cargo::State => {
                let state: State = wire::PEER_LINK.decode(&whole)?;
                Unpacked::State(Box::new(StateMachine::from_stored(state)?))
            }
        };
        self.0.remove(&name);
        Ok(Some(unpacked))
    }
}
