//! States that are hard to reach. A sweep counts them, since one that never got there shows little.

macro_rules! hard_states {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Hard { $(#[doc = $text] $name,)* }

        impl Hard {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            pub fn describe(self) -> &'static str {
                match self { $(Self::$name => $text,)* }
            }
        }
    };
}

hard_states! {
    NewLeader: "A new leader took over",
    DeposedLeaderAsked: "A request reached a deposed leader that still thought it led",
    OldVotersAsked: "A request reached a voter that served, and had missed a change of voters",
    SnapshotToMember: "A member fell so far behind that it was sent a snapshot",
    LogRewritten: "A node whose disk had been full wrote its log anew",
    TornNodeLog: "A node died with unsynced records",
    LeaderKilledInSwap: "The leader died in a change of voters",
    FollowerKilledInSwap: "Another member died in a change of voters",
    Dismissed: "A replaced member woke and was dismissed",
    CloneAdmitted: "A node's clone was admitted",
    SpareVoted: "A spare seat took a vote",
    LevelStayedLow: "A cell went through the chaos below the newest level",
    LevelRose: "A cell was upgraded one node at a time, and raised its level",
    PermittedStop: "A voter stopped under a permit",
    SeatsChanged: "An order changed the seats or the number of voters",
    FloorRaised: "An order raised a floor",
    RetiredProgramAsked: "A program sent a request after the receipt for the order that shut it out",
    ProgramRevoked: "A program ended because its machine was revoked",
    RevokedNodeAsked: "A request reached a node after the receipt for revoking its machine",
    RevokedOfferRefused: "A recovery refused an offer from a revoked machine",
    Crippled: "A cell had to serve with a minority of its voters out for good",
    MajorityLost: "A cell lost its majority for good",
    ClosedCellAsked: "A request reached such a cell",
    Halted: "A survivor halted on the operator's order",
    ThiefFoundNoLeader: "A stolen signing key tried to halt a node that had its links and no leader",
    HaltReplayed: "A host delivered a halt order that the roots had withdrawn or forgotten",
    OtherMeshsKeyRefused: "A cell refused a signing key of another mesh with the same roots",
    Recovered: "A cell was recovered",
    FollowedActivation: "A program was served by a successor of the identity that it pinned",
    ToldOfRecovery: "A running program learned that its cell had been recovered",
    RecoveredAgain: "A recovered cell was recovered again",
    RecoveredInSwap: "A recovery started from a change of voters",
    RecoveredWithoutAll: "A recovery did without some voter's log",
    RecoveredDespiteLie: "A recovery was shown cut or missing logs",
    NeverOpened: "A recovery died before it opened, and had to be made again",
    BeyondRecovery: "A lying disk left too few logs to vouch for, so a cell stayed closed",
    FoundingAbandoned: "The operator gave up a founding that the roots had signed",
    RecoveryAbandoned: "The operator gave up a recovery that the roots had signed",
    AbandonedAfterOpening: "An identity was given up after it had elected a leader",
    AbandonedLeftRunning: "The nodes of such an identity were left running",
    DiedAtActivation: "A cell lost power between becoming current and its activation's receipt",
    OtherCharterRefused: "The operator was kept from going back to another charter",
    RecoveredFromOtherCharter: "A recovery started from another charter than the current one",
    InstallCutOff: "An install was cut off between two of its steps",
    DirectoryWentBack: "The operator went on in a directory from before the last recovery",
    RivalRefused: "A holder's record refused a plan that went back on a confirmed identity",
    ConfirmedByTooFew: "A successor was given up after one holder had confirmed it",
    ActivationUnconfirmed: "The signing key tried to activate a successor without the holders",
    HolderStartedRecord: "A holder started its record from a serving cell",
    RecoveredWithWaiver: "Too few records were left, and a plan was signed with a waiver",
    ShutOutNodeAsked: "A node that a new charter shuts out asked to join before the activation",
    LongerLogPassedOver: "A plan chose a log of a later term over a longer one",
    SpareFounded: "A plan gave a vote to a seat that had none",
    NewMachineFounded: "A plan gave a vote to a machine that no log knew",
    MachinesReplaced: "Every machine of a cell was replaced",
    RetiredMachineOffered: "A retired machine answered a recovery at a new seat's address",
    OldLogsRefused: "Logs were refused for lacking something that the operator had a receipt for",
    OldLogExposed: "A plan was refused because a log ended before its mark in another",
    RecoveredWithoutSeat: "A recovery was signed without some seat's machine",
    RecoveredFromBackups: "A recovery node read a log that had been deleted and restored",
    SignersRefused: "The signers refused a plan whose stated assumption was false",
    PowerCutAfterOrder: "A cell lost power as its leader took an order",
    Moved: "A volume was served by a cell that it had moved to",
    MovedBack: "A volume moved more than once",
    KilledInMove: "A node died while a move was under way",
    OwnerFollowedMove: "A running owner was acked in two cells",
    Destroyed: "A volume was destroyed",
    Hedged: "A relay sent a late request to a second node or gateway",
    Ejected: "A relay stopped using a link that answered later than the others",
    Shed: "A node's quotas shed a request",
    Fenced: "An instance was fenced",
    FencingRecorded: "A cell recorded a fencing",
    RefusalRecorded: "A cell recorded a refusal",
    ClaimLost: "A claim lost a race",
    SharedDirectory: "Two instances ran in one directory",
    BootRefused: "A boot refused an old or damaged disk",
    BootAfterFailedSync: "A program booted beside bytes that a failed sync had left only in the cache",
    TornVolume: "A program's host lost power during a write",
    VolumeCheckpoint: "A volume made a checkpoint",
    InDoubt: "A write was reported as in doubt",
    ReplyReplayed: "A host answered a request with an old reply",
}
