"""What the operator does in several episodes."""

import asyncio
import json
import re
import signal
from asyncio import sleep
from collections.abc import Awaitable, Callable

from fleet.faults import fault
from fleet.machines import cells
from fleet.mesh import publish, roots_sign
from fleet.run import now, rng, say, send, span, tg, volumes


async def launch_again(unhealed: list[str]) -> None:
    """As the runbook says after a disk was lost."""
    owners = [owner for it in volumes if it.name in unhealed and (owner := it.owner())]
    for owner in owners:
        owner.doom()
        send([owner.process.pid], signal.SIGTERM)
    await sleep(3 * bool(owners))


async def short_of_copies() -> str | None:
    _, said = await tg("volume", "copies", "--fewer-than", 3, "--timeout", 5, check=None)
    await launch_again(re.findall(r"^(\S+) .*launch it again", said, re.M))
    return None if re.search(r"^0 of", said, re.M) else said


async def short_of_stores() -> str | None:
    """While a zone is off the count lists every volume, so this counts the stores that hold it."""
    _, said = await tg("volume", "copies", "--fewer-than", 3, "--timeout", 5, "--json", check=None)
    if not (report := re.search(r'^\{"counted":.*', said, re.M)):
        return said or "the count said nothing"
    listed = json.loads(report[0])["volumes"]
    unhealed = [
        it["volume"] for it in listed if any(store["has_lost_receipts"] for store in it["stores"])
    ]
    await launch_again(unhealed)
    short = [
        f"{it['volume']} has {it['copies']} copies. {it['problem'] or ''}"
        for it in listed
        if it["copies"] < 3 or it["problem"]
    ]
    return "\n".join(short + [f"{it} has not healed." for it in unhealed]) or None


async def wait_for(question: Callable[[], Awaitable[str | None]], timeout: float) -> float:
    began = told = now()
    while (said := await question()) and now() < began + timeout:
        if now() > told + 20:
            told = say("waiting:", said) or now()
        await sleep(0.3)
    if said:
        say("STILL:", said)
    return now() - began + bool(said)


async def recover(cell: str, harms: list[str]) -> None:
    seats = cells[cell]
    with span("recovery"), fault("recovery", cell, harms):
        if rng.random() < 0.3:  # The first step is optional when no node runs, and is then slow.
            await tg("recover", "--cell", cell, "--yes", "--timeout", 2, check=None)
        await publish()
        for node in seats:
            await node.stop("node")
            node.start_as = "recover"
        await asyncio.gather(*(it.power_on() for it in seats))
        for document in "proposal", "confirmation", None:
            await tg("recover", "--cell", cell, "--timeout", 40, check=(6 if document else 0,))
            if document:
                await roots_sign(f"mesh/cells/{cell}/{document}.json")
        for node in seats:
            node.start_as = "join"
        await publish()
