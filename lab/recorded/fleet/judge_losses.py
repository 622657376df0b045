"""Judges what follows a recovery from old disks."""

from fleet.rules import (
    ANSWERED,
    KIND,
    NEVER,
    OUTCOME,
    PAIRS,
    SENT,
    Call,
    Event,
    Record,
    Verdicts,
    owners_of,
)


def losses_of(record: Record, volume: str) -> list[Event]:
    return [it for it in record["events"] if it["what"] == "loss" and volume in it["volumes"]]


def lost_writes(record: Record, volume: str, loss: Event) -> list[Call]:
    """The writes that were acked, and that the old disks surely lack."""
    calls = (call for it in owners_of(record, volume) for call in it["calls"])
    return [
        it
        for it in calls
        if it[KIND] == "w"
        and it[OUTCOME] == "ok"
        and any(tag for _, tag in it[PAIRS])
        and loss.get("copied", NEVER) < it[SENT]
        # The successor acks a write that waited through the outage, and has not lost it.
        and (it[ANSWERED] or NEVER) < loss.get("to", 0)
    ]


def may_have_lost(record: Record, volume: str, loss: Event) -> bool:
    """A claim counts too, and so do the empty writes of a large volume's merges."""
    start, end = loss["from"], loss.get("to", NEVER)
    owners = owners_of(record, volume)
    claimed = any(start - 1 < it["booted"] < end for it in owners)
    wrote = any(
        call[KIND] == "w" and call[SENT] < end and (call[ANSWERED] or it["ended"] or NEVER) > start
        for it in owners
        for call in it["calls"]
    )
    return claimed or wrote or record["volumes"][volume]["large"]


def rolled_back_at(record: Record, volume: str) -> float:
    """From then on the volume must not serve at all, so what it says is not judged."""
    return min(
        (it["to"] for it in losses_of(record, volume) if lost_writes(record, volume, it)),
        default=NEVER,
    )


def judge_losses(record: Record, volume: str, verdicts: Verdicts) -> None:
    launches = [it for it in record["launches"] if it["volume"] == volume]
    for loss in losses_of(record, volume):
        if lost := lost_writes(record, volume, loss):
            # A write that was sent after another's ack carries the proof of that ack.
            is_proved = max(it[SENT] for it in lost) > min(it[ANSWERED] for it in lost)
            rule = "lost" if is_proved else "lost-last"
            if is_proved and loss["lagging"] and loss["drain"] != "none":
                rule = f"lost-drain-{loss['drain']}"
            elif is_proved and loss.get("moves"):
                rule = "lost-moved"
            for launch in (it for it in launches if (it["ended"] or NEVER) > loss["to"]):
                served = (launch["epoch"] is not None and launch["booted"] > loss["to"]) or any(
                    it[SENT] > loss["to"] and it[OUTCOME] == "ok" and it[KIND] != "n"
                    for it in launch["calls"]
                )
                verdicts.check(
                    rule,
                    not served,
                    f"{volume}: launch {launch['id']} on {launch['host']} served, though "
                    f"{len(lost)} writes were lost at {loss['to']:.2f}",
                )
        elif "silent" in loss and not may_have_lost(record, volume, loss):
            why = f"{volume} lost nothing at {loss['to']:.2f}, and never served again"
            verdicts.check("unlost", volume not in loss["silent"], why)
