#!/usr/bin/env python3
"""Usage: judge.py record.json   judges a record of record.py again, and doctors it
       judge.py totals.jsonl  adds up runs, and gives a verdict for each promise

It sees only what clients sent and got back, and when each fault began and ended. It shares no code
with chaos.py's checker. A call is [request, sent, answered, reply]. Each rule names its promises,
and counts how often it could have failed.
"""

import bisect
import collections
import copy
import itertools
import json
import math
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

RULES = {
    # A kv read is what one history of the acked writes gives.
    "state": "P2 P4 P5 P6 P8 P9 P12 P19 P44 P100",
    "counter": "P21 P22",
    "fence": "P16 P17 P18",
    "needless fence": "P11 P20",
    "bad disk": "P9 P10 P15",
    "true disk": "P3 P11 P13 P19",
    "no majority": "P23 P25 P27 P46",
    "no disks": "P1 P24",
    "old instance": "P49",
    "available": "P33 P35 P36 P38 P40 P43 P81",
    "healed": "P24 P25 P26 P27 P28 P31",
    "limiter": "P72",
    "vault": "P73",
    "exit code": "P79",
    "status": "P80",
    "inspect": "P83",
    "list": "P84",
    "bench": "P88 P100",
}
GENERATION_SHIFT = 48
Fields = dict[str, Any]
Call = list[Any]
Edit = Callable[[Fields, list[Fields]], str | None]
BAD = ("missing", "stale", "forked", "corrupt")


def find(tree: Any, key: str) -> Any:
    if isinstance(tree, dict):
        return (
            tree[key]
            if key in tree
            else next((it for it in (find(v, key) for v in tree.values()) if it is not None), None)
        )


def up(launch: Fields) -> bool:
    return bool(launch["boot"] and launch["boot"]["ok"])


def served(call: Call) -> bool:
    return bool(call[3] and (call[3]["ok"] or call[3]["error"] == "bad_request"))


