#!/usr/bin/env python3
"""unshare -m power.py BINARY SEED SECONDS (as root, beside chaos.py)

Each node, and the programs' host, gets an ext4 file system of its own on a loop device. Those lose
power (unsynced writes are dropped), hang, and fill up. The record is judged by chaos.py's checker.
Exits 0 only if all held.

POWER_DORMANT=1100000 first fills the cell with that many records, so that its nodes keep files of
records (from 65,536) and pace their drains (from 1,048,577). Half of the faults are then rejoins
from old disks, during or after which every node loses power. Each record must be listed exactly
once after each such recovery. That needs about 5 GB of disk.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import pathlib
import random
import shutil
import signal
import struct
import subprocess
import sys
from asyncio import sleep
from collections.abc import Sequence

from chaos import (
    FOLLOW,
    Chaos,
    Fleet,
    Kv,
    Limiter,
    Sql,
    Stuck,
    Tenant,
    Vault,
    check,
    confirmed,
    now,
)

FREEZE, THAW, SHUTDOWN, NO_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
DORMANT = int(os.environ.get("POWER_DORMANT", 0))
SIZE, FILLER = ("6000M", "6100M") if DORMANT else ("500M", "600M")


def control(path: pathlib.Path, request: int, value: int = 0) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(file, request, struct.pack("I", value))
    finally:
        os.close(file)


class Mounted(Fleet):
    def path(self, name: str) -> pathlib.Path:
        return self.root / f"{name}.fs"

    def mount(self, name: str) -> None:
        subprocess.run(
            ["mount", "-o", "loop", f"{self.path(name)}.img", self.path(name)], check=True
        )

    def new_disk(self) -> pathlib.Path:
        (disk := self.path("host") / f"disk-{next(self.serial)}").mkdir()
        control(self.path("host"), FREEZE)
        control(self.path("host"), THAW)
        return disk

    async def found(self) -> None:
        for name in [*self.nodes, "host"]:
            self.path(name).mkdir()
            subprocess.run(
                ["mkfs.ext4", "-q", "-m0", f"{self.path(name)}.img", SIZE],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            self.mount(name)
            (self.path(name) / "data").mkdir()
            (self.root / f"{name}.data").symlink_to(self.path(name) / "data")
            control(self.path(name), FREEZE)
            control(self.path(name), THAW)
        await super().found()

    async def remount(self, names: Sequence[str]) -> None:
        for name in names:
            for _ in range(200):
                if (
                    subprocess.run(
                        ["umount", self.path(name)], stderr=subprocess.DEVNULL
                    ).returncode
                    == 0
                ):
                    break
                await sleep(0.02)
            else:
                raise Stuck(f"{name} stays busy")
            self.mount(name)

    async def __aexit__(self, *_: object) -> None:
        for name in [*self.nodes, "host"]:
            with contextlib.suppress(OSError):
                control(self.path(name), THAW)
        await super().__aexit__()
        for name in [*self.nodes, "host"]:
            subprocess.run(["umount", "-l", self.path(name)])


async def main(binary: str, seed: int, seconds: float) -> bool:
    rng = random.Random(seed)
    async with Mounted(binary, {"a": (rng.choice([3, 5]), 0)}, proxied="a") as fleet:
        chaos, seats = Chaos(fleet, seed), fleet.seats["a"]
        for n, make in enumerate(
            [lambda r: Kv(r, 100)] * 3
            + [lambda r: Kv(r, 8000), lambda r: Kv(r, 1 << 20), Limiter, Vault, Sql]
        ):
            await chaos.hire("serve", make(random.Random(f"{seed}/{n}")), "a", ["h1"])
        await fleet.sign_all()
        known = set()

        async def recount() -> None:
            listed = await fleet.census("a")
            if (missing := len(known - set(listed))) or len(set(listed)) < len(listed):
                chaos.findings.append(
                    f"records: {missing} of {len(known)} are gone, and "
                    f"{len(listed) - len(set(listed))} are listed twice"
                )
            known.update(listed)

        if DORMANT:
            await fleet.fill("a", DORMANT)
            await recount()
            if len(known) < DORMANT:
                raise Stuck(f"only {len(known)} records are listed")
        deadline, running = now() + seconds, {}

        async def revive(tenant: Tenant) -> None:
            if tenant not in running or not running[tenant].alive:
                running[tenant] = tenant.load(await tenant.launch())

        async def cut(nodes: Sequence[str], host: bool) -> None:
            for it in running.values():
                it.record["harmed"] |= host
            if rng.random() < 0.3:  # Otherwise the cut falls in the middle of syncs.
                await fleet.freeze(nodes)
                await asyncio.gather(*(it.pause() for it in running.values() if host and it.alive))
            for name in nodes + ["host"] * host:
                control(fleet.path(name), SHUTDOWN, NO_FLUSH)
            await asyncio.gather(
                fleet.power_off(nodes), *(it.kill() for it in running.values() if host)
            )
            await fleet.remount(nodes + ["host"] * host)

        async def apply() -> None:
            await fleet.tool("recover apply", wanted=6)
            await fleet.roots_sign("mesh/cells/a/confirmation.json")
            await fleet.tool("recover apply")

        while now() < deadline:
            await asyncio.gather(*map(revive, chaos.tenants))
            await sleep(rng.uniform(0, 0.4))
            few = await chaos.minority("a")
            most = [it for it in seats if it not in few]
            how = rng.choice(
                [
                    "host",
                    "host",
                    "cell",
                    "all",
                    "all",
                    "mid_swap",
                    "lagging",
                    "after_apply",
                    "few",
                    "hang_few",
                    "hang_most",
                    "fill_few",
                ]
            )
            if DORMANT and rng.random() < 0.5:
                how = "old_disks"
            if how == "old_disks":
                await chaos.back_up(seats)
                if rng.random() < 0.7:
                    await fleet.fill("a", len(known) + rng.choice([3000, 70000]))
                    await recount()
                for _ in range(rng.randint(1, 3)):
                    await fleet.power_off(few := await chaos.minority("a"))
                    for it in few:
                        for file in list((data := fleet.path(it) / "data").iterdir()):
                            file.unlink()
                        await asyncio.to_thread(
                            shutil.copytree, fleet.root / f"{it}.old", data, dirs_exist_ok=True
                        )
                        await asyncio.to_thread(
                            lambda it=it: (
                                control(fleet.path(it), FREEZE),
                                control(fleet.path(it), THAW),
                            )
                        )
                        chaos.count(
                            "rejoins_with_records"
                            if any(data.glob("*.records"))
                            else "rejoins_without_records"
                        )
                    await fleet.power_on(few)
                    await sleep(0.1)
                if whole := rng.random() < 0.5:
                    await fleet.healthy("a")  # Then the logs of those that rejoined must do.
                else:
                    await sleep(rng.uniform(0, 2))
                absent = rng.sample([it for it in seats if it not in few], len(few) * whole)
                with chaos.trouble("a", "recovery"):
                    await cut(seats, rng.random() < 0.5)
                    with chaos.outage("a", "lost"):
                        await fleet.plan("a", absent)
                    await apply()
                    await fleet.power_on(absent)
                    await fleet.healthy("a")
                    await asyncio.wait([it.reader for it in running.values()], timeout=FOLLOW)
                await recount()
            elif how == "host":
                await cut([], True)
            elif how == "few":
                await cut(few, rng.random() < 0.5)
                await fleet.power_on(few)
            elif how.startswith("hang"):
                with chaos.trouble("a", "trouble" if how == "hang_most" else "nothing"):
                    await asyncio.gather(
                        *(
                            asyncio.to_thread(control, fleet.path(it), FREEZE)
                            for it in (few if how == "hang_few" else most)
                        )
                    )
                    await sleep(0.1)
                    with chaos.outage("a", "no disks" if how == "hang_most" else "nothing"):
                        await sleep(1.5)
                    for it in few if how == "hang_few" else most:
                        control(fleet.path(it), THAW)
                    await fleet.healthy("a")
            elif how == "fill_few":
                for it in few:
                    subprocess.run(
                        ["fallocate", "-l", FILLER, fleet.path(it) / "filler"],
                        stderr=subprocess.DEVNULL,
                    )
                await sleep(0.3)
                fleet.signal(few, signal.SIGKILL)
                await sleep(0.7)
                for it in few:
                    (fleet.path(it) / "filler").unlink()
                    subprocess.run(["sync", "-f", fleet.path(it)])
            else:
                with chaos.trouble("a", "recovery"):
                    if how == "mid_swap":
                        fleet.signal(few, signal.SIGKILL)
                        await sleep(rng.uniform(0, 0.2))
                    if how == "lagging":
                        await fleet.net("a", "rules", {f"{a}>{b}": -1 for a in seats for b in few})
                        await sleep(0.3)
                    await cut(seats, (how != "cell" and rng.random() < 0.7) or how == "all")
                    await fleet.net("a", "rules", {})
                    absent = [
                        it
                        for it in rng.sample(seats, len(few))
                        if how in ("cell", "all", "lagging") and rng.random() < 0.5
                    ]
                    with chaos.outage("a", "lost"):
                        await fleet.plan("a", absent)
                    await apply()
                    if how == "after_apply":
                        await sleep(rng.choice([0, 0, 0.1]))
                        await cut(seats, False)
                        await fleet.plan("a")
                        await apply()
                    await fleet.power_on(absent)
                    await fleet.healthy("a")
                    await asyncio.wait([it.reader for it in running.values()], timeout=FOLLOW)
            await fleet.healthy("a")
            chaos.count(how)
        await asyncio.gather(*(it.kill() for it in running.values()))
        await asyncio.gather(*(it.finish() for it in chaos.tenants))
        if DORMANT:
            await recount()
        chaos.stalls = await fleet.net("gauge", "stalls")
    broken = check(fleet.launches, chaos.events) + chaos.mishaps()
    print(*broken[:8], sep="\n")
    print("machine [stalls, longest]:", json.dumps(chaos.machine()))
    print(
        len(seats),
        "voters",
        dict(chaos.faults),
        len(fleet.launches),
        "boots,",
        sum(confirmed(c[3]) for it in fleet.launches for c in it["calls"]),
        "confirmed calls,",
        len(broken),
        "violations",
    )
    for image in fleet.root.glob("*.img"):
        image.unlink()
    if broken:
        (fleet.root / "record.json").write_text(
            json.dumps(dict(launches=fleet.launches, events=chaos.events, stalls=chaos.stalls))
        )
        print(fleet.root)
    else:
        shutil.rmtree(fleet.root)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(asyncio.run(main(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))))
