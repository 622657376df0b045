"""The rules, and the parts of a record."""

import collections
from typing import Any

SENT, ANSWERED, KIND, PAIRS, OUTCOME, COUNTER = range(6)
NEVER = 1e18
Record = Event = dict[str, Any]
Call = list[Any]

RULES = {
    "read": (
        "P2 P4-P6 P8 P44 P193 P194 P214 P223 P224: a read fits the acked writes, and one prefix "
        "of those in doubt"
    ),
    "counter": "P21 P22: counters rise",
    "deposed": "P16-P18 P223: a deposed launch answers nothing",
    "boot": "P3 P11 P13 P197: no boot on true files is refused",
    "error": "P196 P214: no call ends with an alarm, or with a damaged database",
    "takeover": "P20 P205: no standby replaces a well owner",
    "takeover-zones": "P195 P205: nor when two zones' stores come back",
    "takeover-recovery": (
        "P49 P205: nor after a recovery, if that owner was launched without --standby"
    ),
    "shut-out": "P15 P51 P58 P59 P127: nothing is served after a floor, revocation or retirement",
    "outdated": "P14 P203: no older version or group boots once a later one has",
    "order": "P55 P128: a floor or revocation reaches every cell",
    "move": "P62 P63: a move ends once its cause is fixed",
    "lost": "P9 P50 P200: a volume whose writes a recovery lost never serves again",
    "lost-last": "P9 P50: nor if only its last ack was lost",
    "lost-drain-inside": "P200: nor if a zone lagged, and the loss took in a drain",
    "lost-drain-after": "P200: nor if a zone lagged, and a drain followed the loss",
    "lost-moved": "P200: nor if the volume was then moved to another cell",
    "unlost": "P49: a volume that lost nothing in such a recovery serves again",
    "exit": "P49 P225: no launch ends without a cause",
    "unharmed": "P35 P196 P201: no call fails beside faults that should not stop it",
    "gap": "P204: beside one zone's faults, no volume goes unserved for 8 s",
    "gap-deaf": "P204: nor beside a host that gets TCP's acks and no data",
    "outage": "P23 P194 P195: nothing is served without a majority, or acked without two zones",
    "delete": "P202 P218: a full volume takes deletions",
    "serves": "P199 P204 P107: after the faults every volume writes again within 120 s",
    "copies": "P199 P201: and has three copies again",
    "homes": "P199 P207: after a drain, each home of a volume has a copy",
    "spare": "P206: a spare copies a silent home's volumes, and later deletes them",
    "space": "P202 P220: files stay within their room",
    "takeover-space": "P202: and so they do just after a takeover or a recovery",
    "memory": "P213: memory and descriptors stay bounded",
    "crash": "no store, node, relay or program crashes or panics",
    "orphan": "P229: no mounted program outlives its launch",
    "plain": "P75 P226: no disk or log has plain text",
}


class Verdicts:
    def __init__(self) -> None:
        self.checks, self.broken = collections.Counter(), collections.defaultdict(list)
        self.longest_gap = (0,)

    def check(self, rule: str, holds: object, why: str) -> None:
        self.checks[rule] += 1
        if not holds:
            self.broken[rule].append(why)


def owners_of(record: Record, volume: str) -> list[Event]:
    return sorted(
        (it for it in record["launches"] if it["volume"] == volume and it["epoch"] is not None),
        key=lambda it: it["epoch"],
    )