class Judge:
    def __init__(self, record: Fields) -> None:
        self.record, self.checked, self.broken = record, collections.Counter(), []
        self.events = collections.defaultdict(list)
        for event in record["events"]:
            self.events[event["what"]].append(event)
        self.volumes = collections.defaultdict(list)
        for launch in record["launches"]:
            self.volumes[launch["volume"]].append(launch)
        for volume, launches in self.volumes.items():
            self.volume = volume
            chain = sorted(filter(up, launches), key=lambda it: it["boot"]["counter"])
            self.owners(chain, launches)
            self.counters(chain)
            getattr(self, launches[0]["kind"])(chain)
            for launch in chain:
                self.generations(launch)
            for launch in launches:
                self.outcomes(launch)
        self.volume = "cell"
        self.cell()

    def rule(self, name: str, holds: object, *detail: object) -> object:
        self.checked[name] += 1
        if not holds:
            self.broken.append((name, self.volume, *detail))
        return holds

    def during(self, start: float, stop: float, *kinds: str) -> bool:
        return any(
            it["start"] < stop
            and start < it["end"]
            and self.volume in it.get("volumes", [self.volume])
            for kind in kinds
            for it in self.events[kind]
        )

    def within(self, start: float, stop: float, *kinds: str) -> bool:
        return any(
            it["start"] < start and stop < it["end"] for kind in kinds for it in self.events[kind]
        )

    def kv(self, chain: list[Fields]) -> None:
        """A world is a whole state. A write with no clear answer splits each world, and each read
        strikes some out."""

        def written(worlds: set[frozenset[Any]], request: Fields) -> set[frozenset[Any]]:
            return {
                frozenset(({**dict(it), request["key"]: request.get("value")}).items())
                for it in worlds
            }

        worlds = {frozenset()}
        for launch, successor in zip(chain, [*chain[1:], None], strict=False):
            left = set(worlds)  # What a successor may find.
            for call in launch["calls"]:
                request, sent, _, reply = call
                if request["op"] == "get":
                    if served(call):
                        worlds = {
                            it for it in worlds if dict(it).get(request["key"]) == reply["value"]
                        }
                        if not self.rule("state", worlds, launch["boot"], call):
                            return
                elif not reply or reply["ok"] or reply["in_doubt"]:
                    worlds = written(worlds, request)
                if served(call):
                    left = set(worlds)
                elif successor and sent < successor["end"]:
                    left |= worlds
            worlds = left

    def limiter(self, chain: list[Fields]) -> None:
        """Between two right guesses, an account's `remaining` falls with every wrong one."""
        most = {}
        for call in (it for launch in chain for it in launch["calls"]):
            request, reply, account = call[0], call[3] or {}, call[0]["account"]
            if request["op"] == "guess" and request["pin"] == "right" and most.get(account) != 0:
                most[account] = 5
            elif reply.get("ok"):
                spent = reply.get("verdict") == "wrong"
                self.rule(
                    "limiter",
                    reply["remaining"] <= most.get(account, 5) - spent
                    and reply.get("verdict") != "right",
                    call,
                )
                most[account] = reply["remaining"]

    def vault(self, chain: list[Fields]) -> None:
        dead = set()
        for call in (it for launch in chain for it in launch["calls"] if served(it)):
            request, reply = call[0], call[3]
            if request["key"] in dead and request["op"] in ("sign", "create"):
                self.rule("vault", not reply["ok"], call)
            if reply.get("deleted"):
                dead.add(request["key"])

    def sql(self, chain: list[Fields]) -> None:
        """chaos.py's checker has the model of SQL."""

    def owners(self, chain: list[Fields], launches: list[Fields]) -> None:
        replaced = math.inf
        for launch in reversed(chain):
            self.rule(
                "fence",
                launch["start"] < replaced,
                "a later boot has a lower counter",
                launch["boot"],
            )
            for call in launch["calls"]:
                if call[1] > replaced and call[3]:
                    self.rule("fence", not served(call), launch["boot"], call)
            replaced = min(replaced, launch["end"])
            if told := next(
                (it[2] for it in launch["calls"] if it[3] and it[3].get("error") == "fenced"), None
            ):
                self.rule(
                    "needless fence",
                    self.during(launch["start"], told, "recovery")
                    or any(
                        it is not launch
                        and it["start"] < told
                        and it["end"] > launch["start"]
                        and (it["boot"] or {}).get("error") not in BAD
                        for it in launches
                    ),
                    launch["boot"],
                )

    def counters(self, chain: list[Fields]) -> None:
        last, acks = -1 << 20, []
        for launch in chain:
            self.rule("counter", launch["boot"]["counter"] > last + 16384, launch["boot"], last)
            acks.append((launch["end"], last := launch["boot"]["counter"]))
            for _, _, answered, reply in launch["calls"]:
                if reply and "counter" in reply:
                    self.rule(
                        "counter", reply["counter"] > last - ("position" in reply), reply, last
                    )
                    acks.append((answered, last := reply["counter"]))
        looks = [
            it
            for it in self.events["inspect"]
            if it["volume"] == self.volume and it.get("counter") is not None
        ]
        acks = sorted(acks + [(it["end"], it["counter"]) for it in looks])
        for look in looks:
            before = acks[: bisect.bisect(acks, (look["start"],))][-200:]
            self.rule(
                "inspect",
                look["counter"] >= max((it[1] for it in before), default=0)
                and not self.within(look["start"], look["end"], "outage", "lost"),
                look,
            )

    def outcomes(self, launch: Fields) -> None:
        boot, span = launch["boot"], (launch["start"], launch["end"])
        if not boot:
            return
        error = boot.get("error")
        if launch["expect"] in ("refused", "missing", "destroyed"):
            self.rule("bad disk", not boot["ok"], launch["expect"], boot)
        if launch["expect"] in ("true", "shared"):
            self.rule(
                "true disk",
                error in (None, "unavailable")
                or (error == "destroyed" and self.during(0, span[1], "retiring")),
                boot,
            )
        if error and launch["exit"] is not None:
            self.rule(
                "exit code",
                launch["exit"] == (3 if error == "unavailable" else 5),
                boot,
                launch["exit"],
            )
        lost = min(
            (it["start"] for it in self.events["lost"] if it["start"] > launch["end"]),
            default=math.inf,
        )
        carried_on = min(
            (it[2] for it in launch["calls"] if it[1] > lost and served(it)), default=math.inf
        )
        for call in [[dict(op="boot"), *span, boot], *launch["calls"]]:
            request, sent, answered, reply = call
            if self.within(sent, sent, "outage", "lost"):
                self.rule(
                    "no majority",
                    not (served(call) and self.within(sent, answered, "outage", "lost")),
                    call,
                )
            if request["op"] in ("put", "boot") and self.within(sent, sent, "no disks"):
                self.rule(
                    "no disks", not (served(call) and self.within(sent, answered, "no disks")), call
                )
            if (
                reply
                and not launch["held_up"]
                and (answered < lost or carried_on < sent)
                and not self.during(sent, answered, "trouble", "recovery")
            ):
                self.rule(
                    "available",
                    reply.get("error") != "unavailable"
                    or "kept changing" in reply.get("message", ""),
                    launch["host"],
                    call,
                    *(
                        it["name"]
                        for it in self.events["fault"] * (not served(call))
                        if it["start"] < answered and sent < it["end"]
                    ),
                )

    def generations(self, launch: Fields) -> None:
        """An owner may carry on after a recovery. Once it has answered, its writes have new
        counters."""
        calls = [it for it in launch["calls"] if served(it)]
        writes = [it for it in calls if "counter" in it[3] and "position" not in it[3]]
        for lost in (it["start"] for it in self.events["lost"] if it["start"] > launch["end"]):
            old = max(
                [launch["boot"]["counter"], *(it[3]["counter"] for it in writes if it[2] < lost)]
            )
            claimed = min((it[2] for it in calls if it[1] > lost), default=math.inf)
            for call in (it for it in writes if it[1] > claimed):
                self.rule(
                    "old instance",
                    call[3]["counter"] >> GENERATION_SHIFT > old >> GENERATION_SHIFT,
                    call,
                )

    def cell(self) -> None:
        for it in self.events["fault"]:
            if "voters" in it:
                self.rule("healed", it["voters"] == self.record["shape"][0], it)
        for it in self.events["status"]:
            if it.get("verdict") == "closed":
                self.rule(
                    "status",
                    any(
                        bad["start"] < it["end"] and it["start"] < bad["end"]
                        for bad in self.events["recovery"]
                    ),
                    it,
                )
            elif it.get("verdict") in ("healthy", "degraded"):
                self.rule("status", not self.within(it["start"], it["end"], "outage", "lost"), it)
        born = {
            volume: min((it["end"] for it in launches if up(it)), default=math.inf)
            for volume, launches in self.volumes.items()
        }
        for it in self.events["list"]:
            if it.get("listed") is not None:
                self.rule(
                    "list",
                    all(
                        it["listed"].count(volume) == 1
                        for volume, when in born.items()
                        if when < it["start"]
                    ),
                    it,
                )
        for it in self.record["benches"]:
            if "writes" in it:
                self.rule("bench", not it["violations"], it["failures"])


