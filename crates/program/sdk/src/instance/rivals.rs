//! A [renewal](super::renewal)'s search for other instances' files that prove a later ack than the head's.
//! Stores make that search themselves, and then refuse the listing or dispute it.

use super::survey::{FileSurvey, hear_disputes};
use crate::disk::{DiskOp, DiskReply, FileName};
use crate::format::Keys;
use tallyguard_layout::Witness;

#[derive(Default)]
pub(super) struct RivalSearch {
    /// None until the directory has been listed.
    survey: Option<Box<FileSurvey>>,
}

pub(super) enum SearchStep {
    Ask(DiskOp),
    /// None if the disk has failed, or lacks the head.
    Done(Option<Witness>),
}

impl RivalSearch {
    /// The first reply is to a listing.
    pub fn take(&mut self, reply: Option<DiskReply>, keys: &Keys, own: &[FileName]) -> SearchStep {
        let mut witness = Witness::default();
        let reply = reply.map(|reply| match reply {
            DiskReply::DisputedFiles(files, logs) => {
                hear_disputes(keys, logs, &mut witness);
                DiskReply::Files(files)
            }
            reply => reply,
        });
        let survey = match (&mut self.survey, reply) {
            (None, Some(DiskReply::Files(mut files) | DiskReply::WritersFiles(mut files))) => {
                files.retain(|file| !own.contains(file) && !file.is_segment());
                self.survey.insert(FileSurvey::new(files, 0, witness))
            }
            (Some(survey), Some(DiskReply::Bytes(bytes))) => {
                survey.take(keys, bytes);
                survey
            }
            _ => return SearchStep::Done(None),
        };
        survey.next_read().map_or(SearchStep::Done(Some(survey.findings.witness)), SearchStep::Ask)
    }
}
