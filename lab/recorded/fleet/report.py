"""Prints a record's verdicts."""

import collections
import random

from fleet.doctor import doctor
from fleet.judge import judge
from fleet.rules import OUTCOME, RULES, Record
from fleet.run import setting


def report(record: Record) -> int:
    verdicts, launches, events = judge(record), record["launches"], record["events"]
    outcomes = collections.Counter(call[OUTCOME] for it in launches for call in it["calls"])
    print(f"seed {record['seed']}: {sum(outcomes.values())} calls {dict(outcomes)}")
    print(
        f"{len(record['volumes'])} volumes, {len(launches)} launches, "
        f"{sum(it['epoch'] is not None for it in launches)} owners"
    )
    for what in "episode", "fault":
        print(
            f"{what}s:",
            dict(collections.Counter(it["name"] for it in events if it["what"] == what)),
        )
    most = {}
    for it in (it for it in events if it["what"] == "measure"):
        most[it["kind"]] = max(most.get(it["kind"], 0), it["value"])
    print("highest:", most, "longest gap beside one zone's faults:", verdicts.longest_gap)
    for rule, text in RULES.items():
        broken = verdicts.broken.get(rule, [])
        print(
            f"{'BROKEN' if broken else 'held' if verdicts.checks[rule] else 'not judged':10} "
            f"{verdicts.checks[rule]:9} {rule}: {text}"
        )
        for why in broken[:8] + [f"and {len(broken) - 8} more"] * (len(broken) > 8):
            print("      ", why[:500])
    lies = list(doctor(record, random.Random(0)))
    missed = [lie for lie, caught in lies if not caught]
    print(
        f"the judge caught {len(lies) - len(missed)} of {len(lies)} doctored records, of "
        f"{len(dict(lies))} kinds",
        *missed,
        sep="; ",
    )
    broken = [
        rule
        for rule in RULES
        if verdicts.broken.get(rule) and rule not in setting("KNOWN", "").split(",")
    ]
    print(
        "BROKEN: " + ", ".join(broken)
        if broken
        else "the driver failed"
        if record.get("failed") or missed
        else "every rule held",
        flush=True,
    )
    return 1 if broken else 2 if missed or record.get("failed") else 0