# Doctored records: each edit returns the rule that must catch it, or None if the record has no
# place for it.


def doctored(record: Fields) -> tuple[int, int]:
    def oks(launch: Fields, op: str) -> list[Call]:
        return [it for it in launch["calls"] if it[0]["op"] == op and it[3] and it[3]["ok"]]

    def window(what: str, rule: str) -> Edit:
        def edit(r: Fields, chain: list[Fields]) -> str | None:
            puts = oks(chain[0], "put")
            for call in puts[:1] if what != "lost" or (puts and puts[-1][1] > puts[0][2]) else []:
                r["events"].append(dict(what=what, start=call[1] - 1e-6, end=call[2] + 1e-6))
                return rule

        return edit

    def lost_write(r: Fields, chain: list[Fields]) -> str | None:
        for a, b in itertools.pairwise(chain):
            for read in b["calls"][:12] if b["calls"] and b["calls"][0][0]["op"] == "get" else ():
                if (
                    served(read)
                    and len(puts := [it for it in oks(a, "put") if it[0]["key"] == read[0]["key"]])
                    > 1
                ):
                    read[3]["value"] = puts[-2][0]["value"]
                    return "state"

    def refused_write_lands(r: Fields, chain: list[Fields]) -> str | None:
        for launch in chain:
            seen = {it[3]["value"] for it in oks(launch, "get")}
            for put in [it for it in oks(launch, "put") if it[0]["value"] in seen][:1]:
                put[3] = dict(ok=False, error="too_large", in_doubt=False)
                return "state"

    def late_read(r: Fields, chain: list[Fields]) -> str | None:
        for a, b in itertools.pairwise(chain):
            for read in oks(a, "get")[-1:]:
                read[1] = b["end"] + 0.001
                return "fence"

    def reused_counter(r: Fields, chain: list[Fields]) -> str | None:
        for launch in chain:
            if len(puts := oks(launch, "put")) > 1:
                puts[1][3]["counter"] = puts[0][3]["counter"]
                return "counter"

    def free_guess(r: Fields, chain: list[Fields]) -> str | None:
        for launch in chain:
            for call in [it for it in oks(launch, "guess") if it[3]["verdict"] == "wrong"][:1]:
                call[3]["remaining"] = 5
                return "limiter"

    def dead_key_signs(r: Fields, chain: list[Fields]) -> str | None:
        for launch in chain:
            for call in oks(launch, "delete")[:1] * (launch["kind"] == "vault"):
                chain[-1]["calls"].append(
                    [dict(call[0], op="sign"), call[1], call[2], dict(ok=True)]
                )
                return "vault"

    def failure(error: str, rule: str) -> Edit:
        def edit(r: Fields, chain: list[Fields]) -> str | None:
            if chain[0]["calls"] and not chain[0]["held_up"]:
                r.update(events=[], launches=chain[:1])
                chain[0]["calls"][0][2:] = (
                    chain[0]["calls"][0][1],
                    dict(ok=False, error=error, in_doubt=False),
                )
                return rule

        return edit

    def boot(rule: str, **changes: object) -> Edit:
        return lambda r, chain: chain[-1].update(changes) or rule

    def event(rule: str, **fields: object) -> Edit:
        return lambda r, chain: (
            r["events"].append(
                dict(
                    fields,
                    volume=chain[0]["volume"],
                    start=chain[-1]["end"] + 1e4,
                    end=chain[-1]["end"] + 2e4,
                )
            )
            or rule
        )

    edits = [
        lost_write,
        refused_write_lands,
        late_read,
        reused_counter,
        free_guess,
        dead_key_signs,
        window("outage", "no majority"),
        window("no disks", "no disks"),
        window("lost", "old instance"),
        failure("fenced", "needless fence"),
        failure("unavailable", "available"),
        boot("bad disk", expect="refused"),
        boot("true disk", expect="true", boot=dict(ok=False, error="stale")),
        boot("exit code", boot=dict(ok=False, error="stale"), exit=3),
        event("status", what="status", verdict="closed"),
        event("inspect", what="inspect", counter=1),
        event("list", what="list", listed=[]),
        event("healed", what="fault", name="x", voters=2),
        lambda r, chain: r["benches"].append(dict(writes={}, violations=1, failures=[])) or "bench",
    ]
    volumes = collections.defaultdict(list)
    for launch in record["launches"]:
        volumes[launch["volume"]].append(launch)
    caught = placed = 0
    for edit in edits:
        for launches in sorted(
            volumes.values(), key=lambda own: sum(len(it["calls"]) for it in own[:15])
        ):
            part = copy.deepcopy(
                dict(
                    record,
                    launches=launches[:15],
                    stalls=[],
                    benches=[],
                    events=[
                        it for it in record["events"] if it["what"] not in ("status", "inspect")
                    ],
                )
            )
            chain = sorted(filter(up, part["launches"]), key=lambda it: it["boot"]["counter"])
            if chain and not Judge(part).broken and (rule := edit(part, chain)):
                placed += 1
                caught += any(it[0] == rule for it in Judge(part).broken)
                break
    return caught, placed


