//! What an instance has told its disk so far.

use super::bare::BareInstance;
use crate::disk::News;
use std::mem::replace;

#[derive(Default)]
pub(super) struct ToldNews {
    claim: bool,
    writes_wait: bool,
    silence: bool,
    end: bool,
}

impl ToldNews {
    pub fn next(&mut self, bare: &mut BareInstance, writes_wait: bool) -> Option<News> {
        if let Some(epoch) = bare.claimant().and_then(|it| it.untold_dormancy.take()) {
            return Some(News::StandsBy { epoch });
        }
        if let Some(record) = &bare.booted
            && bare.ownership.acked() > 0
            && !replace(&mut self.claim, true)
        {
            return Some(News::Claimed { epoch: record.epoch });
        }
        if let Some(digest) = bare.ownership.untold_ack.take() {
            return Some(News::Acked(digest));
        }
        if bare.ended().is_some() {
            return (!replace(&mut self.end, true)).then_some(News::Ended);
        }
        if replace(&mut self.writes_wait, writes_wait) != writes_wait {
            return Some(News::WritesWait(writes_wait));
        }
        let is_silent = bare.mesh_is_silent();
        (replace(&mut self.silence, is_silent) != is_silent)
            .then_some(News::MeshIsSilent(is_silent))
    }
}
