//! A program that is only a session: what it asks, and what each answer must say.

use crate::fleet::{Home, Intent};
use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Duration;
use tallyguard_protocol::frame::{Answer, Session};
use tallyguard_protocol::ids::{Digest, Mac};
use tallyguard_protocol::record::{Command, Record, VolumeState, WINDOW, generation_of};

pub struct Program {
    /// In the whole fleet.
    pub number: usize,
    /// Among the thread's hosts.
    pub home: Home,
    pub session: Option<Session>,
    serial: u64,
    /// Since when it has been down, because its cell was recovered.
    pub stopped_at: Option<Duration>,
    /// Its last write has yet to be sent.
    pub holds_write: bool,
    /// Where its last claim put the counter, and at which digest.
    epoch: u64,
    claimed: Digest,
    /// The digest of a claim that has had no answer. A recovery can keep such a claim, or drop it.
    claim_in_doubt: Option<Digest>,
    /// The highest counters that it has taken, that it has sent, and that have been acked.
    taken: u64,
    sent: u64,
    acked: u64,
    /// The writes that have not been scored. The last has the counter `taken`.
    unscored: VecDeque<Intent>,
}

/// What a reply must match.
#[derive(Debug, Clone, Copy)]
pub struct Sealed {
    pub serial: u64,
    pub mac: Mac,
    pub command: Command,
}

impl Program {
    pub fn new(number: usize, home: Home) -> Self {
        Self {
            number,
            home,
            session: None,
            unscored: VecDeque::new(),
            serial: 0,
            stopped_at: None,
            holds_write: false,
            epoch: 0,
            claimed: Digest::EMPTY,
            claim_in_doubt: None,
            taken: 0,
            sent: 0,
            acked: 0,
        }
    }

    /// Reads each of its lines of memory.
    pub fn touch(&self) {
        let caller = self.session.as_ref().map(|session| *session.caller());
        black_box((caller, self.stopped_at, self.number, self.acked, self.unscored.len()));
    }

    pub fn take_write(&mut self, intent: Intent) {
        self.taken += 1;
        self.unscored.push_back(intent);
    }

    /// The advance to its last write. As in the SDK, writes past the window wait for an ack.
    pub fn advance(&mut self) -> Command {
        self.sent = self.taken.min(self.acked + WINDOW);
        Command::Advance { counter: self.sent, digest: self.digest_at(self.sent) }
    }

    pub fn can_advance(&self) -> bool {
        self.sent < self.taken.min(self.acked + WINDOW)
    }

    /// When it made its oldest unacked write.
    pub fn waits_since(&self) -> Option<Duration> {
        self.unscored.front().map(|intent| intent.at + intent.late)
    }

    pub fn take_held_write(&mut self) -> Option<Command> {
        let is_due = std::mem::take(&mut self.holds_write) || self.can_advance();
        (is_due && !self.unscored.is_empty()).then(|| self.advance())
    }

    pub fn has_written_since(&self, write: &Sealed) -> bool {
        matches!(write.command, Command::Advance { counter, .. } if counter < self.sent)
    }

    pub fn take_acked_write(&mut self) -> Option<Intent> {
        let is_acked = self.unscored.len() as u64 > self.taken - self.acked;
        self.unscored.pop_front_if(|_| is_acked)
    }

    pub fn take_unacked_writes(&mut self) -> impl Iterator<Item = Intent> {
        self.unscored.drain(..)
    }

    pub fn seal_next(&mut self, command: Command, out: &mut Vec<u8>) -> Sealed {
        if let Command::Claim { digest, .. } = command {
            self.claim_in_doubt = Some(digest);
        }
        self.serial += 1;
        let serial = self.serial;
        Sealed { serial, command, mac: self.session().seal_request(serial, command, out) }
    }

    /// The record in the reply to `request`, if that is one which a sound cell could give.
    fn record_in(&self, request: Sealed, frame: &[u8]) -> Result<Record, String> {
        let reply = self.session().open_reply(frame).map_err(|why| why.to_string())?;
        if (reply.serial, reply.request) != (request.serial, request.mac) {
            return Err("a reply was for another request".into());
        }
        match reply.answer {
            Answer::VolumeState(VolumeState::Live(record)) => Ok(record),
            Answer::VolumeState(VolumeState::Unknown) if self.epoch == 0 => Ok(Record::UNBORN),
            other => Err(format!("{:?} was answered with {other:?}", request.command)),
        }
    }

