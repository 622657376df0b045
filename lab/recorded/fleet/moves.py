"""A second cell, and moves of running volumes between the two."""

import asyncio
from asyncio import sleep

from fleet.faults import HOST_FAULTS, NODE_FAULTS, OWNER_FAULTS, fault, rain
from fleet.machines import Machine, cells, hosts
from fleet.mesh import enrol, found, publish, write_config
from fleet.procedures import recover, wait_for
from fleet.programs import Volume
from fleet.run import measure, rng, say, span, spawn, tg, volumes


async def add_second_cell() -> None:
    """Follows docs/operate/cells.md."""
    seats = cells["second"] = [Machine(f"node-{11 + it}", it, 11 + it) for it in range(3)]
    for seat in seats:
        await enrol(seat)
    write_config()
    await tg("cell", "define", "--cell", "second", "--voters", 3)
    await found("second")
    await tg("cell", "install", "--cell", "second")
    await publish()


def other_cell(cell: str) -> str:
    return "second" if cell == "main" else "main"


async def move(moving: list[Volume], to: str) -> None:
    """Orders the move until it has ended, as the runbook says to after an interruption."""

    async def complaint() -> str | None:
        names = [f"--volume={it.name}" for it in moving]
        code, said = await tg("order", "move", "--to", to, *names, "--timeout", 5, check=None)
        return said if code else None

    with span("move", volumes=[it.name for it in moving], cell=to):
        say("   move to", to, *(it.name for it in moving))
        measure("move", "seconds to move between cells", to, await wait_for(complaint, 120), 120)
    for volume in moving:
        volume.cell = to


async def episode_move() -> None:
    """Volumes move in calm, in a storm, or while either cell loses power and is recovered."""
    source = rng.choice(volumes).cell
    there = [it for it in volumes if it.cell == source]
    moving, to = rng.sample(there, rng.randint(1, len(there))), other_cell(source)
    how = rng.choice(["calm", "storm", "power", "power"])

    async def lose_power(cell: str) -> None:
        await sleep(rng.random() * 0.15)
        await asyncio.gather(*(it.power_off() for it in cells[cell]))
        await recover(cell, ["*"])

    if how == "calm":
        with span("mild"):
            await move(moving, to)
            await sleep(3)
            await move(moving[::2], source) if rng.random() < 0.5 else None
    elif how == "storm":
        names = [*HOST_FAULTS, *OWNER_FAULTS, *NODE_FAULTS]
        weak = [rng.choice(it) for it in cells.values()]
        storm = spawn(rain(10, 0.4, names, hosts, rng.randrange(3), weak))
        while not storm.done():
            with fault("move-in-storm", to, ["*"]):
                await sleep(rng.random() * 2)
                await move(moving, to)
            to = other_cell(to)
    else:
        with fault("power-in-move", cell := rng.choice([source, to]), ["*"]):
            await asyncio.gather(move(moving, to), lose_power(cell))
    for volume in moving:
        if rng.random() < 0.3:
            await volume.sign()
