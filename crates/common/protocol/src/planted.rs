//! Deliberate faults, so that tests can show that the checks notice them, and shrunk size limits, so
//! that a few volumes reach the code that otherwise needs thousands.
//!
//! The faults need both the `planted-bugs` feature and debug assertions. The feature alone is not
//! enough, because `cargo test --release` turns it on for the binaries in `target/release` too. The
//! simulator of any build can shrink the limits, and a node never does.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    AckBeforeMajoritySync,
    AckByAnOldState,
    HeadWithoutRound,
    NoFence,
    VoteFromOwnDisk,
    AdvanceBeforeLocalSync,
    UnsyncedCheckpointTrusted,
    HealsUnconfirmed,
    HealingRemovesFirst,
    HealingAcksEarly,
    CloseRereadsNothing,
    RenewalIgnoresTheStorage,
    RenewalIgnoresTheEpoch,
    RenewalRaisesTheHead,
    RenewalAcksTheBacklog,
    RenewalKeepsUnlistedSegments,
    InventoryForgetsALog,
    MarkIsTheRecordsCounter,
    UnlistedCheckpointIsDead,
    RemovesSegmentsBeforeTheAck,
    NewSegmentsNeedNoProof,
    UnlistsUnderAReader,
    MarkIgnoresSegments,
    ReportsDamageUnconfirmed,
    BootSkipsSegments,
    VanishedSegmentEarnsAFence,
    ReplayDropsDeletions,
    AnswerOutlivesASpill,
    OfferOutlivesAWrite,
    JoinedReadSharesARequest,
    StandbyTrustsItsDisk,
    StandbyAppliesUnackedRecords,
    PromotionHasNoEpoch,
    OneReceiptIsEnough,
    AnyTwoStoresWillDo,
    AnyReceiptCounts,
    TakenCountsAsAReceipt,
    ReceiptOutlivesItsLink,
    FiledFileIsLetGo,
    BootNeedsOneReceipt,
    BootTakesAnyBytes,
    SilentStoreLacksTheHead,
    BlockIsNotHashed,
    BeatsWithoutTheMesh,
    BeatsWithoutTwoZones,
    OneStoreCallsItVacant,
    SilenceIsProof,
    StandbyForgetsItsLapse,
    NoStandbysRollCall,
    OwnersOwnStoreIsIgnored,
    StandbyFences,
    RenewalGetsNoTime,
    OwnerNeverDefends,
    StandbyIgnoresPulses,
    WriteTakesAPulsesCounter,
    LogProvesAPulse,
    PulseHidesAStuckWrite,
    PulsesBesideDeafStores,
    SpareStaysEmptyForEver,
    OwnerNeverPings,
    WatchedSpareGetsNoBeats,
    StoreBlamesTheOwnerForItsOwnFault,
    LinkTakesAnyStore,
    OneStoreSizesTheLog,
    NoCounterJump,
    UnconfirmedRead,
    ReplayedReplyAccepted,
    EarlierCheckCounts,
    CheckConfirmsALaterRead,
    CheckTakesAnyOwner,
    SyncSkipsChanges,
    ReplySkipsChanges,
    HeldWriteSkipsItself,
    ReplyJoinsAnEarlierCheck,
    ReportSettlesAnyFreeze,
    MoveWithoutFreeze,
    MoveToALeavingCell,
    ClaimRefusedOutsideLog,
    HeadIgnoresRulesIndex,
    FloorNeverCloses,
    RefusalLeavesNumberFree,
    EntryIgnoresTheTag,
    CreationIgnoresTheTicket,
    CreationTakesAnUntakenName,
    AnyCellCreatesPlainNames,
    RestrictedCellTakesOldEntries,
    RecoveryIgnoresLaterBallot,
    RecoveryDropsGuards,
    CacheIsTrusted,
    ChangedRecordsForgotten,
    DrainSkipsAPart,
    DrainOutlivesItsRules,
    ReportEndsWithinAnEntry,
    ExportBeforeActivation,
    ImportBeforeActivation,
    ForgetBeforeActivation,
    UnreadLogIsIgnored,
    PlanTrustsAnyMachine,
    PlanHidesSilentSeat,
    OnlyVotersLogsRanked,
    LongestLogWins,
    SparesCountAsVoters,
    OnlyNewestVotersCount,
    IncomingVotersLogsAreNeeded,
    EndedChangeNeedsOnlyOldVoters,
    VacantSeatLacksItsLog,
    LeftOutLogsAreDropped,
    MarksAreIgnored,
    BatonHasNoHash,
    FallsBackOnItsEnd,
    EmptyKeeperIsProof,
    BatonHasNoTerm,
    BatonHasNoVote,
    KeeperTakesReplays,
    KeeperReleasesTwice,
    KeeperKeepsTheBaton,
    KeeperKeepsTheEnd,
    KeeperForgetsTheHop,
    ForgetErasesLaterBatons,
    ForgetSparesNobody,
    AsksASilentKeeperAgain,
    RollCallSkipsSecondLaunches,
    UnusedBatonIsDropped,
    UsedBatonIsGivenBack,
    NoRollCall,
    RollCallHasNoNonce,
    RollCallCountsOldVoters,
    AnswersFromItsReplayedLog,
    AnyAttestedKeeperWillDo,
    LaunchMayGoDown,
    NodeFloorStartsNoDrain,
    ResumeAppliesItsTail,
    VotesBeforeCatchingUp,
    CatchesUpBeforeRaft,
    ReusesRoundNumbers,
    UnwrittenFounderKeepsItsVote,
    UnwrittenFounderIsVouchedFor,
    NoBallotIsPassedOn,
    PlansShareAKey,
    OnlyTheLeaderHelps,
    LeaderJudgedBySilence,
    EveryCandidateIsHeard,
    LeaderAloneJudgesVoters,
    LeaderIsTakenAtItsWord,
    VotersChangeUnprobed,
    NewVotersAreUnprobed,
    ReadinessLapsesAtOnce,
    SlowVotersGoTogether,
    BallotsWaitForTheDisk,
    /// Voters that are far apart give each other no more time than near ones.
    TimeoutsIgnoreTheRoundTrip,
    SparesGoBySeat,
    HandoverIgnoresDisks,
    HandoverIgnoresSlowSyncs,
    OnlyStallsAreSlow,
    DisksAreNotRetimed,
    OnlyWorkstationsKeepRecords,
    FloorsFollowOpening,
    LocalFileCountsAsRecorded,
    NoLeaderCountsAsLostMajority,
    RootHaltNeverExpires,
    DelegationHoldsInAnyMesh,
    LimitedKeyNamesACell,
    ReceiptBeforeTheSync,
    ReceiptIgnoresTheInventory,
    StoreTakesAnyLaunchsAppends,
    StoreMendsUnchecked,
    StoreDeletesUnderItsOwnTip,
    StoreNeverFreezes,
    RecoveredHeadNeedsOnlyReceipts,
    OneZonesProofIsOnlyAVote,
    UnreadLogProvesNothing,
    UnaskedStoreHasTheExport,
    DrainedZoneCountsAsWhole,
    EmptyVolumeNamesNoGroup,
    OlderGroupMayClaim,
    NewerKeyOutranksTheGroup,
    OlderKeyLowersTheGroup,
    StoreBelievesNames,
    StoreBelievesATouchedLog,
    StoreLearnsOnlyFourGroups,
    RevokedStoreCounts,
    BeatsOutrankALaterGroup,
    StoreLeavesWithoutTheHomes,
    StoreLeavesPastTheHead,
    StoreWritesWhatItIsRemoving,
    VacantWithoutTheMesh,
}

