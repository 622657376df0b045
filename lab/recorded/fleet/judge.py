"""Judges a record's data and service."""

import itertools
import re

from fleet.judge_losses import judge_losses, losses_of, may_have_lost, rolled_back_at
from fleet.judge_orders import is_outdated, judge_orders, shut_out_at
from fleet.rules import ANSWERED, KIND, NEVER, OUTCOME, SENT, Event, Record, Verdicts, owners_of


def judge_data(record: Record, volume: str, verdicts: Verdicts) -> None:
    """Replays the volume's owners in the order of their claims."""
    owners, loose = owners_of(record, volume), record["volumes"][volume]["kind"] == "sql"
    about = record["volumes"][volume]
    refuses_puts = bool(about.get("full")) and about["kind"] == "kv"
    state, absent = {}, (None,)  # Each key's possible tags.
    tail, cuts, highest = (
        {},
        {0},
        -1,
    )  # The last owner's unconfirmed writes by key, and how many of them may have landed.

    def possible(key: int, cut: int) -> tuple[str | None, ...]:
        tags = state.get(key, absent)
        for place, tag, sure in tail.get(key, ()):
            if place < cut:
                tags = (tag,) if sure else (*tags, tag)
        return tags

    def fold() -> None:
        state.update(
            {key: tuple({tag for cut in cuts for tag in possible(key, cut)}) for key in tail}
        )
        tail.clear()

    lost = rolled_back_at(record, volume)
    owners = [it for it in owners if it["booted"] < lost]
    for index, owner in enumerate(owners):
        name = f"{volume}, launch {owner['id']} on {owner['host']}"
        # What is sent after an order has shut the launch out must never land.
        end = min(lost, shut_out_at(record, owner))
        calls = [it for it in owner["calls"] if it[SENT] < end]
        verdicts.check(
            "counter",
            owner["epoch"] > highest,
            f"{name} claimed at {owner['epoch']}, after {highest}",
        )
        highest = max(highest, owner["epoch"])
        deposed = min((it["booted"] for it in owners[index + 1 :]), default=NEVER)
        last = max(
            (at for at, call in enumerate(calls) if call[OUTCOME] == "ok" and call[KIND] != "n"),
            default=-1,
        )
        unconfirmed = []
        for at, (sent, _, kind, pairs, outcome, counter) in enumerate(calls):
            if sent > deposed:
                verdicts.check(
                    "deposed",
                    outcome != "ok" or kind == "n",
                    f"{name} answered a call of {sent:.2f}, though deposed by {deposed:.2f}",
                )
            elif kind == "r" and outcome == "ok":
                for key, tag in pairs:
                    if key in tail:
                        fitting = {cut for cut in cuts if tag in possible(key, cut)}
                        verdicts.check(
                            "read",
                            fitting,
                            f"{name} at {sent:.2f}: key {key} is {tag}, which fits no prefix "
                            "of the writes in doubt",
                        )
                        if fitting:
                            cuts, state[key] = fitting, (tag,)
                            del tail[key]
                    else:
                        tags = state.get(key, absent)
                        verdicts.check(
                            "read",
                            tag in tags,
                            f"{name} at {sent:.2f}: key {key} is {tag}, and not {tags}",
                        )
                        state[key] = (tag,)
            elif kind == "w" and not (outcome or "").startswith("refused"):
                sure = (
                    outcome in ("ok", None) or not loose
                )  # SQL calls any failed statement in doubt, though it may not have run.
                # A full volume may refuse a put and take later deletions, and answer none of them.
                if outcome is None and refuses_puts and any(tag for _, tag in pairs):
                    sure = False
                if at > last:
                    unconfirmed.append((pairs, sure))
                    continue
                if tail:
                    fold()
                for key, tag in pairs:
                    state[key] = (tag,) if sure else (*state.get(key, absent), tag)
                if counter is not None:
                    verdicts.check(
                        "counter",
                        counter > highest,
                        f"{name} at {sent:.2f} got {counter}, after {highest}",
                    )
                    highest = max(highest, counter)
        if unconfirmed:
            fold()
            cuts = set(range(len(unconfirmed) + 1))
            for place, (pairs, sure) in enumerate(unconfirmed):
                for key, tag in pairs:
                    tail.setdefault(key, []).append((place, tag, sure))


