//! Deliberate faults, so that tests can show that the checks notice them.
//!
//! They need both the `planted-bugs` feature and debug assertions. The feature alone is not
//! enough, because `cargo test --release` turns it on for the binaries in `target/release` too.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    AckBeforeMajoritySync,
    HeadWithoutRound,
    NoFence,
    VoteFromOwnDisk,
    AdvanceBeforeLocalSync,
    UnsyncedCheckpointTrusted,
    NoCounterJump,
    UnconfirmedRead,
    ReplayedReplyAccepted,
    ReportSettlesAnyFreeze,
    MoveWithoutFreeze,
    ClaimRefusedOutsideLog,
    HeadIgnoresRulesIndex,
    FloorNeverCloses,
    RefusalLeavesNumberFree,
    RecoveryIgnoresLaterBallot,
    RecoveryDropsGuards,
    ExportBeforeActivation,
    ImportBeforeActivation,
    ForgetBeforeActivation,
    PlanTrustsAnyMachine,
    PlanHidesSilentSeat,
    OnlyVotersLogsRanked,
    LongestLogWins,
    SparesCountAsVoters,
    OnlyNewestVotersCount,
}

#[cfg(feature = "planted-bugs")]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

#[cfg(feature = "planted-bugs")]
impl Bug {
    pub fn is_planted(self) -> bool {
        cfg!(debug_assertions) && PLANTED.get() == Some(self)
    }

    /// Runs `test` with this bug active on the current thread.
    pub fn plant<R>(self, test: impl FnOnce() -> R) -> R {
        if !cfg!(debug_assertions) {
            panic!("planted bugs need debug assertions");
        }
        let before = PLANTED.replace(Some(self));
        let result = test();
        PLANTED.set(before);
        result
    }
}

#[cfg(not(feature = "planted-bugs"))]
impl Bug {
    #[inline(always)]
    pub const fn is_planted(self) -> bool {
        false
    }
}
