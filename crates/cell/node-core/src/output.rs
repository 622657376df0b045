//! What a node asks of whatever runs it.

use crate::log::LogRecord;
use crate::message::{Message, PeerMessage};
use crate::patches::SnapshotTask;
use crate::stored_records::RecordUpdate;
use tallyguard_protocol::activation::SignedActivation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::event::DetailedEvent;
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::parking::{Parked, ToKeeper};

/// `T` is the caller's ticket for one request.
#[derive(Debug)]
pub enum Output<T> {
    /// The cell's identity is known. Peer links and the log are bound to it.
    Chartered(CellCertificate),
    /// The node holds the cell's state, and may check frames and answer hellos.
    Admitted(CellSecret),
    /// Show this to any program that asks.
    Activated(Box<SignedActivation>),
    /// The routing hint has changed.
    RoutingHint(RoutingHint),
    /// For the relays that have asked for it.
    Duty(Duty),
    /// Send this over the attested link to the launch `to`. It may be lost.
    Send {
        to: MemberId,
        message: PeerMessage,
    },
    /// Add this to the log, after all earlier writes, and report `sequence_number` once it is
    /// synced. A synced checkpoint replaces everything before it.
    Write {
        sequence_number: u64,
        record: LogRecord,
    },
    /// A checkpoint of all writes so far, which no sequence number waits for. It may be skipped.
    Compact(LogRecord),
    /// Each later [`Self::Compact`] rests on this, so it may be put off but not skipped.
    StoreRecords(RecordUpdate),
    /// Run this on another thread.
    Task(SnapshotTask),
    Answer {
        ticket: T,
        answer: Answer,
    },
    /// The request was shed.
    Busy(T),
    /// This node cannot serve it now. The request may still take effect.
    Redirect(T),
    Admin {
        ticket: u64,
        reply: AdminReply,
    },
    /// The cell has recorded these. Every member is told, and for one of them they were
    /// `reported_here`.
    Events {
        events: Vec<DetailedEvent>,
        reported_here: bool,
    },
    /// Offer this to another cell's nodes, and pass its receipt to [`crate::Node::delivered`].
    SendMigration {
        addresses: Vec<String>,
        request: AdminRequest,
        /// The key that ordered the move, and so chose the addresses.
        signer: PublicKey,
    },
    /// How many voters are heard, this node included. They share the boots.
    VotersUp(usize),
    /// No recovery of this cell can need the logs that earlier launches left here.
    ForgetPredecessors,
    /// No recovery can need the logs of this identity that earlier launches left here, but these.
    ForgetLaunches {
        except: Vec<MemberId>,
    },
    /// Send this over the link to the keeper. It may be lost.
    ToKeeper(ToKeeper),
    /// Replay this log on another thread, for [`crate::Node::take_log`].
    ReadLog(Parked),
    /// This launch now speaks for that member. Its first write is a checkpoint of that log.
    Resumed(Parked),
    /// Start a [`crate::Start::Second`] beside this launch, unless one runs. Stop it when this one ends.
    LaunchSecond,
    Exit(ExitReason),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExitReason {
    /// A member says that this one's seat has passed on. A new launch can join afresh.
    Replaced,
    /// An order halted the cell, and this node's memory is on its disk.
    Halted,
    /// The majority that it was joining has gone. A new launch can resume the seat's parked voter.
    MakesWay,
    /// It is a second launch, and found no member that it need resume.
    NotNeeded,
    /// It was started for a recovery, and its disk is no longer the one that it read. A new launch
    /// can offer what is there now.
    MustReadAgain,
}

impl Message {
    pub fn to<T>(self, to: MemberId) -> Output<T> {
        Output::Send { to, message: PeerMessage(self) }
    }
}
