"""Floors and revocations, in calm and around a recovery through which owners carry on."""

import asyncio
import signal
from asyncio import sleep

from fleet.drains import begin_drain, copied_volumes, deploy, end_drain
from fleet.faults import fault
from fleet.machines import Machine, cells, hosts, solo
from fleet.procedures import recover, wait_for
from fleet.programs import Launch, versions
from fleet.run import measure, now, record, rng, send, span, spawn, tg, volumes


async def shut_out(order: list[object], whom: dict[str, object], where: list[Machine]) -> None:
    """Gives the order at a moment that is drawn. The agents on `where` may sleep through it."""

    async def complaint() -> str | None:
        code, said = await tg("order", *order, "--yes", "--timeout", 3, check=None)
        return said if code else None

    async def give() -> None:
        measure(
            "order", "seconds to give an order", str(order), await wait_for(complaint, 120), 120
        )
        record["events"].append({"what": "shut-out", "at": now(), **whom})

    when = rng.choice(["calm", "before", "pending", "pending", "after", "after"])
    cell = rng.choice(volumes).cell
    sleepers = [it.services["agent"].pid for it in where if rng.random() < 0.6] * rng.randrange(2)
    # With no sleepers, every other small volume's owner must carry on.
    harms = ["*"] if sleepers else [it.name for it in volumes if it.about["large"]]
    with fault(f"{order[0]}-{when}", " ".join(map(str, order[1:])), harms):
        if when == "calm":
            return await give()
        send(sleepers, signal.SIGSTOP)
        if when == "before":
            await give()
        await asyncio.gather(*(it.power_off() for it in cells[cell]))
        if when == "pending":
            await complaint()
            served = [it.name for it in volumes if it.cell == cell]
            record["events"].append({"what": "shut-out", "at": now(), "volumes": served, **whom})
        await recover(cell, harms)
        if when == "pending":  # The recovery alone must have brought it in.
            send(sleepers, signal.SIGCONT)
            await sleep(4)
        if when != "before":
            await sleep(rng.choice([0, 0, 0.3, 1]))
            await give()
        send(sleepers, signal.SIGCONT)
        await sleep(3)


async def episode_floor() -> None:
    """A program is signed at a higher security version, and the old one is shut out."""
    program = rng.choice(volumes).kind
    theirs = [it for it in volumes if it.kind == program]
    versions[program] += 1
    for volume in theirs:
        await volume.sign()
    order = ["program-floor", program, versions[program], "--all-cells"]
    await shut_out(order, {"program": program, "below": versions[program]}, [*hosts, solo])
    with fault("old-versions", program):
        for volume in theirs:
            if (host := rng.choice(volume.homes)).name in volume.manifests[-2].hosts:
                spawn(Launch(volume, host, False, volume.manifests[-2]).run())
        await sleep(2)
        for launch in [it for volume in theirs for it in volume.launches]:
            if launch.fields["version"] < versions[program]:
                launch.doom()
                send([launch.process.pid], signal.SIGKILL)


async def episode_revoke() -> None:
    """An owner's host is revoked, and runs on until it has been drained."""
    owners = [it.owner() for it in copied_volumes()]
    old = rng.choice([it.host for it in owners if it and it.host in hosts] or hosts)
    await shut_out(["revoke-machine", old.name], {"host": old.name}, [old])
    with span("drain"), fault("drain", f"{old.name}, revoked", [old.name]):
        for volume in copied_volumes():
            spawn(Launch(volume, old, False).run())
        await sleep(2)
        await begin_drain(old)
        for volume in copied_volumes():
            await deploy(volume)
        await end_drain(old, may_return=False)
