"""Drains of hosts, as docs/operate/copies.md gives them."""

import asyncio
import re
import signal
from asyncio import sleep

from fleet.faults import HOST_FAULTS, OWNER_FAULTS, fault, rain
from fleet.machines import Machine, drained, hosts
from fleet.mesh import enrol, publish, write_config
from fleet.procedures import short_of_copies, wait_for
from fleet.programs import Launch, Volume
from fleet.run import held, machines, measure, rng, send, sh, span, spawn, tg, until, volumes


def copied_volumes() -> list[Volume]:
    return [it for it in volumes if it.copies == 3]


async def begin_drain(old: Machine) -> None:
    """Plans a group with a new host in place of `old`, or with one that was drained before."""

    async def complaint() -> str | None:
        code, said = await tg("stores", "plan", check=None)
        return said if code else None

    if not (new := drained.pop(old.zone, None)) or rng.random() < 0.5:
        number = 20 + len(machines)
        await enrol(new := Machine(f"host-{number}", old.zone, 20 + number))
    new.on = False
    hosts.append(new)
    write_config(draining=old)
    measure("copies", "seconds to plan a drain", old.name, await wait_for(complaint, 120), 120)
    await publish()
    await new.power_on()
    hosts.remove(old)


async def deploy(volume: Volume) -> None:
    """Signs the volume again, and restarts most of its units."""
    await volume.sign()
    for launch in [
        it for it in volume.launches if it.host not in volume.homes or rng.random() < 0.7
    ]:
        launch.doom()
        send([launch.process.pid], signal.SIGTERM)
    for host in set(volume.homes) - set(volume.units):
        spawn(volume.unit(host))
    spawn(
        Launch(volume, rng.choice([it for it in volume.homes if it.on] or volume.homes), True).run()
    )


async def homes_without_copies() -> str:
    """A count of copies would take a spare that stands in for a home."""
    lacking = []
    for volume in copied_volumes():
        said = (await tg("volume", "copies", volume.name, "--timeout", 5, check=None))[1]
        holders = re.findall(r"^(\S+) +yes", said, re.M)
        lacking += [f"{volume.name} on {it.name}" for it in volume.homes if it.name not in holders]
    return ", ".join(lacking)


async def end_drain(old: Machine, may_return: bool = True) -> None:
    async def complaint() -> str | None:
        code, said = await tg("stores", "outdated", "--timeout", 5, check=None)
        return said if code or {it.name for it in volumes} & set(said.splitlines()) else None

    measure("copies", "seconds to move", "all", await wait_for(complaint, 120), 120)
    measure("copies", "seconds to three copies", "all", await wait_for(short_of_copies, 120), 120)
    measure(
        "homes",
        "seconds to a copy on each home",
        "all",
        await wait_for(homes_without_copies, 60),
        60,
    )
    for volume in copied_volumes():  # None of these may boot.
        for manifest in volume.manifests[-3:-1]:
            host = rng.choice([it for it in [old, *hosts] if it.on and it.name in manifest.hosts])
            spawn(Launch(volume, host, False, manifest).run())
    await sleep(6)  # Every standby with an old manifest has been restarted.
    if old.on:
        await old.power_off()
    old.on = (
        True  # Its units end. It keeps its old files, if it is ever taken back, or else loses them.
    )
    if not may_return or rng.random() < 0.5:
        await sh(f"rm -rf {old.disk}/store")
    if may_return:
        drained[old.zone] = old
    write_config()
    await publish()


async def episode_drain() -> None:
    async def steps() -> None:
        await begin_drain(old)
        if dies:
            await until(lambda: not any(it[0] == old.name for it in held), 60)
            await old.power_off()
        for volume in copied_volumes():
            await deploy(volume)

    old, dies = rng.choice(hosts), rng.random() < 0.4
    others, bad_zone = [it for it in hosts if it is not old], old.zone if dies else rng.randrange(3)
    seconds = rng.choice([0, 12])
    harms = ["*"] if seconds else [old.name]
    with span("drain"), fault("drain", f"{old.name}, {'dead' if dies else 'alive'}", harms):
        await asyncio.gather(
            steps(),
            rain(seconds, 0.7, [*HOST_FAULTS, *OWNER_FAULTS], others, bad_zone, []),
        )
        await end_drain(old)


async def episode_drains() -> None:
    """Three drains, each as soon as the tools call the last one finished."""
    for _ in range(3):
        await episode_drain()
