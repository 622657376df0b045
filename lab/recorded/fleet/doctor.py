"""Tells lies in copies of a record, each of which the judge must catch."""

import collections
import random
from collections.abc import Iterator

from fleet.judge import judge_data, judge_measures, judge_service
from fleet.judge_losses import judge_losses, rolled_back_at
from fleet.judge_orders import judge_orders, shut_out_at
from fleet.rules import COUNTER, KIND, NEVER, OUTCOME, PAIRS, SENT, Record, Verdicts, owners_of


def doctor(record: Record, rng: random.Random) -> Iterator[tuple[str, bool]]:
    """Yields (lie, whether the judge caught it). Each lie is told in a copy of one volume's
    record."""
    for volume in record["volumes"]:
        if len(true := owners_of(record, volume)) < 2 or rolled_back_at(record, volume) < NEVER:
            continue
        history, spots = (
            collections.defaultdict(list),
            collections.defaultdict(list),
        )  # A key's acked tags, and where a lie can go.
        for index, owner in enumerate(true):
            end = shut_out_at(record, owner)
            for at, call in enumerate(it for it in owner["calls"] if it[SENT] < end):
                if call[KIND] == "w":
                    for key, tag in call[PAIRS]:
                        history[key].append((tag, index) if call[OUTCOME] == "ok" else None)
                    if call[COUNTER]:
                        spots["a counter used twice"].append((index, at, COUNTER, owner["epoch"]))
                elif call[KIND] == "r" and call[OUTCOME] == "ok" and call[PAIRS]:
                    key, tag = call[PAIRS][0]
                    if (
                        len(past := history[key][-2:]) == 2
                        and all(past)
                        and past[0][0] != tag == past[1][0]
                    ):
                        lie = (
                            "a revived key"
                            if tag is None
                            else "a stale read"
                            if past[1][1] == index
                            else "a write lost at a takeover"
                        )
                        spots[lie].append((index, at, PAIRS, [[key, past[0][0]]]))
                if (
                    call[OUTCOME] != "ok"
                    and call[KIND] != "n"
                    and any(it["booted"] < call[SENT] for it in true[index + 1 : index + 2])
                ):
                    spots["an answer of a deposed owner"].append((index, at, OUTCOME, "ok"))
            if index and (
                seen := next(
                    (
                        call
                        for call in owner["calls"]
                        if call[KIND] == "r" and call[OUTCOME] == "ok" and call[PAIRS]
                    ),
                    None,
                )
            ):
                key, tag = seen[PAIRS][0]
                for at, call in enumerate(true[index - 1]["calls"]):
                    if tag and call[KIND] == "w" and [key, tag] in map(list, call[PAIRS]):
                        spots["a refused write that landed"].append(
                            (index - 1, at, OUTCOME, "refused:unavailable")
                        )
        before = Verdicts()
        judge_data(record, volume, before)
        for lie, places in spots.items():
            index, at, field, value = rng.choice(places)
            call, verdicts = true[index]["calls"][at], Verdicts()
            call[field], truth = value, call[field]
            judge_data(record, volume, verdicts)
            call[field] = truth
            yield lie, verdicts.broken != before.broken
    volume = min(
        (
            name
            for name, it in record["volumes"].items()
            if it["copies"] == 3 and not it.get("full") and not name.startswith("victim")
        ),
        default=None,
        key=lambda name: sum(len(it["calls"]) for it in owners_of(record, name)) or NEVER,
    )
    if not volume or not (owners := owners_of(record, volume)):
        return
    end = max(call[SENT] for it in owners for call in it["calls"])
    extra = {
        **owners[-1],
        "id": -1,
        "calls": [],
        "epoch": None,
        "killed": None,
        "ended": end,
        "booted": end,
        "said": "",
    }
    failed = [end + 100, end + 101, "r", [], "refused:unavailable", None]
    for lie, rule, launches, events in [
        (
            "a refused boot",
            "boot",
            [{**extra, "boot": {"ok": False, "error": "stale"}, "code": 5}],
            [],
        ),
        ("a crashed program", "exit", [{**extra, "code": 134}], []),
        (
            "a needless takeover",
            "takeover",
            [
                {**extra, "epoch": 1 << 70, "booted": end + 90, "ended": None},
                {**extra, "epoch": 1 << 71, "booted": end + 99, "standby": True},
            ],
            [],
        ),
        (
            "a failed call in calm",
            "unharmed",
            [{**extra, "epoch": 1 << 70, "calls": [failed]}],
            [{"what": "mild", "from": end + 99, "to": end + 102}],
        ),
        (
            "a volume that stays silent",
            "gap",
            [{**extra, "epoch": 1 << 70}, {**extra, "epoch": 0, "ended": None}],
            [{"what": "mild", "from": end + 100, "to": end + 200}],
        ),
        (
            "an ack in an outage",
            "outage",
            [],
            [{"what": "outage", "of": "stores", "from": 0, "to": end}],
        ),
        (
            "an answer from a revoked host",
            "shut-out",
            [],
            [{"what": "shut-out", "at": 0, "host": owners[0]["host"]}],
        ),
        ("a boot below a floor", "shut-out", [], [{"what": "shut-out", "at": 0, "below": 2}]),
        (
            "a boot of an old group",
            "outdated",
            [{**extra, "epoch": 1 << 70, "started": end + 1, "group": -1}],
            [],
        ),
        (
            "a lost volume that serves",
            "lost",
            [],
            [
                {
                    "what": "loss",
                    "volumes": [volume],
                    "from": 0,
                    "copied": 0,
                    "to": owners[0]["booted"] + 5,
                    "lagging": False,
                    "drain": "none",
                }
            ],
        ),
        (
            "a copy that never mends",
            "copies",
            [],
            [{"what": "measure", "rule": "copies", "at": 0, "of": "", "value": 121, "limit": 120}],
        ),
    ]:
        counts = []
        for it in (
            record,
            {
                **record,
                "launches": record["launches"] + launches,
                "events": record["events"] + events,
            },
        ):
            judge_service(it, volume, verdicts := Verdicts())
            judge_orders(it, volume, verdicts)
            judge_losses(it, volume, verdicts)
            judge_measures(it, verdicts)
            counts.append(len(verdicts.broken[rule]))
        yield lie, counts[1] > counts[0]
