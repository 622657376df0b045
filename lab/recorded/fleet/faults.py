"""Faults of hosts, owners and nodes."""

import asyncio
import contextlib
import os
import signal
from asyncio import sleep
from collections.abc import Awaitable, Hashable, Iterable, Iterator, Sequence
from pathlib import Path

from fleet.machines import Machine, hosts, nodes, solo
from fleet.programs import Launch, Volume
from fleet.run import (
    FREEZE,
    MIB,
    NO_FLUSH,
    SHUTDOWN,
    THAW,
    control,
    enclave_of,
    execute,
    family,
    held,
    listing,
    now,
    rng,
    say,
    send,
    serial,
    setting,
    sh,
    span,
    spawn,
    tg,
    volumes,
)


@contextlib.contextmanager
def fault(
    name: str, target: str, harms: Iterable[Hashable] = (), holds: Iterable[Hashable] = ()
) -> Iterator[None]:
    say("  ", name, target)
    held.update(holds)
    try:
        with span("fault", name=name, target=target, harms=list(harms)):
            yield
    finally:
        held.difference_update(holds)


def a_while() -> Awaitable[None]:
    return sleep(
        32
        if "long" in held
        else rng.choice([0.1, 0.6, 1.0, 1.3, 2, 3, 5, 8, 12]) * rng.uniform(0.8, 1.2)
    )


def store_files(host: Machine) -> list[Path]:
    return [it for folder in listing(f"{host.disk}/store") for it in listing(folder)]


async def kill_store(host: Machine) -> None:
    if rng.random() < 0.5:
        return send(host.enclave("store"), signal.SIGKILL)
    await host.stop("store", by=rng.choice([signal.SIGKILL, signal.SIGTERM]))
    await a_while()
    await host.start("store")


async def pause(pids: Sequence[int], wait: Awaitable[object] | None = None) -> None:
    send(pids, signal.SIGSTOP)
    await (wait or a_while())
    send(pids, signal.SIGCONT)


async def power(machine: Machine, wait: Awaitable[object] | None = None) -> None:
    await machine.power_off()
    await (wait or a_while())
    await machine.power_on()


async def stall(machine: Machine, wait: Awaitable[object] | None = None) -> None:
    await asyncio.to_thread(control, machine.disk, FREEZE)
    await (wait or a_while())
    control(machine.disk, THAW)


async def fill(machine: Machine, wait: Awaitable[object] | None = None) -> None:
    def take() -> None:
        with Path(machine.disk, "filler").open("ab") as file, contextlib.suppress(OSError):
            room = os.statvfs(machine.disk)
            os.posix_fallocate(
                file.fileno(), file.tell(), max(room.f_bavail * room.f_frsize - left, 4096)
            )

    left, waiting = rng.choice([0, 0, MIB, 20 * MIB]), spawn(wait or a_while())
    while not waiting.done():
        with contextlib.suppress(OSError):
            await asyncio.to_thread(take)
        await sleep(0.3)
    await execute("rm", "-f", f"{machine.disk}/filler")


async def cut(
    machine: Machine,
    others: list[Machine],
    wait: Awaitable[object] | None = None,
    how: str | None = None,
) -> None:
    """A one-way cut drops only packets with data, so that the other way still flows."""
    key, ips = next(serial), "{" + ",".join(it.ip for it in others if it is not machine) + "}"
    rules = {
        "both": [("input", f"ip saddr {ips} drop"), ("output", f"ip daddr {ips} drop")],
        "deaf": [("input", f"ip saddr {ips} ip length > 80 drop")],
        "mute": [("output", f"ip daddr {ips} ip length > 80 drop")],
        "reset": [("input", f"ip saddr {ips} ip protocol tcp reject with tcp reset")],
        "lossy": [("input", f"ip saddr {ips} numgen random mod 100 < 15 drop")],
    }
    say("     ", how := how or rng.choice(list(rules)), machine.name, *(it.name for it in others))
    await machine.filter(key, rules[how])
    with span(how):
        await (wait or a_while())
    await machine.filter(key, [])


async def stopped_or_not(host: Machine, line: str) -> None:
    if stops := rng.random() < 0.5:
        await host.stop("store", by=signal.SIGKILL)
    await sh(line, check=None)
    if stops:
        await host.start("store")


async def roll_back(host: Machine) -> None:
    await sh(f"cp -a {host.disk}/store {host.name}/old", check=None)
    await a_while()
    await stopped_or_not(
        host,
        f"rsync -a --delete {rng.choice(['', '--inplace'])} {host.name}/old/ "
        f"{host.disk}/store || true; rm -rf {host.name}/old",
    )


async def spoil(host: Machine) -> None:
    files = store_files(host)
    for path in rng.sample(files, min(len(files), rng.choice([1, 5, 20]))):
        with contextlib.suppress(OSError), path.open("r+b") as file:
            at, how = rng.randrange(path.stat().st_size or 1), rng.randrange(3)
            os.pwrite(file.fileno(), os.urandom(16), at) if how == 0 else file.truncate(
                at
            ) if how == 1 else path.unlink()
    if rng.random() < 0.3:
        send(host.enclave("store"), signal.SIGKILL)


async def fail_disk(host: Machine) -> None:
    """Every call to the disk fails, and it loses what was not synced. It is then mounted again
    under the running store."""
    await asyncio.to_thread(control, host.disk, SHUTDOWN, NO_FLUSH)
    await a_while()
    await execute("umount", "-l", host.disk)
    await host.mount()


