//! Asking a store what it holds. The store is attested, and the asker is not.

use super::hosts::StoreHost;
use super::signing::floors_of_stores;
use crate::unavailable;
use anyhow::Result;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};
use tallyguard_copies::{
    CopyStatus, FromStore, HeadPosition, ReceiptReport, Shortfall, StoreMessage, ToStore,
};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Digest, MachineTag, VolumeId};
use tallyguard_protocol::store_link::{LinkPeer, StoreLink};

pub struct StoreVisit {
    stream: TcpStream,
    link: StoreLink,
    /// For each answer.
    timeout: Duration,
}

type CountAnswer = (Option<Shortfall>, Option<CopyStatus>);

fn failed(why: impl Display) -> anyhow::Error {
    unavailable!("{why}")
}

impl StoreVisit {
    /// Returns once the store of `host` has answered. Every error is [`crate::Unavailable`].
    pub fn open(authority: &Authority, host: &StoreHost, timeout: Duration) -> Result<Self> {
        let address = tallyguard_daemon::resolve(&host.store).map_err(failed)?;
        let stream = tallyguard_daemon::connect(&[address], timeout).map_err(failed)?;
        stream.set_write_timeout(Some(timeout))?;
        let mut visit = Self { stream, link: StoreLink::visit(authority, host.key), timeout };
        visit.survey(Some(VolumeId([u8::MAX; 16])))?;
        Ok(visit)
    }

    /// The same, unless `floors` shut the store out. A cell then tells it no head, so it can serve no new owner.
    pub fn open_if_believed(
        authority: &Authority,
        floors: &FloorLevels,
        host: &StoreHost,
        timeout: Duration,
    ) -> Result<Self> {
        if floors.revoked.contains(&MachineTag::new(host.key)) {
            return Err(failed("its machine is revoked"));
        }
        let visit = Self::open(authority, host, timeout)?;
        match visit.link.peer() {
            Some(LinkPeer::Store(store)) if store.meets.reach(floors_of_stores(floors)) => {
                Ok(visit)
            }
            _ => Err(failed(
                "its security version or its signing key is retired; sign the store anew",
            )),
        }
    }

    /// It goes with the next [`Self::receive`].
    pub fn send(&mut self, message: &ToStore) {
        self.link.send(&message.encode());
    }

    pub fn receive(&mut self) -> Result<FromStore> {
        let (deadline, mut bytes) = (Instant::now() + self.timeout, [0; 16 << 10]);
        loop {
            self.stream.write_all(&self.link.take_output()).map_err(failed)?;
            match self.link.next_message().map(|it| FromStore::decode(&it)) {
                Some(Ok(FromStore::Refused(why))) => return Err(failed(why)),
                Some(decoded) => return decoded.map_err(failed),
                None => {}
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Err(failed("it does not answer"));
            }
            self.stream.set_read_timeout(Some(left))?;
            match self.stream.read(&mut bytes) {
                Ok(0) => return Err(failed("it hung up")),
                Ok(length) => self.link.receive(&bytes[..length]).map_err(failed)?,
                Err(why)
                    if matches!(why.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(why) => return Err(failed(why)),
            }
        }
    }

    fn survey(&mut self, after: Option<VolumeId>) -> Result<Vec<CopyStatus>> {
        self.send(&ToStore::Survey { after });
        match self.receive()? {
            FromStore::Surveyed(page) => Ok(page),
            _ => Err(failed("it answered another question")),
        }
    }

    /// Whether it holds each of these heads, and what it believes of their volumes.
    pub(super) fn count(&mut self, heads: &[(VolumeId, Digest)]) -> Result<Vec<CountAnswer>> {
        heads.iter().for_each(|&(volume, head)| self.send(&ToStore::Count { volume, head }));
        let mut answers = BTreeMap::new();
        for _ in heads {
            match self.receive()? {
                FromStore::Counted { volume, lacks, status } => {
                    answers.insert(volume, (lacks, status))
                }
                _ => return Err(failed("it answered another question")),
            };
        }
        let in_order = heads.iter().map(|it| answers.get(&it.0).cloned()).collect::<Option<_>>();
        in_order.ok_or_else(|| failed("it answered about another volume"))
    }

    /// One report for each head. A store of release 0.7 hangs up.
    pub(super) fn receipts(&mut self, heads: Vec<HeadPosition>) -> Result<Vec<ReceiptReport>> {
        let count = heads.len();
        self.send(&ToStore::AskReceipts(heads));
        match self.receive()? {
            FromStore::Receipts(reports) if reports.len() == count => Ok(reports),
            _ => Err(failed("it answered another question")),
        }
    }

    /// What the store believes of each of its volumes.
    pub fn volumes(&mut self) -> Result<Vec<CopyStatus>> {
        let mut volumes = Vec::<CopyStatus>::new();
        loop {
            match self.survey(volumes.last().map(|last| last.volume))? {
                page if page.is_empty() => return Ok(volumes),
                page => volumes.extend(page),
            }
        }
    }
}
