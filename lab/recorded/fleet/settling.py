"""What must hold between episodes."""

import asyncio
import contextlib
import json
from asyncio import sleep
from pathlib import Path

from fleet.machines import cells, hosts, nodes, solo
from fleet.procedures import short_of_copies, wait_for
from fleet.run import (
    HUGE,
    MIB,
    SCALE,
    enclave_of,
    listing,
    measure,
    now,
    record,
    say,
    setting,
    sh,
    tg,
    until,
    usage,
    volumes,
)


async def settle() -> bool:
    async def trouble_in(cell: str) -> str | None:
        said = (await tg("status", "--cell", cell, "--json", "--timeout", 3, check=None))[1]
        with contextlib.suppress(ValueError):
            status = json.JSONDecoder().raw_decode(said[said.index("{") :])[0]
            if status["healthy"] and all(
                it["state"] in ("voter", "spare") for it in status["nodes"]
            ):
                return None
        return (await tg("status", "--cell", cell, "--timeout", 3, check=None))[1]

    async def cell_trouble() -> str:
        return "".join([await trouble_in(it) or "" for it in cells])

    async def silent() -> str:
        return "; ".join(
            f"{it.name}: " + ", ".join(launch.describe() for launch in it.launches)
            for it in volumes
            if it.wrote < began
        )

    began = now()
    waits = await asyncio.gather(
        wait_for(silent, 120), wait_for(short_of_copies, 120), wait_for(cell_trouble, 120)
    )
    say("settled: writes in {:.1f} s, copies in {:.1f} s, the cell in {:.1f} s".format(*waits))
    measure("serves", "seconds to write again", await silent() or "all", waits[0], 120)
    measure("copies", "seconds to three copies", "all", waits[1], 120)
    measure("serves", "seconds to a healthy cell", "main", waits[2], 120)
    if max(waits) > 120:
        await sh("ls -lR host-*/disk > logs/files", check=None)
        if setting("HOLD"):
            say("holding"), await sleep(int(setting("HOLD")))
    take_measures()
    return max(waits) <= 120


def size_of(folder: str) -> float:
    total = 0
    for path in listing(folder):
        with contextlib.suppress(OSError):
            total += path.stat().st_size * (not path.name.endswith("reserve"))
    return total / MIB


def take_measures() -> None:
    for volume in volumes:
        if owner := volume.owner():
            for memory, files in map(usage, enclave_of(owner.process)):
                measure(
                    "memory",
                    "a program's MiB",
                    volume.name,
                    memory,
                    512
                    + 100 * (volume.copies == 3)
                    + 150 * (HUGE > 0 and volume.name in ("py", "sql-big")),
                )
                measure("memory", "a program's descriptors", volume.name, files, 400)
        if volume.copies == 1:
            measure(
                "space",
                "one copy's MiB",
                volume.name,
                size_of(f"{solo.disk}/{volume.name}"),
                max(400, 2.2 * volume.keys * volume.size * 0.75 / MIB),
            )
        elif "id" in volume.about:
            for host in hosts:
                claims = [
                    it["booted"] or 0 for it in record["launches"] if it["volume"] == volume.name
                ] + [it["to"] for it in record["events"] if it["what"] == "recovery"]
                rule = "takeover-space" if max(claims) > now() - 13 else "space"
                measure(
                    rule,
                    "percent of signed space",
                    f"{volume.name} on {host.name}",
                    100
                    * size_of(f"{host.disk}/store/{volume.about['id']}")
                    / (volume.space * 9 / 8 + 1),
                    100,
                )
    for machine in hosts + nodes:
        for memory, files in map(usage, machine.enclave(service := machine.units()[2])):
            measure("memory", f"a {service}'s MiB", machine.name, memory, 1024)
            measure(
                "memory", f"a {service}'s descriptors", machine.name, files, 500 + 20 * len(volumes)
            )
    if redis := next((it for it in volumes if it.kind == "redis"), None):

        def is_redis(pid: str) -> Path | bool | None:
            with contextlib.suppress(OSError):
                return (
                    "(redis-server)" in (stat := Path(f"/proc/{pid}/stat").read_text())
                    and ") Z" not in stat
                    and f"{pid} " in stat
                    and Path(f"/proc/{pid}/ns/net").readlink()
                )

        measure(
            "orphan",
            "mounted programs beyond the launches",
            "redis",
            len(
                set(
                    filter(
                        None,
                        map(is_redis, filter(str.isdigit, (it.name for it in listing("/proc")))),
                    )
                )
            )
            - len(redis.launches),
            0,
        )


async def audit() -> None:
    for volume in volumes:
        volume.audit = volume.keys
    began = now()
    await until(lambda: not any(it.audit for it in volumes), 120 * max(SCALE, 1))
    measure(
        "serves",
        "seconds to read every key",
        " ".join(it.name for it in volumes if it.audit) or "all",
        now() - began,
        120 * max(SCALE, 1),
    )


async def watch_the_clock() -> None:
    """If this machine stalls, so may an owner, and then a takeover is right."""
    while True:
        before = now()
        await sleep(0.1)
        if now() - before > 0.7:
            say(f"the driver stalled for {now() - before:.1f} s")
            record["events"].append(
                {
                    "what": "fault",
                    "name": "driver-stall",
                    "from": before,
                    "to": now(),
                    "harms": ["*"],
                }
            )
