"""The episodes that need only one cell and one group."""

import asyncio
import contextlib
import signal
from asyncio import sleep

from fleet.faults import (
    HOST_FAULTS,
    NODE_FAULTS,
    OWNER_FAULTS,
    a_while,
    fault,
    fill,
    host_fault,
    owner_fault,
    pause,
    power,
    rain,
    stall,
    zone_of,
)
from fleet.machines import Machine, cells, hosts, nodes, solo
from fleet.procedures import recover, short_of_copies, short_of_stores, wait_for
from fleet.programs import Volume
from fleet.run import measure, now, rng, send, setting, sh, span, tg, until, volumes


async def episode_zone() -> None:
    zone = rng.randrange(3)
    with span("mild"):
        await rain(
            20,
            0.9,
            [*HOST_FAULTS, *NODE_FAULTS[: rng.choice([0, 6])]],
            zone_of(zone),
            zone,
            [it for it in nodes if it.zone == zone],
            mild=True,
        )


async def episode_long() -> None:
    where = zone_of(rng.randrange(3))
    names = [
        it
        for it in [
            "pause-store",
            "stall",
            "fill",
            "fail-disk",
            "kill-agent",
            "pause-host",
            *["cut"] * 8,
        ]
        if it in setting("FAULTS", it).split(",")
    ]
    with span("mild"), fault("long", "", holds=["long"]):
        await asyncio.gather(
            *(host_fault(rng.choice(names), it, True) for it in where),
            sleep(32),
            rain(20, 4, ["kill-owner"], where, None, []),
        )


async def episode_storm() -> None:
    await rain(
        20,
        0.45,
        [*HOST_FAULTS, *OWNER_FAULTS, *NODE_FAULTS],
        hosts,
        rng.randrange(3),
        rng.sample(nodes, 2),
    )


async def episode_churn() -> None:
    zone = rng.randrange(3)
    await asyncio.gather(
        rain(20, 0.3, OWNER_FAULTS, hosts, zone, []),
        rain(
            18,
            2,
            ["kill-store", "wipe", "roll-back", "spoil", "power", "stall"],
            rng.choice([hosts, zone_of(zone)]),
            zone,
            [],
        ),
    )


async def episode_frenzy() -> None:
    async def replace(volume: Volume) -> None:
        while now() < end:
            owner = volume.owner()
            await owner_fault("rival", volume)
            await until(lambda owner=owner: volume.owner() is not owner, 3, 0.01)
            await sleep(rng.random() * life)

    end, life, zone = now() + 25, rng.choice([0.1, 0.4, 1]), rng.randrange(3)
    await asyncio.gather(
        *map(
            replace,
            rng.sample(
                large := [it for it in volumes if it.keys > 1000] or volumes, min(3, len(large))
            ),
        ),
        rain(
            rng.choice([0, 20]),
            2,
            ["kill-store", "wipe", "roll-back", "stall"],
            zone_of(zone),
            zone,
            [],
        ),
    )