def judge_service(record: Record, volume: str, verdicts: Verdicts) -> None:
    events, about = record["events"], record["volumes"][volume]
    faults = [it for it in events if it["what"] == "fault"]

    def spans(what: str) -> list[Event]:
        return [it for it in events if it["what"] == what]

    owners = owners_of(record, volume)

    def harmed(launch: Event, start: float, end: float) -> bool:
        return any(
            it["from"] <= end
            and it.get("to", NEVER) >= start
            and {"*", volume, launch["host"], launch["id"]} & set(it["harms"])
            for it in faults
        )

    def during(what: str, start: float, end: float) -> bool:
        return any(it["from"] <= end and it.get("to", NEVER) >= start for it in spans(what))

    lost = min(
        (it["from"] for it in losses_of(record, volume) if may_have_lost(record, volume, it)),
        default=NEVER,
    )
    for old, new in itertools.pairwise(owners):
        if new["standby"] and new["booted"] < min(lost, shut_out_at(record, old)):
            at = new["booted"]
            ended = old["ended"] is not None and old["ended"] <= at + 1 and old["code"] != 4
            rival = any(
                not it["standby"]
                and it["code"] != 5
                and it["volume"] == volume
                and it["started"] < at
                and (it["ended"] or NEVER) > old["booted"]
                and it["epoch"] is None
                for it in record["launches"]
            )
            # A standby with a later group fences the owner, and any standby may then win the claim.
            outranked = any(
                it["volume"] == volume
                and it["group"] > old["group"]
                and it["started"] < at
                and (it["ended"] or NEVER) > old["booted"]
                for it in record["launches"]
            )
            unseen = any(
                it["volume"] == volume
                and it["epoch"] is None
                and it["ended"]
                and old["booted"] < it["ended"] < at
                and (it["killed"] or it["code"] == 3)
                for it in record["launches"]
            ) and harmed(old, old["booted"] - 12, at)
            rule = (
                "takeover-zones"
                if any(
                    it["name"] == "stop-zones" and it["from"] < at < it.get("to", NEVER) + 12
                    for it in faults
                )
                else "takeover"
            )
            rule = (
                "takeover-recovery"
                if during("recovery", at - 12, at) and not old["standby"]
                else rule
            )
            verdicts.check(
                rule,
                ended
                or rival
                or outranked
                or unseen
                or (old["killed"] or NEVER) <= at
                or harmed(old, at - 12, at)
                or (harmed(new, old["booted"], at) and harmed(old, old["booted"], at)),
                f"{volume}: at {at:.2f} launch {new['id']} on {new['host']} replaced launch "
                f"{old['id']} on {old['host']}",
            )
    for launch in (it for it in record["launches"] if it["volume"] == volume):
        name, end = f"{volume}, launch {launch['id']} on {launch['host']}", launch["ended"]
        said = f"{launch['boot']} {launch['said']}"
        if (
            launch["code"] in (1, 5)
            and launch["epoch"] is None
            and is_outdated(record, launch)
            and re.search("version_too_low|group", said)
        ):
            continue
        # An order takes effect a little before its receipt.
        if (
            (end or NEVER) > shut_out_at(record, launch) - 60
            and shut_out_at(record, launch) < NEVER
            and re.search("version_too_low|revoked|destroyed|retired", said)
        ):
            continue
        if (end or NEVER) > lost and re.search("mesh_behind|lost writes|recovered", said):
            continue
        if launch["boot"]:
            verdicts.check(
                "boot",
                launch["boot"]["ok"]
                or (
                    launch["code"] != 5
                    and launch["boot"].get("error") in ("unavailable", "fenced", "io")
                ),
                f"{name} at {launch['booted']:.2f}: {launch['boot']}",
            )
        if end is not None and not launch["killed"]:
            fine = launch["code"] == 4 or (
                launch["code"] == 3
                and (
                    launch["epoch"] is None
                    or (during("recovery", end - 30, end) and harmed(launch, end - 30, end))
                )
            )
            fine = fine or (
                launch["code"] == 1
                and launch["epoch"] is None
                and "platform" in launch["said"]
                and harmed(launch, launch["started"] - 2, end)
            )
            fine = fine or (
                launch["code"] == 1 and about["copies"] == 1 and harmed(launch, end - 12, end)
            )
            verdicts.check(
                "exit",
                fine,
                f"{name} exited {launch['code']} at {end:.2f}: {launch['said'][-300:]}",
            )
        for sent, answered, kind, pairs, outcome, _ in launch["calls"]:
            if outcome not in ("ok", None):
                error = outcome.split(":")[1]
                full = about.get("full") and error in ("too_large", "unavailable")
                verdicts.check(
                    "error",
                    error in ("unavailable", "fenced")
                    or full
                    or (
                        error == "io"
                        and about["copies"] == 1
                        and harmed(launch, sent - 12, answered)
                    ),
                    f"{name} at {answered:.2f}: {kind} {outcome}",
                )
            if (
                about.get("full")
                and kind == "w"
                and outcome
                and all(tag is None for _, tag in pairs)
            ):
                verdicts.check(
                    "delete",
                    not outcome.startswith("refused:too_large"),
                    f"{name} at {sent:.2f}: {outcome}",
                )
    for span in spans("mild"):
        start, end, served = span["from"], span.get("to", 0), []
        for launch in owners:
            for sent, answered, kind, _, outcome, _ in launch["calls"]:
                if outcome and start < sent and answered < end:
                    if outcome == "ok":
                        verdicts.checks["unharmed"] += 1
                        served.append(answered)
                    elif (
                        ":fenced" not in outcome
                        and not (about.get("full") and kind == "w")
                        and not harmed(launch, sent - 3, answered)
                        and launch["timeout"] >= 10
                    ):
                        verdicts.check(
                            "unharmed",
                            False,
                            f"{volume}, launch {launch['id']} on {launch['host']}: {kind} of "
                            f"{sent:.2f} ended {outcome} at {answered:.2f}",
                        )
        if (
            about["copies"] == 3
            and end
            and any(it["booted"] < start and (it["ended"] or NEVER) > start for it in owners)
            and not during("slow", start, end)
        ):
            served = [start, *sorted(served), end]

            def wanted(
                a: float, b: float
            ) -> float:  # When the volume was first missed: a call waited, or the owner had gone.
                latest = max((it["epoch"] for it in owners if it["booted"] <= a), default=0)
                sent = [
                    call[SENT]
                    for it in owners
                    if it["epoch"] >= latest
                    for call in it["calls"]
                    if call[SENT] < b and (call[ANSWERED] or NEVER) > a and call[KIND] != "n"
                ]
                gone = [
                    max(it["ended"], a)
                    for it in owners
                    if it["epoch"] >= latest and it["ended"] and it["ended"] < b
                ]
                return max(a, min(sent + gone, default=b))

            gap, at = max(
                (b - (wanted(a, b) if b - a > 2 else b), a) for a, b in itertools.pairwise(served)
            )
            verdicts.longest_gap = max(verdicts.longest_gap, (round(gap, 1), volume, round(at, 1)))
            is_deaf = any(
                it["what"] == "deaf" and it["from"] < at + gap and it.get("to", NEVER) > at
                for it in events
            )
            verdicts.check(
                "gap-deaf" if is_deaf else "gap",
                gap < 8,
                f"{volume} served nothing for {gap:.1f} s from {at:.2f}",
            )
    for span in spans("outage"):
        if volume in span.get("volumes", [volume]) and (
            span["of"] == "mesh" or about["copies"] == 3
        ):
            for launch in (
                it
                for it in record["launches"]
                if it["volume"] == volume
                and span.get("stops_boots")
                and span["from"] < it["started"] < span.get("to", 0)
            ):
                verdicts.check(
                    "outage",
                    launch["epoch"] is None or launch["booted"] > span["to"],
                    f"{volume}: launch {launch['id']} booted with no {span['of']}",
                )
            for launch in owners:
                for sent, answered, kind, pairs, outcome, _ in launch["calls"]:
                    changes = kind == "w" and any(tag for _, tag in pairs)
                    if span["from"] < sent < span.get("to", 0) and (
                        changes or (span["of"] == "mesh" and kind != "n")
                    ):
                        verdicts.check(
                            "outage",
                            outcome != "ok" or answered > span["to"],
                            f"{volume}: {kind} of {sent:.2f} succeeded with no {span['of']}",
                        )


def judge_measures(record: Record, verdicts: Verdicts) -> None:
    for it in record["events"]:
        if it["what"] == "measure":
            verdicts.check(
                it["rule"],
                it["value"] <= it["limit"],
                f"at {it['at']:.2f}: {it['of']} is {it['value']}, over {it['limit']}",
            )


def judge(record: Record) -> Verdicts:
    verdicts = Verdicts()
    for volume in record["volumes"]:
        judge_data(record, volume, verdicts)
        judge_service(record, volume, verdicts)
        judge_orders(record, volume, verdicts)
        judge_losses(record, volume, verdicts)
    judge_measures(record, verdicts)
    return verdicts