#[cfg(feature = "planted-bugs")]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

#[cfg(feature = "planted-bugs")]
static PLANTED_FOR_GOOD: std::sync::OnceLock<Bug> = std::sync::OnceLock::new();

#[cfg(feature = "planted-bugs")]
impl Bug {
    pub fn is_planted(self) -> bool {
        cfg!(debug_assertions)
            && (PLANTED.get() == Some(self) || PLANTED_FOR_GOOD.get() == Some(&self))
    }

    /// Makes this bug active on every thread, until the process ends. False if this build cannot.
    pub fn plant_for_good(self) -> bool {
        cfg!(debug_assertions) && PLANTED_FOR_GOOD.set(self).is_ok()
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

    pub const fn plant_for_good(self) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
enum Shrunk {
    None,
    Only(Size),
    All,
}

thread_local!(static SHRUNK: std::cell::Cell<Shrunk> = const { std::cell::Cell::new(Shrunk::None) });

/// A limit on how much is done in one step. No promise may depend on its value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Size {
    pub usual: usize,
    pub shrunk: usize,
}

impl Size {
    #[inline(always)]
    pub fn get(self) -> usize {
        match SHRUNK.get() {
            Shrunk::All => self.shrunk,
            Shrunk::Only(size) if size == self => self.shrunk,
            Shrunk::Only(_) | Shrunk::None => self.usual,
        }
    }

    /// Runs `test` with every size shrunk on the current thread.
    pub fn shrink_all<R>(test: impl FnOnce() -> R) -> R {
        Self::shrink(Shrunk::All, test)
    }

    /// Runs `test` with only the sizes that equal this one shrunk.
    pub fn shrink_alone<R>(self, test: impl FnOnce() -> R) -> R {
        Self::shrink(Shrunk::Only(self), test)
    }

    fn shrink<R>(which: Shrunk, test: impl FnOnce() -> R) -> R {
        let before = SHRUNK.replace(which);
        let result = test();
        SHRUNK.set(before);
        result
    }
}