async def restart(machine: Machine, service: str, by: int) -> None:
    await machine.stop(service, by=by)
    await a_while()
    await machine.start(service)


# What each holds, whether it may cost the host's owners their volumes, whether it destroys data,
# and how it is played
HOST_FAULTS = {
    "kill-store": ("store", False, False, kill_store),
    "pause-store": ("store", False, False, lambda host: pause(host.enclave("store"))),
    "stall": ("disk", False, False, stall),
    "fill": ("disk", False, False, fill),
    "fail-disk": ("disk", False, False, fail_disk),
    "kill-agent": ("agent", True, False, lambda host: restart(host, "agent", signal.SIGKILL)),
    "pause-host": ("store agent", True, False, lambda host: pause(host.pids())),
    "power": ("store agent disk", True, False, power),
    "cut": (
        "",
        True,
        False,
        lambda host: cut(
            host,
            rng.choice(
                [hosts, nodes, hosts + nodes, rng.sample(hosts + nodes, 5), rng.sample(hosts, 3)]
            ),
        ),
    ),
    "wipe": (
        "store disk",
        False,
        True,
        lambda host: stopped_or_not(host, f"rm -rf {host.disk}/store" + rng.choice(["", "/*"])),
    ),
    "roll-back": ("store disk", False, True, roll_back),
    "spoil": ("disk", False, True, spoil),
}
OWNER_FAULTS = ["kill-owner", "stop-owner", "pause-owner", "rival", "kill-standby"]
NODE_FAULTS = ["kill-node", "park-node", "pause-node", "cut-node", "stall-node", "power-node"]


async def host_fault(name: str, host: Machine, mild: bool = False) -> None:
    parts, harms, _, play = HOST_FAULTS[name]
    holds = [(host.name, it) for it in parts.split()]
    if not held.intersection(holds):
        with fault(
            name,
            host.name,
            [host.name] * (harms or host is solo) + ["*"] * (not mild and name != "stall"),
            holds,
        ):
            await play(host)


async def owner_fault(name: str, volume: Volume) -> None:
    if name == "rival" and volume.copies == 1:
        if solo.on and (solo.name, "disk") not in held and volume.owner():
            with fault(
                "promote", volume.name, [it.id for it in volume.launches], [(solo.name, "disk")]
            ):
                await tg(
                    "volume",
                    "promote",
                    volume.name,
                    "--disk",
                    f"{solo.disk}/{volume.name}",
                    "--timeout",
                    3,
                    check=None,
                )
        return
    if name == "rival":
        host = rng.choice(hosts)
        if host.on and len(volume.launches) < 6 and host.name in volume.manifests[-1].hosts:
            with fault(name, f"{volume.name} on {host.name}"):
                spawn(Launch(volume, host, False).run())
        return
    standbys = [it for it in volume.launches if it.fields["epoch"] is None]
    if not (
        launch := standbys and rng.choice(standbys) if name == "kill-standby" else volume.owner()
    ):
        return
    with fault(name, f"{volume.name} {launch.id} on {launch.host.name}", [launch.id]):
        if name == "pause-owner":
            return await pause(family(enclave_of(launch.process)))
        launch.doom()
        send(
            [launch.process.pid]
            if name == "stop-owner" or rng.random() < 0.3
            else enclave_of(launch.process) or [launch.process.pid],
            signal.SIGTERM if name == "stop-owner" else signal.SIGKILL,
        )


async def node_fault(name: str, node: Machine) -> None:
    if (node.name, "") not in held:
        with fault(name, node.name, holds=[(node.name, "")]):
            await {
                "kill-node": lambda: restart(node, "node", signal.SIGKILL),
                "park-node": lambda: restart(node, "node", signal.SIGTERM),
                "pause-node": lambda: pause(node.enclave("node")),
                "cut-node": lambda: cut(node, rng.sample(nodes + hosts, rng.choice([3, 12]))),
                "stall-node": lambda: stall(node),
                "power-node": lambda: power(node),
            }[name]()


async def rain(
    seconds: float,
    gap: float,
    names: list[str],
    where: list[Machine],
    bad_zone: int | None,
    weak_nodes: list[Machine],
    mild: bool = False,
) -> None:
    """Starts a fault every `gap` seconds or so, and waits until all have ended."""
    names, started, end = (
        [it for it in names if it in setting("FAULTS", it).split(",")],
        [],
        now() + seconds,
    )
    while names and now() < end:
        name = rng.choice(names)
        if name in HOST_FAULTS:
            among = (
                [it for it in where if it.zone == bad_zone]
                if HOST_FAULTS[name][2]
                else where
                + [solo] * (not mild and name in ("power", "pause-host", "stall", "kill-agent"))
            )
            started += [
                spawn(host_fault(name, it, mild))
                for it in rng.sample(among, min(len(among), rng.choice([1, 1, 2])))
            ]
        elif name in OWNER_FAULTS:
            started += [
                spawn(owner_fault(name, it))
                for it in set(
                    rng.choices(
                        volumes,
                        [1 if "small" in it.name else 3 for it in volumes],
                        k=rng.choice([1, 2, 6]),
                    )
                )
            ]
        elif weak_nodes:
            started.append(spawn(node_fault(name, rng.choice(weak_nodes))))
        await sleep(gap * 2 * rng.random())
    await asyncio.gather(*started)


def zone_of(zone: int) -> list[Machine]:
    return [it for it in hosts if it.zone == zone]
