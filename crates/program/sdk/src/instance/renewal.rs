//! An owner claims its volume again in place, once a recovery has replaced its cell.
//!
//! It may do only what a boot on its own storage could do. Every claim raises the epoch, so a head with the
//! owner's own epoch shows that nobody has had the volume since, unless the recovery has lost that claim. The
//! storage is searched for proof of that, as in a boot. A head that is behind the owner's last ack is never raised.
//!
//! | Stage | It waits for | And then |
//! |---|---|---|
//! | `Asking` | The successor's record | `Heard`, if that is this owner's to claim. The owner goes on as it was if its volume had left that cell. |
//! | `Heard` | The search of the storage to begin | `Searching` |
//! | `Searching` | Its end | `Claiming`, or `GivingUp` |
//! | `Claiming` | The record | The owner goes on under its new epoch, if that is above every counter that it has taken. |
//! | `GivingUp` | The record, since what was found may be the work of a rightful successor | The owner ends. |

use super::Outputs;
use super::channel::{Heard, MeshChannel};
use super::ownership::Ownership;
use crate::{Error, Refusal};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record};

#[derive(Clone, Copy, PartialEq)]
enum RenewalStage {
    Asking,
    Heard(Record),
    Searching(Record),
    Claiming(Record),
    GivingUp,
}

pub(super) struct Renewal {
    stage: RenewalStage,
    /// Only an answer to this request, or a later one, belongs to the stage. None until it is asked.
    since: Option<u64>,
    /// The cell that was recovered.
    route: Route,
    /// Its storage may have dropped an append or sealed a proof out of turn, so only a new epoch can follow.
    has_upset_the_storage: bool,
}

impl Renewal {
    pub fn begin(route: Route, earlier: Option<&Self>) -> Self {
        let has_upset_the_storage = earlier.is_some_and(|it| it.has_upset_the_storage);
        Self { stage: RenewalStage::Asking, since: None, route, has_upset_the_storage }
    }

    fn enter(&mut self, stage: RenewalStage) {
        *self = Self { stage, since: None, has_upset_the_storage: true, ..*self };
    }

    pub fn note_storage(&mut self, is_idle: bool) {
        self.has_upset_the_storage |= !is_idle;
    }

    /// Whether the disk must be told of the recovery. An idle one is left alone until the record has been heard.
    pub fn has_upset_the_storage(&self) -> bool {
        self.has_upset_the_storage
    }

    /// Whether the volume had left before the recovery, and its new cell still names this launch. A record in the
    /// recovered cell will not do: a resend below level 8 puts back an owner that may have been fenced there.
    pub fn is_needless(&self, heard: &Heard, channel: &MeshChannel) -> bool {
        !self.has_upset_the_storage
            && channel.route() != self.route
            && heard.record.as_ref().is_ok_and(|record| channel.owns(record))
    }

    /// Whether anything rests on a word of the identity that it is talking to.
    pub fn has_heard(&self) -> bool {
        self.stage != RenewalStage::Asking
    }

    /// Gives the head once. Answer with [`Self::end_search`].
    pub fn begin_search(&mut self) -> Option<Record> {
        let RenewalStage::Heard(head) = self.stage else { return None };
        self.enter(RenewalStage::Searching(head));
        Some(head)
    }

    /// `accepts` says whether the storage has nothing against a head.
    pub fn end_search(&mut self, accepts: impl FnOnce(&Record) -> bool) {
        if let RenewalStage::Searching(head) = self.stage {
            self.enter(match accepts(&head) || Bug::RenewalIgnoresTheStorage.is_planted() {
                true => RenewalStage::Claiming(head),
                false => RenewalStage::GivingUp,
            });
        }
    }

    pub fn send(&mut self, channel: &mut MeshChannel, out: &mut Outputs) {
        let command = match self.stage {
            RenewalStage::Asking | RenewalStage::GivingUp => Command::Head,
            RenewalStage::Claiming(Record { epoch, digest, .. }) => {
                Command::Claim { epoch, digest }
            }
            RenewalStage::Heard(_) | RenewalStage::Searching(_) => return,
        };
        let is_news = *self.since.get_or_insert(channel.next_serial()) == channel.next_serial();
        channel.ask(command, is_news, out);
    }

    /// Returns the record once it shows that this launch has won its claim.
    pub fn hear(
        &mut self,
        heard: Heard,
        ownership: &Ownership,
        channel: &MeshChannel,
    ) -> Result<Option<Record>, Error> {
        if self.since.is_none_or(|since| heard.serial < since) {
            return Ok(None);
        }
        let record = match heard.record {
            // The operator has given the volume away, which ends a running owner as a fence does.
            Err(Error::Alarm { reason: Refusal::WrongProgram, .. }) => return Err(Error::Fenced),
            record => record?,
        };
        let is_superseded = record.epoch > ownership.epoch();
        match self.stage {
            RenewalStage::Claiming(head) if channel.owns(&record) && is_superseded => {
                let is_that_claim = (record.digest, record.counter) == (head.digest, record.epoch);
                match is_that_claim {
                    // A cell below level 8 forgets the generation that a volume has come from. The claim then
                    // jumps only one window, and the calls that wait may have counters past it.
                    true if record.epoch < ownership.least_free() => Err(Error::Recovered),
                    true => Ok(Some(record)),
                    false => Err(Error::launch_reused()),
                }
            }
            _ if is_superseded && !Bug::RenewalIgnoresTheEpoch.is_planted() => Err(Error::Fenced),
            RenewalStage::Asking if record.owner.is_none() && ownership.could_be_at(&record) => {
                self.enter(RenewalStage::Heard(record));
                Ok(None)
            }
            _ => Err(Error::Recovered),
        }
    }
}
