"""Recoveries from old disks, which lose the writes that were acked since.

Each episode makes volumes to lose, and the standing ones only read meanwhile.
"""

import asyncio
import contextlib
import signal
from asyncio import sleep

from fleet.drains import begin_drain, copied_volumes, deploy, end_drain
from fleet.faults import HOST_FAULTS, fault, rain, zone_of
from fleet.machines import Machine, cells, hosts, solo
from fleet.moves import move, other_cell
from fleet.procedures import recover
from fleet.programs import Launch, Volume
from fleet.run import (
    FREEZE,
    THAW,
    control,
    enclave_of,
    family,
    now,
    record,
    rng,
    send,
    serial,
    setting,
    sh,
    span,
    spawn,
    tg,
    until,
    volumes,
)


async def make_victim(cell: str, kind: str, copies: int) -> Volume:
    name, where = f"victim-{next(serial)}", ["--cell", cell] * (len(cells) > 1)
    if where:
        name = (await tg("volume", "name", name, *where))[1].split()[-1]
    volume = Volume(name, kind, copies, 40, 200, 60)
    volume.cell = cell
    await volume.sign("--new")
    return volume


async def copy_disks(cell: str) -> None:
    """Takes every node's disk as it is at one moment."""
    send(pids := [pid for it in cells[cell] for pid in it.enclave("node")], signal.SIGSTOP)
    await asyncio.gather(*(asyncio.to_thread(control, it.disk, FREEZE) for it in cells[cell]))
    await asyncio.gather(
        *(sh(f"cp --sparse=always {it.name}/image {it.name}/old-image") for it in cells[cell])
    )
    for node in cells[cell]:
        control(node.disk, THAW)
    send(pids, signal.SIGCONT)


async def put_disks_back(cell: str) -> None:
    await asyncio.gather(*(it.power_off() for it in cells[cell]))
    for node in cells[cell]:
        await sh(f"umount -l {node.disk}; mv {node.name}/old-image {node.name}/image")
        await node.mount()


async def give_up(volume: Volume) -> None:
    """Retires the volume while its units still try to boot it."""
    volumes.remove(volume)
    where = ["--cell", volume.cell]
    await tg("order", "retire", "--volume", volume.name, *where, "--yes", "--timeout", 30)
    record["events"].append({"what": "shut-out", "at": now(), "volumes": [volume.name]})
    for launch in volume.launches:
        launch.doom()
        send([launch.process.pid], signal.SIGKILL)
    spawn(
        Launch(
            volume, rng.choice([it for it in volume.homes if it in hosts] or [solo]), False
        ).run()
    )
    volume.homes = []


async def tempt(victims: list[Volume], old: Machine | None) -> None:
    """Gives lost volumes every chance to boot, but destroys no store's files."""
    harmless = [name for name, it in HOST_FAULTS.items() if not it[2]]
    storm = spawn(rain(rng.choice([0, 10]), 0.7, harmless, hosts, None, []))
    for _ in range(5):
        for volume in (it for it in victims if len(it.launches) < 5):
            manifest = rng.choice(volume.manifests)
            places = [
                it for it in [*hosts, old, solo] if it and it.on and it.name in manifest.hosts
            ]
            if volume.copies == 3 and places:
                spawn(Launch(volume, rng.choice(places), False, manifest).run())
        await sleep(2)
    await storm


async def episode_loss() -> None:
    """A drain may come between the copy of the disks and the recovery, or straight after that."""
    cell = rng.choice(list(cells))
    drain = rng.choice(setting("LOSS_DRAINS", "none,none,inside,after").split(","))
    old = None if drain == "none" else rng.choice(hosts)
    plans = [("kv", 3), ("sql", 3), ("kv", 3), ("kv", 3), ("kv", 1), ("kv", 3), ("kv", 1)]
    victims = [await make_victim(cell, *it) for it in plans]
    unborn = await make_victim(cell, "kv", 3)
    for volume in victims:
        volumes.append(volume)
        await volume.start()
    busy, last_writers = victims[:2] + victims[4:5], victims[2:3] + victims[6:]
    replaced, there = victims[3], [it for it in volumes if it.cell == cell]
    await until(lambda: all(it.loaded >= it.keys and it.wrote > 0 for it in victims), 30)
    await sleep(1)  # The third copies catch up.
    lagging = zone_of(rng.randrange(3)) * (rng.random() < float(setting("LOSS_LAG", 0.5)))
    if lagging and drain == "inside" and old not in lagging:
        lagging.append(old)
    moves = len(cells) > 1 and rng.random() < 0.5
    with (
        fault("loss", f"{cell}, drain {drain}, {[it.name for it in lagging]} lag", ["*"]),
        span("drain") if old else contextlib.nullcontext(),
    ):
        for volume in there:
            volume.reads_only = True
        await sleep(3)
        await asyncio.gather(*(it.stop("store") for it in lagging))
        names = [it.name for it in [*there, unborn]]
        with span("loss", volumes=names, drain=drain, lagging=bool(lagging), moves=moves) as loss:
            await copy_disks(cell)
            loss["copied"] = now()
            if drain == "inside":
                await begin_drain(old)
                for volume in victims[:2]:
                    await deploy(volume)
                await sleep(2)
                await unborn.sign()
            for group in volumes, victims, there:
                group.append(unborn)
            await unborn.start()
            sleeper = replaced.owner()
            send(asleep := family(enclave_of(sleeper.process)) if sleeper else [], signal.SIGSTOP)
            await until(lambda: replaced.owner() is not sleeper, 6)
            for volume in [*busy, replaced]:
                volume.reads_only = False
            for volume in last_writers:
                if (owner := volume.owner()) and owner.ready:
                    owner.write([(0, volume.tag())])
            await sleep(rng.choice([0.5, 2, 4]))
            await put_disks_back(cell)
        await asyncio.gather(*(it.start("store") for it in lagging))
        await recover(cell, ["*"])
        if moves:
            await move([*busy, replaced, unborn], other_cell(cell))
        send(asleep, signal.SIGCONT)
        recovered = now()
        for volume in there:
            volume.reads_only = False
        if drain == "after":
            await begin_drain(old)
        for volume in copied_volumes() if old else []:
            await deploy(volume)
        await tempt([it for it in victims if it is not victims[5]], old)
        await until(lambda: all(it.wrote > recovered for it in there if it not in victims), 40)
        await until(lambda: victims[5].wrote > recovered, 20)
        loss["silent"] = [it.name for it in there if it.wrote < recovered]
        for volume in [it for it in there if it in victims or it.wrote < recovered]:
            await give_up(volume)
        if old:
            await end_drain(old)
