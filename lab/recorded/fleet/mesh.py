"""Sets the mesh up, and keeps its config."""

import asyncio
import shutil
from pathlib import Path

from fleet.machines import Machine, cells, hosts, solo
from fleet.run import binary, machines, sh, tg

publishing = asyncio.Lock()


async def roots_sign(path: str) -> None:
    for holder in 1, 2:
        await tg("root", "sign", path, "--key", f"root-{holder}.key", "--yes")


async def publish() -> None:
    async with publishing:
        await tg("config", "export", "published", "--machine", "host-solo")
        await sh("for it in node-*/ host-*/; do rsync -r published/ ${it}mesh; done")


def cell_config(cell: str) -> str:
    return f'[[cell]]\nname = "{cell}"\n' + "".join(
        f'[[cell.seat]]\nid = {it.name[5:]}\nmachine = "{it.name}"\nzone = "zone-{it.zone}"\n'
        f'client = "{it.ip}:7401"\npeer = "{it.ip}:7402"\nmetrics = "{it.ip}:7409"\n'
        for it in cells[cell]
    )


def write_config(draining: Machine | None = None) -> None:
    Path("mesh/tallyguard.toml").write_text(
        '[node]\ndata_dir = "../disk/data"\nmanifest = "../node.manifest"\n[agent]\nlisten = '
        '"127.0.0.1:7400"\n'
        '[store]\ndir = "../disk/store"\nmetrics = "0.0.0.0:7405"\n'
        + "".join(map(cell_config, cells))
        + "".join(
            f'[[host]]\nmachine = "{it.name}"\nzone = "zone-{it.zone}"\nstore = '
            f'"{it.ip}:7404"\ncapacity = "100 GiB"\n' + "draining = true\n" * (it is draining)
            for it in hosts
        )
    )


async def enrol(machine: Machine) -> None:
    await machine.build()
    await tg(
        "machine",
        "enrol",
        machine.name,
        "--platform-root",
        "platform.key",
        "--out",
        f"{machine.name}/secrets",
    )


async def found(cell: str) -> None:
    image, seats = binary().with_name("tallyguard-node"), cells[cell]
    await tg(
        "manifest",
        "node",
        "--cell",
        cell,
        "--image",
        image,
        "--security-version",
        1,
        "--out",
        f"{cell}.manifest",
    )
    for seat in seats:
        shutil.copy(f"{cell}.manifest", f"{seat.name}/node.manifest")
    await publish()
    await asyncio.gather(*(it.start(*it.units()) for it in seats))
    await tg("cell", "propose", "--cell", cell)
    await roots_sign(f"mesh/cells/{cell}/proposal.json")
    await tg("cell", "install", "--cell", cell)
    await publish()
    for seat in seats:
        seat.start_as = "join"
    await tg("status", "--cell", cell, "--wait", check=None)
    for holder in 1, 2, 3:
        await tg("root", "enrol", "--key", f"root-{holder}.key.pub")


async def set_up() -> None:
    Path("logs").mkdir()
    await sh(
        "ip link set lo up; ip link add switch type bridge; ip addr add 10.9.0.254/24 dev "
        "switch; ip link set switch up"
    )
    for holder in 1, 2, 3:
        await tg("root", "new", f"root-{holder}.key")
    await tg("machine", "new-root", "platform.key")
    await tg(
        "init",
        "--threshold",
        2,
        "--platform-root",
        "platform.key.pub",
        *(f"--root=root-{it}.key.pub" for it in (1, 2, 3)),
    )
    await tg("signer", "new", "signing.key", "--serial", 1)
    await roots_sign("signing.key.delegation")
    for machine in machines.values():
        await enrol(machine)
    write_config()
    await tg("cell", "define", "--voters", 5)
    await found("main")
    await tg("stores", "plan")
    await tg("manifest", "store", "--image", binary(), "--security-version", 1)
    await publish()
    await asyncio.gather(*(it.start(*it.units()) for it in [*hosts, solo]))
