"""Judges floors, revocations, retirements, and launches with old manifests."""

from fleet.judge_losses import losses_of, rolled_back_at
from fleet.rules import KIND, NEVER, OUTCOME, SENT, Event, Record, Verdicts, owners_of


def shut_out_at(record: Record, launch: Event) -> float:
    """When an order that shuts this launch out was known to hold."""
    program = record["volumes"][launch["volume"]]["kind"]

    def covers(order: Event) -> bool:
        return (
            launch["volume"] in order.get("volumes", [launch["volume"]])
            and order.get("host", launch["host"]) == launch["host"]
            and order.get("program", program) == program
            and launch["version"] < order.get("below", NEVER)
        )

    return min(
        (it["at"] for it in record["events"] if it["what"] == "shut-out" and covers(it)),
        default=NEVER,
    )


def is_outdated(record: Record, launch: Event) -> bool:
    """Whether a later manifest may have claimed the volume before this launch ended."""
    return any(
        it["volume"] == launch["volume"]
        and it["started"] < (launch["ended"] or NEVER)
        and (it["version"] > launch["version"] or it["group"] > launch["group"])
        for it in record["launches"]
    )


def judge_orders(record: Record, volume: str, verdicts: Verdicts) -> None:
    owners, until_lost = owners_of(record, volume), rolled_back_at(record, volume)
    lost_claims = [(it["from"], it.get("to", NEVER)) for it in losses_of(record, volume)]
    for launch in (it for it in record["launches"] if it["volume"] == volume):
        name, since = (
            f"{volume}, launch {launch['id']} on {launch['host']}",
            shut_out_at(record, launch),
        )
        if launch["started"] > since:
            verdicts.check("shut-out", launch["epoch"] is None, f"{name} booted after {since:.2f}")
        for call in launch["calls"]:
            if call[SENT] > since and call[KIND] != "n":
                verdicts.check(
                    "shut-out",
                    call[OUTCOME] != "ok",
                    f"{name} answered a call of {call[SENT]:.2f}, after {since:.2f}",
                )
        newer = [
            it
            for it in owners
            if it["booted"] < launch["started"] < until_lost
            and not any(start < it["booted"] < end for start, end in lost_claims)
            and (it["version"] > launch["version"] or it["group"] > launch["group"])
        ]
        if newer:
            verdicts.check(
                "outdated",
                launch["epoch"] is None,
                f"{name} booted after launch {newer[0]['id']}, whose manifest is later",
            )