async def episode_outage() -> None:
    hows = [
        f"{verb}-{where}"
        for where, verbs in dict(
            nodes="pause stop cut stall", zones="stall stop", half="stop pause cut"
        ).items()
        for verb in verbs.split()
    ]
    how, seconds, spared = (
        rng.choice(setting("OUTAGES", ",".join(hows)).split(",")),
        rng.choice([1, 2, 3, 5, 8, 14, 25, 40]),
        rng.randrange(3),
    )
    verb, kind = how.split("-")
    where = {
        "nodes": rng.sample(nodes, rng.choice([4, 6])),
        "half": rng.sample(hosts, 3),
        "zones": [it for it in hosts if it.zone != spared],
    }[kind]
    is_over = asyncio.Event()

    async def stop(machine: Machine) -> None:
        await machine.stop(machine.units()[2])
        await is_over.wait()
        await machine.start(machine.units()[2])

    async def silence(
        machine: Machine,
    ) -> None:  # Only its node or its store, and not its programs.
        await machine.filter(
            "outage",
            [
                ("input", "tcp dport {7401, 7402, 7404} drop"),
                ("output", "tcp sport {7401, 7402, 7404} drop"),
            ],
        )
        await is_over.wait()
        await machine.filter("outage", [])

    play = {
        "pause": lambda it: pause(it.enclave(it.units()[2]), is_over.wait()),
        "stop": stop,
        "cut": silence,
        "stall": lambda it: stall(it, is_over.wait()),
    }[verb]
    with fault(how, f"{' '.join(it.name for it in where)} for {seconds} s"):
        playing = asyncio.gather(*map(play, where))
        await sleep(1 if verb in ("pause", "cut") else 3)
        is_total = (kind != "half" and how not in ("stall-nodes", "cut-nodes")) or (
            how == "cut-nodes" and len(where) == 6
        )
        with (
            span(
                "outage",
                of="mesh" if kind == "nodes" else "stores",
                stops_boots=verb != "stall",
                volumes=[it.name for it in volumes if kind != "nodes" or it.cell == "main"],
            )
            if is_total
            else contextlib.nullcontext()
        ):
            for volume in rng.sample(
                copied := [it for it in volumes if it.copies == 3],
                min(len(copied), 2 * ("rival" in setting("FAULTS", "rival"))),
            ):
                await owner_fault("rival", volume)
            await sleep(seconds - 1)
        is_over.set()
        await playing


async def episode_recovery() -> None:
    others = rng.choice([[], [], [], [*hosts, solo], rng.sample(hosts, 3)])
    seconds, cell = rng.choice([0, 0, 10]), rng.choice(list(cells))
    is_pure = (
        not others and not seconds and setting("TIMEOUTS", "10") == "10"
    )  # Then every small volume's owner must carry on.
    harms = [it.name for it in volumes if it.keys > 1000] if is_pure else ["*"]
    with fault("power-all", f"the nodes and {len(others)} hosts", harms):
        await asyncio.gather(*(it.power_off() for it in cells[cell] + others))
        with span("outage", of="mesh", volumes=[it.name for it in volumes if it.cell == cell]):
            await asyncio.gather(*(it.power_on() for it in others), a_while())
    await asyncio.gather(
        recover(cell, harms),
        rain(seconds, 0.6, [*HOST_FAULTS, *OWNER_FAULTS], hosts, rng.randrange(3), []),
    )


async def episode_rolling() -> None:
    with span("mild"):
        for zone in rng.sample(range(3), 3):
            code, said = await tg(
                "stores",
                "safe-to-stop",
                *(it.name for it in zone_of(zone)),
                "--wait",
                "--timeout",
                120,
                check=None,
            )
            measure("copies", "refusals", f"safe-to-stop: {said[-300:]}", code, 0)
            if code:
                return
            with fault("replace-disks", f"zone {zone}"):
                await asyncio.gather(*(it.stop("store", by=signal.SIGKILL) for it in zone_of(zone)))
                await sh(";".join(f"rm -rf {it.disk}/store" for it in zone_of(zone)))
                await sleep(rng.choice([0, 2, 12]))
                await asyncio.gather(*(it.start("store") for it in zone_of(zone)))


