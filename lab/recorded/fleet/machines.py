"""Machines, each with its own network namespace and disk."""

import asyncio
import contextlib
import signal
import subprocess
from asyncio import sleep
from collections.abc import Awaitable, Hashable
from pathlib import Path
from typing import Any, TextIO

from fleet.run import (
    MIB,
    NO_FLUSH,
    SCALE,
    SHUTDOWN,
    binary,
    control,
    enclave_of,
    execute,
    family,
    listing,
    machines,
    now,
    send,
    setting,
    sh,
    spawn,
    until,
)


class Machine:
    def __init__(self, name: str, zone: int | None, number: int) -> None:
        self.name, self.zone, self.ip, self.disk = name, zone, f"10.9.0.{number}", f"{name}/disk"
        self.services, self.launches, self.wanted, self.on, self.rules, self.start_as = (
            {},
            set(),
            set(),
            True,
            {},
            "found",
        )
        self.lock = asyncio.Lock()
        machines[name] = self

    async def build(self) -> None:
        name = self.name
        Path(self.disk).mkdir(parents=True)
        await execute(
            "mount", "-t", "tmpfs", "-o", "ro", "none", self.disk
        )  # Nothing can be written while the disk is away.
        size = int(3000 * max(SCALE, 1)) if "host" in name else 500
        await sh(f"""touch {name}/net; unshare --net={name}/net true
                 mkfs.ext4 -q -m0 -J size=16 -N 20000 {name}/image {size}M
                 ip link add {name} type veth peer name eth0 netns $PWD/{name}/net
                 ip link set {name} master switch up
                 nsenter --net={name}/net sh -ec 'ip link set lo up
                     ip addr add {self.ip}/24 dev eth0; ip link set eth0 up'""")
        await self.mount()

    async def mount(self) -> None:
        await sh(
            f"loop=$(losetup -f --show {self.name}/image); mount -o discard $loop "
            f"{self.disk}; losetup -d $loop; rm -f {self.disk}/filler"
        )

    def popen(
        self, *args: object, log: TextIO, **how: Any
    ) -> Awaitable[asyncio.subprocess.Process]:
        env = {
            "PATH": setting("PATH"),
            "TALLYGUARD_MACHINE": self.name,
            "TALLYGUARD_MESH": f"{self.name}/mesh",
            "TALLYGUARD_SECRETS": f"{self.name}/secrets",
            "TALLYGUARD_LOG": setting("TALLYGUARD_LOG", "info"),
        }
        return asyncio.create_subprocess_exec(
            "nsenter",
            f"--net={self.name}/net",
            binary(),
            *map(str, args),
            env=env,
            stderr=log,
            limit=64 * MIB,
            **how,
        )

    async def start(self, *services: str) -> None:
        for service in services:
            if service not in self.wanted:
                self.wanted.add(service)
                spawn(self.keep(service, ready := asyncio.Event()))
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(ready.wait(), 10)

    async def keep(self, service: str, ready: asyncio.Event) -> None:
        self.services[service, "keeper"] = me = object()
        while service in self.wanted and self.services[service, "keeper"] is me:
            with Path(f"logs/{self.name}.{service}").open("a") as log:
                print(f"-- started at {now()}", file=log, flush=True)
                flags = ["--start", self.start_as] if service == "node" else []
                self.services[service] = process = await self.popen(
                    service, *flags, log=log, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
                )
            if service not in self.wanted or self.services[service, "keeper"] is not me:
                send([process.pid], signal.SIGKILL)
            if await process.stdout.readline():
                ready.set()
            await process.wait()
            await sleep(0.2)

    async def stop(self, *services: str, by: int = signal.SIGTERM) -> None:
        self.wanted -= set(services)
        processes = [
            it for name in services if (it := self.services.get(name)) and it.returncode is None
        ]
        pids = [pid for it in processes for pid in enclave_of(it)]
        send([it.pid for it in processes] + pids * (by == signal.SIGKILL), by)
        await until(
            lambda: (
                all(it.returncode is not None for it in processes)
                and not any(listing(f"/proc/{pid}/fd") for pid in pids)
            ),
            20,
            0.02,
        )

    def enclave(self, service: str) -> list[int]:
        return enclave_of(self.services.get(service))

    def pids(self) -> list[int]:
        return family(
            it.pid
            for it in [*self.services.values(), *(it.process for it in self.launches)]
            if getattr(it, "returncode", 0) is None
        )

    def units(self) -> list[str]:
        return (
            ["platform", "keeper", "node"]
            if self.name.startswith("node")
            else ["platform", "agent"]
            if self is solo
            else ["platform", "agent", "store"]
        )

    async def filter(self, key: Hashable, rules: list[tuple[str, str]]) -> None:
        self.rules[key] = rules
        async with self.lock:

            def text(hook: str) -> str:
                return "\n".join(
                    rule for rules in self.rules.values() for where, rule in rules if where == hook
                )

            chains = "".join(
                f"chain {hook} {{ type filter hook {hook} priority 0\n{text(hook)}\n}}\n"
                for hook in ("input", "output")
            )
            Path(f"{self.name}/rules").write_text(f"flush ruleset\ntable ip cuts {{\n{chains}}}\n")
            await execute("nsenter", f"--net={self.name}/net", "nft", "-f", f"{self.name}/rules")
        if not rules:
            self.rules.pop(key, None)

    async def power_off(self) -> None:
        self.on = False
        await self.filter(
            "power", [("input", "iifname eth0 drop"), ("output", "oifname eth0 drop")]
        )
        self.wanted.clear()
        for launch in self.launches:
            launch.doom()
        send(pids := self.pids(), signal.SIGSTOP)
        await asyncio.to_thread(control, self.disk, SHUTDOWN, NO_FLUSH)
        send(pids + self.pids(), signal.SIGKILL)
        await until(lambda: not any(listing(f"/proc/{pid}/fd") for pid in pids), 20)
        await execute("umount", "-l", self.disk)
        await self.mount()

    async def power_on(self) -> None:
        await self.filter("power", [])
        await self.start(*self.units())
        self.on = True


nodes = [Machine(f"node-{it + 1}", it % 3, it + 1) for it in range(6)]
hosts = [Machine(f"host-{it}", it % 3, 20 + it) for it in range(6)]
solo, cells = Machine("host-solo", None, 30), {"main": nodes}
drained = {}  # By zone, the last host that left it.