def waits(record: Fields) -> dict[str, tuple[Any, ...]]:
    """The steady programs' longest wait in each kind of fault, if it was over a second."""
    slow = [
        (call[1], call[2], it["host"])
        for it in record["launches"]
        if not it["held_up"]
        for call in [[0, it["start"], it["end"]], *it["calls"] * bool(it.get("steady"))]
        if 1 < call[2] - call[1] < math.inf
    ]
    worst = {}
    for fault in (
        it
        for it in record["events"]
        if it["what"] == "fault"
        and not it["name"].startswith("majority")
        and "most" not in it["name"]
    ):
        for sent, answered, host in slow:
            if fault["start"] < sent < fault["end"]:
                worst[fault["name"]] = max(
                    worst.get(fault["name"], (0,)),
                    (round(answered - sent, 1), host, fault.get("clock")),
                )
    return dict(sorted(worst.items(), key=lambda it: -it[1][0])[:8])


def report(record: Fields, totals: str | None = None, doctor: bool = True) -> bool:
    judge = Judge(record)
    caught, placed = doctored(record) if doctor else (0, 0)
    calls = [call for it in record["launches"] for call in it["calls"]]
    benches = [it for it in record["benches"] if "writes" in it]
    counts = dict(
        checked=judge.checked,
        broken=collections.Counter(it[0] for it in judge.broken),
        faults=record["faults"],
        calls=collections.Counter(
            "served" if served(it) else it[3]["error"] if it[3] else "unanswered" for it in calls
        ),
        boots=collections.Counter(
            (it["boot"] or dict(error="killed")).get("error", "ok") for it in record["launches"]
        ),
        bench=dict(
            runs=len(benches),
            acked=sum(it["writes"]["acked"] for it in benches),
            failed=sum(it["writes"]["failed"] for it in benches),
            reads=sum(it["reads"]["acked"] for it in benches),
        ),
        doctored=dict(caught=caught, placed=placed, runs=1),
    )
    for name in counts["broken"]:
        for it in [it for it in judge.broken if it[0] == name][:3]:
            print(f"BROKEN {RULES[name]}:", str(it)[:600])
    for name, it in counts.items():
        print(f"{name}:", json.dumps(it, sort_keys=True) if name != "faults" else sum(it.values()))
    print("longest waits:", waits(record))
    if totals:
        with Path(totals).open("a") as file:
            print(json.dumps(counts), file=file)
    return bool(judge.broken) or caught < placed


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    if not sys.argv[1].endswith(".jsonl"):
        sys.exit(report(json.loads(Path(sys.argv[1]).read_text())))
    total = collections.defaultdict(collections.Counter)
    for line in Path(sys.argv[1]).read_text().splitlines():
        for name, it in json.loads(line).items():
            total[name].update(it)
    for name, promises in RULES.items():
        verdict = (
            f"BROKEN {total['broken'][name]} times"
            if total["broken"][name]
            else "held"
            if total["checked"][name]
            else "not checked"
        )
        print(f"{name:15} {promises:36} {verdict}, in {total['checked'][name]} checks")
    for name in ("calls", "boots", "bench", "doctored", "faults"):
        print(f"{name}:", json.dumps(total[name], sort_keys=True))