    /// Checks the reply to a claim, from which its writes then count on. The cell is known to have
    /// reached `generation`.
    pub fn hear_claim(
        &mut self,
        request: Sealed,
        frame: &[u8],
        generation: u16,
    ) -> Result<(), String> {
        let Command::Claim { digest, .. } = request.command else { unreachable!("it is a claim") };
        let Record { epoch, .. } = self.record_in(request, frame)?;
        if epoch <= self.sent || generation_of(epoch) < generation {
            return Err(format!("a claim got counter {epoch}, although it had used {}", self.sent));
        }
        self.count_from(epoch, digest);
        self.hear(request, frame)
    }

    fn count_from(&mut self, epoch: u64, digest: Digest) {
        [self.epoch, self.taken, self.sent, self.acked] = [epoch; 4];
        (self.claimed, self.claim_in_doubt) = (digest, None);
    }

    /// Checks the reply to a write or a read of the volume's owner.
    pub fn hear(&mut self, request: Sealed, frame: &[u8]) -> Result<(), String> {
        let record = self.record_in(request, frame)?;
        let least = match request.command {
            Command::Advance { counter, .. } => counter,
            _ => record.epoch,
        };
        if record.owner != Some(self.session().caller().sender.owner) {
            return Err(format!("its volume has another owner: {record:?}"));
        }
        self.check(&record, least)?;
        self.acked = self.acked.max(record.counter);
        Ok(())
    }

    /// Checks the head that a later launch is given, which must show every acked write.
    pub fn hear_later_head(&mut self, request: Sealed, frame: &[u8]) -> Result<Record, String> {
        let record = self.record_in(request, frame)?;
        let is_new_generation = generation_of(record.epoch) > generation_of(self.epoch);
        if let Some(digest) = self.claim_in_doubt.filter(|_| is_new_generation || self.epoch == 0) {
            self.count_from(record.epoch, digest);
        }
        self.check(&record, self.acked).map(|()| record)
    }

    fn check(&self, record: &Record, least: u64) -> Result<(), String> {
        let is_ours = record.epoch == self.epoch
            && (least..=self.sent).contains(&record.counter)
            && record.digest == self.digest_at(record.counter);
        is_ours.then_some(()).ok_or_else(|| {
            format!("it has written up to {}, needed {least}, and was given {record:?}", self.sent)
        })
    }

    /// No two writes of the fleet have the same digest, and none need be remembered.
    fn digest_at(&self, counter: u64) -> Digest {
        if counter == self.epoch {
            return self.claimed;
        }
        let mut digest = Digest([0xa5; 32]);
        digest.0[..8].copy_from_slice(&counter.to_le_bytes());
        digest.0[8..16].copy_from_slice(&(self.number as u64).to_le_bytes());
        digest
    }

