//! What an instance has told its disk so far.

use super::bare::BareInstance;
use super::claimant::Claimant;
use crate::disk::News;
use std::mem::replace;

#[derive(Default)]
pub(super) struct ToldNews {
    epoch: u64,
    renewal: bool,
    writes_wait: bool,
    silence: Option<u64>,
    end: bool,
}

impl ToldNews {
    pub fn next(&mut self, bare: &mut BareInstance, writes_wait: bool) -> Option<News> {
        if let Some(news) = bare.claimant().and_then(Claimant::next_news) {
            return Some(news);
        }
        let epoch = bare.ownership.epoch();
        if replace(&mut self.epoch, epoch) != epoch {
            return Some(News::Claimed { epoch });
        }
        if let Some(digest) = bare.ownership.untold_ack.take() {
            return Some(News::Acked(digest));
        }
        if bare.ended().is_some() {
            return (!replace(&mut self.end, true)).then_some(News::Ended);
        }
        let is_renewing = bare.renewal.as_ref().is_some_and(|it| it.has_upset_the_storage());
        if !replace(&mut self.renewal, is_renewing) && is_renewing {
            return Some(News::Recovered);
        }
        if replace(&mut self.writes_wait, writes_wait) != writes_wait {
            return Some(News::WritesWait(writes_wait));
        }
        let silence = bare.silence();
        (replace(&mut self.silence, silence) != silence)
            .then_some(News::MeshIsSilent(silence.is_some()))
    }
}