async def episode_last() -> None:
    zone, copied = rng.randrange(3), [it for it in volumes if it.copies == 3]
    names = [it for it in HOST_FAULTS if it != "spoil"]
    await asyncio.gather(
        rain(rng.choice([2, 8]), 0.6, names, zone_of(zone), zone, []),
        rain(8, 0.6, ["kill-owner", "rival", "kill-store"], hosts, zone, []),
    )
    with fault("last-copy", f"zone {zone}", ["*"], ["quiet"]):
        while launches := [it for volume in copied for it in volume.launches]:
            (
                [it.doom() for it in launches],
                send([it.process.pid for it in launches], signal.SIGKILL),
            )
            await sleep(0.5)
        if rng.random() < 0.5:
            await asyncio.gather(
                *(
                    host_fault(rng.choice(["wipe", "power", "kill-store"]), it)
                    for it in zone_of(zone)
                )
            )
        for other in {0, 1, 2} - {zone}:
            code, said = await tg(
                "stores",
                "safe-to-stop",
                *(it.name for it in zone_of(other)),
                "--wait",
                "--timeout",
                120,
                check=None,
            )
            measure("copies", "refusals", f"safe-to-stop: {said[-300:]}", code, 0)
            if code:
                return
        await asyncio.gather(*(it.power_off() for it in hosts))
        await sh(";".join(f"rm -rf {it.disk}/store" for it in hosts if it.zone != zone))
    await asyncio.gather(*(it.power_on() for it in hosts))
    await rain(
        rng.choice([0, 4]), 0.3, ["kill-store", "power", "cut", "kill-owner"], hosts, None, []
    )


async def episode_spare() -> None:
    down = rng.choice([[rng.choice(hosts)], zone_of(rng.randrange(3))])
    with (
        span("mild"),
        fault("long-power", " ".join(it.name for it in down), [it.name for it in down]),
    ):
        await asyncio.gather(*(it.power_off() for it in down))
        measure(
            "spare",
            "seconds for spares to copy",
            down[0].name,
            seconds := await wait_for(short_of_copies if len(down) == 1 else short_of_stores, 120),
            120,
        )
    if len(down) == 1 and seconds <= 120:
        for zone in {0, 1, 2} - {down[0].zone}:
            await asyncio.gather(*(host_fault("wipe", it) for it in zone_of(zone)))
            measure(
                "copies",
                "seconds to three copies",
                "all",
                seconds := await wait_for(short_of_copies, 120),
                120,
            )
            if seconds > 120:
                break
    await asyncio.gather(*(it.power_on() for it in down))


async def episode_degraded() -> None:
    zone = rng.randrange(3)
    down = rng.sample(zone_of(zone), rng.choice([1, 2, 2]))
    others, names = (
        [it for it in hosts if it not in down],
        [name for name, it in HOST_FAULTS.items() if not it[2]],
    )
    with fault(
        "lose-for-good",
        " ".join(it.name for it in down),
        ["*"],
        [(it.name, part) for it in down for part in ("store", "disk", "agent")],
    ):
        await asyncio.gather(*(it.power_off() for it in down))
        await sh(";".join(f"rm -rf {it.disk}/store" for it in down))
        await rain(25, 2, OWNER_FAULTS, others, None, [])
        await rain(25, 1, [*names, "power", "power", "kill-store", *OWNER_FAULTS], others, None, [])
        await asyncio.gather(*(it.power_on() for it in down))
    await rain(5, 0.5, ["power", "kill-store", "kill-owner"], hosts, None, [])


async def episode_full() -> None:
    spared, seconds = rng.randrange(4), rng.choice([5, 15, 25])
    with fault(
        "fill-zones",
        f"all but zone {spared} for {seconds} s",
        ["*"],
        [(it.name, "disk") for it in hosts],
    ):
        await asyncio.gather(
            *(fill(it, sleep(seconds)) for it in hosts if it.zone != spared),
            rain(seconds, 1.5, ["kill-store", *OWNER_FAULTS], hosts, None, []),
        )


async def episode_half() -> None:
    down, seconds = rng.sample(hosts, 3), rng.choice([5, 15, 40])
    with fault(
        "power-half",
        f"{' '.join(it.name for it in down)} for {seconds} s",
        ["*"],
        [(it.name, part) for it in down for part in ("store", "disk", "agent")],
    ):
        await asyncio.gather(
            *(power(it, sleep(seconds)) for it in down),
            rain(seconds, 1.5, OWNER_FAULTS, hosts, None, []),
        )