    fn session(&self) -> &Session {
        self.session.as_ref().expect("requests follow the handshake")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::frame::{Caller, SessionRoot};
    use tallyguard_protocol::ids::{MachineTag, OwnerId, ProgramId, VolumeId};
    use tallyguard_protocol::keys::{CellSecret, Secret};
    use tallyguard_protocol::record::{GENERATION_SHIFT, Sender};

    const OWNER: OwnerId = OwnerId([1; 16]);
    const CLAIMED: Record =
        Record { counter: 100, epoch: 100, owner: Some(OWNER), ..Record::UNBORN };

    fn reply(
        cell: &SessionRoot,
        to: &mut Program,
        command: Command,
        with: Record,
    ) -> (Sealed, Vec<u8>) {
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        let sealed = to.seal_next(command, &mut request);
        let (_, reply_to) = cell.open_request(&request).unwrap();
        reply_to.seal(Answer::VolumeState(VolumeState::Live(with)), &mut reply);
        (sealed, reply)
    }

    fn owner(cell: &SessionRoot) -> Program {
        let mut program = Program::new(3, Home { host: 0, cell: 0 });
        program.session = Some(cell.session(Caller {
            volume: VolumeId([2; 16]),
            sender: Sender { owner: OWNER, security_version: 1, native: true },
            machine: MachineTag([3; 8]),
            program: ProgramId::new("test"),
            signer_serial: 1,
        }));
        let claim = Command::Claim { epoch: 0, digest: Digest::EMPTY };
        let (request, frame) = reply(cell, &mut program, claim, CLAIMED);
        program.hear_claim(request, &frame, 0).unwrap();
        program
    }

    #[test]
    fn writes_past_the_window_wait_for_an_ack() {
        let mut program = Program::new(3, Home { host: 0, cell: 0 });
        let intent = Intent { at: Duration::ZERO, late: Duration::ZERO, is_write: true };
        (0..WINDOW + 5).for_each(|_| program.take_write(intent));
        assert!(matches!(program.advance(), Command::Advance { counter: WINDOW, .. }));
        assert_eq!(program.take_held_write(), None);
        program.acked = 9;
        assert!(program.take_held_write().is_some() && program.sent == WINDOW + 5);
        assert_eq!(std::iter::from_fn(|| program.take_acked_write()).count(), 9);
    }

    #[test]
    fn a_later_head_may_show_a_claim_whose_answer_a_recovery_cut_off() {
        const EPOCH: u64 = 1 << GENERATION_SHIFT;
        let cell = SessionRoot::new(&CellSecret::new(Secret::random()));
        let dropped = Record { owner: None, ..CLAIMED };
        let kept = Record { counter: EPOCH, epoch: EPOCH, ..dropped };
        for (has_claimed, head, is_right) in [
            (true, kept, true),
            (true, dropped, true),
            (false, kept, false),
            (true, Record { digest: Digest([7; 32]), ..kept }, false),
            (true, Record { counter: EPOCH + 1, ..kept }, false),
            (true, Record { counter: 200, epoch: 200, ..kept }, false),
        ] {
            let mut program = owner(&cell);
            if has_claimed {
                let claim = Command::Claim { epoch: CLAIMED.epoch, digest: CLAIMED.digest };
                program.seal_next(claim, &mut Vec::new());
            }
            let (request, frame) = reply(&cell, &mut program, Command::Head, head);
            assert_eq!(program.hear_later_head(request, &frame).is_ok(), is_right, "{head:?}");
        }
    }

    #[test]
    fn so_may_the_head_of_a_volume_whose_first_claim_it_cut_off() {
        let cell = SessionRoot::new(&CellSecret::new(Secret::random()));
        for has_claimed in [true, false] {
            let Program { session, home, .. } = owner(&cell);
            let mut program = Program { session, ..Program::new(3, home) };
            if has_claimed {
                let claim = Command::Claim { epoch: 0, digest: Digest::EMPTY };
                program.seal_next(claim, &mut Vec::new());
            }
            let kept = Record { owner: None, ..CLAIMED };
            let (request, frame) = reply(&cell, &mut program, Command::Head, kept);
            assert_eq!(program.hear_later_head(request, &frame).is_ok(), has_claimed);
        }
    }

    #[test]
    fn only_the_right_record_under_the_right_mac_is_an_ack() {
        let cell = SessionRoot::new(&CellSecret::new(Secret::random()));
        let mut program = owner(&cell);

        let intent = Intent { at: Default::default(), late: Default::default(), is_write: true };
        program.take_write(intent);
        let write = program.advance();
        let written = Record { counter: 101, digest: program.digest_at(101), ..CLAIMED };
        for wrong in [
            CLAIMED,
            Record { digest: Digest::EMPTY, ..written },
            Record { counter: 102, digest: program.digest_at(102), ..written },
            Record { owner: Some(OwnerId([9; 16])), ..written },
            Record { epoch: 99, ..written },
        ] {
            let (request, frame) = reply(&cell, &mut program, write, wrong);
            assert!(program.hear(request, &frame).is_err(), "{wrong:?}");
        }
        let (request, mut frame) = reply(&cell, &mut program, write, written);
        assert!(program.hear(Sealed { serial: 0, ..request }, &frame).is_err());
        assert!(program.take_acked_write().is_none());
        program.hear(request, &frame).unwrap();
        assert!(program.take_acked_write().is_some() && program.take_acked_write().is_none());
        *frame.last_mut().unwrap() ^= 1;
        assert!(program.hear(request, &frame).is_err());

        for (head, is_right) in [(CLAIMED, false), (written, true)] {
            let (request, frame) = reply(&cell, &mut program, Command::Head, head);
            assert_eq!(program.hear_later_head(request, &frame).is_ok(), is_right);
        }
        let claim = Command::Claim { epoch: written.epoch, digest: written.digest };
        // It claims twice from one successor if its agent is late with the news of that.
        let epochs = [101, 1 << 20, 1 << 60, (1 << 60) + (1 << 20)];
        for (epoch, is_right) in epochs.into_iter().zip([false, false, true, true]) {
            let claimed = Record { epoch, counter: epoch, ..written };
            let (request, frame) = reply(&cell, &mut program, claim, claimed);
            assert_eq!(program.hear_claim(request, &frame, 1).is_ok(), is_right, "{epoch}");
        }
    }
}
