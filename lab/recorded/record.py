#!/usr/bin/env python3
"""Usage, as root: record.py TALLYGUARD SEED SECONDS

Runs one cell under load and faults, records every call, and judges the record with judge.py and
with chaos.py's checker. Each machine has a network namespace of its own, and this process's
namespace is their router. So cuts are real: nftables drops packets under the kernel's TCP, and a
machine that loses power sends no FIN and forgets its connections. Each node and the programs' disks
have an ext4 on a loop device, which drops unsynced writes at a power cut.

  SHAPE=3,0         voters and spares (default: by the seed)
  RATE=25000        writes a second from `tallyguard bench`, or 0
  ONLY=a,b          only faults whose names contain one of these
  SKIP=a,b          none of those
  HOLD=12           how long each fault of a link lasts
  CALM=1            no faults of programs
  CHAOS_TIMEOUT=10  the programs' timeout
  TOTALS=FILE       adds this run's counts to FILE, for `judge.py FILE`

It exits 0 if every promise held, 1 if one broke, and 2 if it could not finish. The files go under
TMPDIR, and the logs and record.json stay if it fails. `judge.py record.json` judges a record again.
"""

import asyncio
import contextlib
import fcntl
import itertools
import json
import math
import os
import pathlib
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
from asyncio import sleep
from asyncio.subprocess import DEVNULL, PIPE
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Any, ClassVar

os.environ.setdefault("CHAOS_TIMEOUT", "10")
import judge
from chaos import (
    TIMEOUT,
    Chaos,
    Fleet,
    Kv,
    Limiter,
    Sql,
    Stuck,
    Tenant,
    Vault,
    check,
    end,
    now,
    send_signal,
    until_still,
)

FREEZE, THAW, SHUTDOWN, NO_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
RATE, HOLD = int(os.environ.get("RATE", 25000)), float(os.environ.get("HOLD", 0))
LOAD = f"""name = "heavy"
seed = 1
warmup_s = 0
duration_s = SECONDS
mesh = {{ nodes = 5, replicas = 5, zones = 3 }}
traffic = {{ writes_per_s = {RATE}, reads_per_s = {RATE // 10}, zipf = 0.2 }}
fault = [FAULTS]

[fleet]
programs = 3000
hosts = 30
keys_per_volume = 8
value_bytes = [32, 40]
timeout_s = 30
"""


def sh(command: str, **options: Any) -> subprocess.CompletedProcess[Any]:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL, **options)


def control(path: pathlib.Path, request: int, value: int = 0) -> None:
    if os.path.realpath(path) not in [
        line.split()[1] for line in pathlib.Path("/proc/self/mounts").read_text().splitlines()
    ]:
        raise Stuck(f"{path} is not a file system of this run")
    file = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(file, request, struct.pack("I", value))
    finally:
        os.close(file)


class Site(Fleet):
    def __init__(self, binary: str, shape: tuple[int, int]) -> None:
        super().__init__(binary, {"a": shape}, hosts=("h1", "h2"))
        self.boxes = [*self.nodes, *self.hosts, "g1", "g2", "bench"]
        self.ip = {name: f"10.9.{n}.2" for n, name in enumerate(self.boxes, 1)} | dict(
            evil="10.9.0.1", clone="10.9.0.1"
        )
        self.holders, self.cuts, self.wiring = {}, {}, asyncio.Lock()

    async def plug(self, name: str) -> None:
        """Gives the machine a new kernel's network."""
        net = self.ip[name][:-2]
        if name in self.holders:
            await asyncio.to_thread(sh, f"ip link del v{name}")
            await end(self.holders[name])
        holder = await asyncio.create_subprocess_exec(
            "unshare", "--net", "sh", "-c", "echo; exec cat", stdin=PIPE, stdout=PIPE
        )
        self.children.add(holder)
        await holder.stdout.readline()
        await asyncio.to_thread(
            sh,
            f"printf 'link add v{name} type veth peer name eth0 netns {holder.pid}\\naddr add "
            f"{net}.1/24 dev v{name}\\nlink set v{name} up\\n' | ip -b - && "
            f"printf 'link set lo up\\naddr add {net}.2/24 dev eth0\\nlink set eth0 "
            f"up\\nroute add default via {net}.1\\n' | nsenter -t {holder.pid} -n ip -b -",
        )
        self.holders[name] = holder

    async def cut(
        self,
        key: str,
        pairs: Iterable[tuple[str, str]] = (),
        match: str = "",
        verdict: str = "drop",
    ) -> None:
        """Replaces the rules that go by `key`. A pair is (from, to)."""
        self.cuts[key] = [
            f"ip saddr {self.ip[a]} ip daddr {self.ip[b]} {match} {verdict}"
            for a, b in pairs
            if a != b
        ]
        async with self.wiring:
            rules = "\n".join(itertools.chain(*self.cuts.values()))
            await asyncio.to_thread(
                sh,
                "nft -f -",
                text=True,
                input="table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain through {\n"
                f"type filter hook forward priority 0;\n{rules}\n}}\n}}\n",
            )

    def around(
        self, machines: Sequence[str], others: Sequence[str] | None = None, ways: str = "io"
    ) -> list[tuple[str, str]]:
        return [
            pair
            for a in machines
            for b in others or self.boxes
            for way, pair in (("o", (a, b)), ("i", (b, a)))
            if way in ways
        ]

    async def spawn(
        self, *words: object, on: str | None = None, **options: Any
    ) -> asyncio.subprocess.Process:
        words = list(map(str, words))
        on = on or (
            words[words.index("--machine") + 1]
            if "--machine" in words
            else "bench"
            if words[0] == "bench"
            else None
        )
        inside = ["nsenter", "-t", str(self.holders[on].pid), "-n"] if on else []
        self.children = {child for child in self.children if child.returncode is None}
        child = await asyncio.create_subprocess_exec(
            *inside, self.binary, *words, cwd=self.root, env=self.env, limit=4 << 20, **options
        )
        self.children.add(child)
        return child

    async def start(self, machine: str, service: str, flags: str = "", wait: bool = True) -> None:
        with (self.root / f"{machine}.log").open("ab") as log:
            child = await self.spawn(
                service,
                *flags.split(),
                on=machine,
                stdin=DEVNULL,
                stdout=PIPE if wait else log,
                stderr=log,
            )
        self.services[machine, service] = child
        if wait and not (await child.stdout.readline()).startswith(b"ready"):
            raise Stuck(
                f"{service} on {machine} did not start: "
                f"{(self.root / f'{machine}.log').read_text()[-300:]}"
            )

    async def term(self, machine: str, service: str = "node", number: int = signal.SIGTERM) -> None:
        if (child := self.services[machine, service]).returncode is None:
            send_signal(child.pid, number)
        try:
            await asyncio.wait_for(child.wait(), 40)
        except TimeoutError:
            raise Stuck(f"{service} on {machine} still ran 40 s after signal {number}") from None

    async def healthy(self, cell: str = "a") -> list[str]:
        deadline = now() + 60
        while True:
            code, out, _ = await self.attempt("status --mesh view-a --wait --timeout 5 --json")
            nodes = json.loads(out).get("nodes", []) if out.strip() else []
            if (
                not code
                and all(it["state"] in ("voter", "spare") for it in nodes)
                and any(it["leader"] for it in nodes)
            ):
                self.report = json.loads(out)
                return [
                    f"a{it['seat']}"
                    for it in sorted(nodes, key=lambda it: not it["leader"])
                    if it["state"] == "voter"
                ]
            if now() > deadline:
                raise Stuck(
                    "the cell did not heal in 60 s:\n"
                    + (await self.attempt("status --mesh view-a"))[1]
                )
            await sleep(0.05)

    async def kept(self) -> list[str]:
        """Waits until the cell is whole, and `status` warns of no keeper."""
        deadline = now() + 30
        while now() < deadline:
            voters = await self.healthy()
            if "keeper" not in (text := "".join((await self.attempt("status --mesh view-a"))[1:])):
                return voters
            await sleep(0.1)
        raise Stuck(f"a voter still has no keeper:\n{text}")

    def config(self, *args: Any, **options: Any) -> str:
        """Three zones."""
        return re.sub(
            r'zone = "a(\d)"',
            lambda it: f'zone = "{("east", "west", "north")[int(it[1]) % 3]}"',
            super().config(*args, **options),
        )

    def path(self, name: str) -> pathlib.Path:
        return self.root / f"{name}.fs"

    def settle(self, name: str) -> None:
        sh(f"sync -f {self.path(name)}")

    def new_disk(self, place: pathlib.Path | None = None) -> pathlib.Path:
        (disk := (place or self.root) / f"disk-{next(self.serial)}").mkdir()
        return disk

    async def found(self) -> None:
        sh(
            "ip link set lo up && ip addr add 10.9.0.1/32 dev lo && echo 1 > "
            "/proc/sys/net/ipv4/ip_forward"
        )
        await asyncio.gather(*map(self.plug, self.boxes))
        for name in [*self.nodes, "host"]:
            path = self.path(name)
            sh(
                f"mkdir {path} && mkfs.ext4 -q -m0 {path}.img 450M && mount -o loop,discard "
                f"{path}.img {path} && mkdir {path}/data && sync -f {path}"
            )
            (self.root / f"{name}.data").symlink_to(path / "data")
        await super().found()

    async def black_out(self, nodes: Sequence[str]) -> None:
        await self.cut("power", self.around(nodes))
        await asyncio.gather(
            *(asyncio.to_thread(control, self.path(it), SHUTDOWN, NO_FLUSH) for it in nodes)
        )
        await self.power_off(nodes)
        await asyncio.gather(*map(self.remount, nodes), *map(self.plug, nodes))

    async def remount(self, name: str) -> None:
        for _ in range(300):
            if (
                await asyncio.to_thread(
                    subprocess.run, ["umount", self.path(name)], stderr=subprocess.DEVNULL
                )
            ).returncode == 0:
                return await asyncio.to_thread(
                    sh, f"mount -o loop,discard {self.path(name)}.img {self.path(name)}"
                )
            await sleep(0.03)
        raise Stuck(f"{name} stays busy")

    async def __aexit__(self, *_: object) -> None:
        for name in [*self.nodes, "host"]:
            with contextlib.suppress(OSError):
                if os.path.ismount(self.path(name)):
                    control(self.path(name), THAW)
        await super().__aexit__()
        for name in [*self.nodes, "host"]:
            subprocess.run(f"umount -l {self.path(name)}; rm -f {self.path(name)}.img", shell=True)


class Run(Chaos):
    def hold(self, *choices: float) -> Awaitable[None]:
        return sleep(HOLD or self.rng.choice(choices or (0.3, 1.3, 2, 4)))

    async def few(self) -> list[str]:
        await self.fleet.kept()
        self.events[self.current]["few"] = few = await self.minority("a")
        return few

    def swap_disk(self, machine: str, how: str) -> None:
        data = self.fleet.path(machine) / "data"
        for file in list(data.iterdir()) * (how != "kept"):
            if file.is_file():
                file.unlink()
        for file in list((self.fleet.root / f"{machine}.old").iterdir()) if how == "old" else ():
            shutil.copyfile(file, data / file.name)
        self.fleet.settle(machine)

    async def back_up(self, machines: Sequence[str], suffix: str = "old") -> None:
        for it in machines:
            await asyncio.to_thread(
                subprocess.run,
                f"rm -rf {it}.{suffix}; mkdir {it}.{suffix}; find {it}.data/ -type f -exec cp "
                f"--sparse=always -t {it}.{suffix} {{}} +",
                shell=True,
                cwd=self.fleet.root,
                stderr=subprocess.DEVNULL,
            )
        await sleep(0.3)

    # ---- a minority, or a relay: no call may fail

    async def node_signal(self, name: str) -> None:
        self.fleet.signal(await self.few(), getattr(signal, name))
        await sleep(0.5)

    async def node_pause(self) -> None:
        await self.fleet.freeze(few := await self.few())
        await self.hold()
        self.fleet.signal(few, signal.SIGCONT)

    async def node_restart(self, how: str, disk: str) -> None:
        fleet, few = self.fleet, await self.few()
        await self.back_up(few * (disk == "old"))
        if how == "power":
            await fleet.black_out(few)
        else:
            await asyncio.gather(*(fleet.term(it, "node", getattr(signal, how)) for it in few))
        await self.hold(0.1, 0.5, 3.5)
        await asyncio.gather(*(asyncio.to_thread(self.swap_disk, it, disk) for it in few))
        await fleet.cut("power")
        await (
            fleet.power_on(few) if how == "power" else asyncio.gather(*map(fleet.start_node, few))
        )

    async def helper_restart(self, service: str, name: str) -> None:
        fleet = self.fleet
        await fleet.kept()
        for it in self.rng.sample(fleet.nodes, self.rng.randint(1, len(fleet.nodes))):
            await fleet.term(it, service, getattr(signal, name))
            await (fleet.start_keeper if service == "keeper" else fleet.start_platform)(it)
        await sleep(0.6)

    async def keeper_pause(self) -> None:
        """A minority's keepers are paused, and their nodes are stopped by SIGTERM."""
        fleet, few = self.fleet, await self.few()
        pids = [
            int(pid)
            for it in few
            for info in pathlib.Path(f"/proc/{fleet.services[it, 'keeper'].pid}/fdinfo").iterdir()
            for pid in re.findall(r"^Pid:\s+(\d+)", info.read_text(), re.M)
        ]
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        fleet.signal(few, signal.SIGTERM)
        await self.hold()
        for pid in pids:
            send_signal(pid, signal.SIGCONT)
        await sleep(0.5)

    HOW: ClassVar = dict(
        drop=("", "drop"),
        lossy=("numgen random mod 100 < 25", "drop"),
        big=("meta length > 1400", "drop"),
        reset=("meta l4proto tcp", "reject with tcp reset"),
        udp=("meta l4proto udp", "drop"),
        tcp=("meta l4proto tcp", "drop"),
    )

    async def node_cut(self, whom: str, ways: str, how: str) -> None:
        fleet, few = self.fleet, await self.few()
        others = dict(
            all=fleet.boxes,
            peers=fleet.nodes,
            relays=[it for it in fleet.boxes if it not in fleet.nodes],
            some=fleet.boxes,
        )[whom]
        pairs = [
            it
            for it in fleet.around(few, others, ways)
            if whom != "some" or self.rng.random() < 0.3
        ]
        self.events[self.current]["pairs"] = pairs
        await fleet.cut("node", pairs, *self.HOW[how])
        await self.hold()
        await fleet.cut("node")

    async def node_throttle(self) -> None:
        few, rate = await self.few(), self.rng.choice(["200kbit", "2mbit", "8mbit"])
        self.events[self.current]["rate"] = rate
        await asyncio.to_thread(
            sh,
            ";".join(
                f"tc qdisc add dev v{it} root tbf rate {rate} burst 16k latency 300ms" for it in few
            ),
        )
        await self.hold()
        await asyncio.to_thread(sh, ";".join(f"tc qdisc del dev v{it} root" for it in few))

    async def one_way_in(self) -> None:
        """The relays reach only one voter."""
        fleet, only = self.fleet, self.rng.choice(await self.fleet.healthy())
        await fleet.cut(
            "node",
            fleet.around(
                [it for it in fleet.nodes if it != only],
                ["g1", "g2", "h2"],
                self.rng.choice(["i", "o", "io"]),
            ),
        )
        await self.hold()
        await fleet.cut("node")

    async def gateway_cut(self, whom: str, ways: str, how: str) -> None:
        fleet = self.fleet
        await fleet.cut(
            "gateway",
            fleet.around(
                [self.rng.choice(["g1", "g2"])],
                fleet.nodes if whom == "nodes" else ["h1", "bench"],
                ways,
            ),
            *self.HOW[how],
        )
        await self.hold()
        await fleet.cut("gateway")
        await sleep(1)

    async def relay_restart(self, service: str, how: str) -> None:
        fleet, machine = (
            self.fleet,
            self.rng.choice(["g1", "g2"] if service == "gateway" else ["h1", "h2"]),
        )
        if how == "pause":
            send_signal(fleet.services[machine, service].pid, signal.SIGSTOP)
            await (self.hold() if service == "gateway" else sleep(0.5))
            return send_signal(fleet.services[machine, service].pid, signal.SIGCONT)
        await fleet.cut("gateway", fleet.around([machine] * (how == "power")))
        await fleet.term(machine, service, getattr(signal, how, signal.SIGKILL))
        if how == "power":
            await fleet.plug(machine)
        await (self.hold(0.1, 1) if service == "gateway" else sleep(0.1))
        await fleet.cut("gateway")
        await fleet.start_relay(machine)

    async def disks_hang(self, many: str) -> None:
        fleet, few = self.fleet, await self.few()
        victims = few if many == "few" else [it for it in fleet.nodes if it not in few]
        with self.trouble("a", "trouble" if many == "most" else "nothing"):
            await asyncio.gather(
                *(asyncio.to_thread(control, fleet.path(it), FREEZE) for it in victims)
            )
            with self.outage("a", "no disks" if many == "most" else "nothing"):
                await self.hold(1, 2)
            for it in victims:
                control(fleet.path(it), THAW)
            await fleet.healthy()

    async def host_power(self) -> None:
        """The steady programs' disk loses its unsynced writes, and they die."""
        async with self.host_is_up:
            while self.host_is_up.users:
                await sleep(0.01)
            running = [it for tenant in self.steady for it in tenant.running if it.alive]
            for it in running:
                it.record["harmed"] = True
            await asyncio.to_thread(control, self.fleet.path("host"), SHUTDOWN, NO_FLUSH)
            await asyncio.gather(*(it.kill() for it in running))
            await self.fleet.remount("host")

    async def tolerated(self) -> None:
        """Kills as many voters as `status` allows, as soon as it allows any, again and again."""
        fleet, stop = self.fleet, now() + 4
        while now() < stop:
            report = json.loads((await fleet.attempt("status --mesh view-a --json"))[1])
            voters = [f"a{it['seat']}" for it in report["nodes"] if it["state"] == "voter"]
            if count := judge.find(report["cells"][0], "failures_tolerated"):
                pids = fleet.enclaves(self.rng.sample(voters, min(count, len(voters))))
                for pid in pids:
                    send_signal(pid, signal.SIGKILL)
                await until_still(pids)
                self.count("kills_by_failures_tolerated")

    async def zone_loss(self) -> None:
        """A zone's nodes and a gateway lose power together, for long enough that a spare must step
        in."""
        await self.fleet.kept()
        fleet, zone = self.fleet, self.rng.randrange(3)
        dark, gateway = (
            [it for it in fleet.nodes if int(it[1:]) % 3 == zone],
            self.rng.choice(["g1", "g2"]),
        )
        async with self.relays_are_up:
            await asyncio.gather(
                fleet.black_out(dark), fleet.cut("gateway", fleet.around([gateway]))
            )
            await self.hold(1, 3.2, 5)
            await asyncio.gather(fleet.cut("power"), fleet.cut("gateway"))
            await fleet.power_on(dark)

    async def node_clone(self) -> None:
        fleet, machine = self.fleet, (await self.few())[0]
        await self.back_up([machine])
        before = {it["member"] for it in fleet.report["nodes"] if it["state"] == "voter"}
        shutil.rmtree(fleet.root / "view-twin", ignore_errors=True)
        fleet.view(
            "twin",
            re.sub(
                rf"({fleet.ip[machine]}):(\d+)",
                lambda it: f"{it[1]}:{int(it[2]) + 20}",
                fleet.config(["a"]),
            ),
        )
        twin = await fleet.spawn(
            *(
                f"node --mesh view-twin --machine {machine} --data-dir {machine}.old --image "
                f"{fleet.image}"
            ).split(),
            stdout=DEVNULL,
            stderr=DEVNULL,
        )
        await sleep(2)
        await fleet.healthy()
        self.events[self.current]["same_voters"] = before == {
            it["member"] for it in fleet.report["nodes"] if it["state"] == "voter"
        }
        await end(twin)

    async def relay_reload(self) -> None:
        """The relays' configs lose and regain a seat or a gateway, or are broken."""
        fleet = self.fleet
        files = {it: fleet.root / f"view-{it}/tallyguard.toml" for it in ("g1", "g2", "h1", "h2")}
        texts = {it: file.read_text() for it, file in files.items()}
        for last in (False, False, True):
            for name, file in files.items():
                gone = self.rng.choice(["g1", "g2"] if name == "h1" else fleet.nodes)
                text = (
                    texts[name]
                    if last
                    else "[["
                    if name[0] == "g" and self.rng.random() < 0.2
                    else texts[name].replace(f'"{fleet.ip[gone]}:220', f'"{fleet.ip[gone]}:230')
                )
                file.with_suffix(".new").write_text(text)
                file.with_suffix(".new").rename(file)
            await sleep(1.2)

    async def rotating_cut(self) -> None:
        """One minority is away for long. As it comes back another goes, so it must serve while far
        behind."""
        fleet, voters = self.fleet, await self.fleet.healthy()
        with self.trouble("a", "trouble" if len(voters) < len(fleet.nodes) else "nothing"):
            for seconds in (self.rng.choice([2, 25]), 3, 1.5, 3):
                few, voters = (
                    voters[: len(voters) // 2],
                    voters[len(voters) // 2 :] + voters[: len(voters) // 2],
                )
                await fleet.cut("node", fleet.around(few))
                await sleep(seconds)
            await fleet.cut("node")

    async def resize(self) -> None:
        fleet = self.fleet
        if len(fleet.nodes) >= 5:
            before = len(await fleet.healthy())
            for count in (8 - before, before):
                await fleet.insist(f"order voters {count} --cell a")
                await fleet.healthy()

    # ---- a majority: calls may wait or fail, and the cell must come back by itself

    async def majority_pause(self) -> None:
        await self.freeze_majority("a")

    async def majority_flicker(self) -> None:
        await self.flicker("a")

    async def majority_cut(self, how: str) -> None:
        fleet, seats = self.fleet, self.rng.sample(self.fleet.nodes, len(self.fleet.nodes))
        with self.trouble("a"):
            for _ in range(12 * (how == "scramble")):
                await fleet.cut(
                    "node",
                    [it for it in itertools.permutations(seats, 2) if self.rng.random() < 0.25],
                )
                await sleep(self.rng.choice([0.02, 0.1, 0.4, 1.1]))
            await fleet.cut(
                "node",
                (itertools.combinations if how == "one_way" else itertools.permutations)(seats, 2),
            )
            with self.outage("a"):
                await self.hold(0.5, 1.5, 3.5)
            await fleet.cut("node")
            await fleet.healthy()

    async def majority_term(self, how: str) -> None:
        fleet, few = self.fleet, await self.few()
        most = [it for it in fleet.nodes if it not in few]

        async def later(job: Callable[..., Any], machine: str, longest: float) -> None:
            await sleep(self.rng.uniform(0, longest))
            await job(machine)

        await self.back_up(dict(old=few, most_old=most).get(how, ()))
        with self.trouble("a"):
            if how in ("lagging", "lagging_lost"):  # Only a bare majority has the last writes.
                await fleet.cut("node", fleet.around(few, fleet.nodes))
                await sleep(self.rng.choice([0.05, 0.4]))
            if how == "power":
                await fleet.black_out(few)
            if how == "killed":
                await asyncio.gather(*(fleet.stop(it, "node") for it in few))
            lost = self.rng.sample([it for it in most if it in self.voters], len(few)) * (
                how == "lagging_lost"
            )
            victims = most if how in ("most", "power") else fleet.nodes
            spread = self.rng.choice([0, 0.02, 0.3])
            await asyncio.gather(
                *(
                    fleet.stop(it, "node") if it in lost else later(fleet.term, it, spread)
                    for it in victims
                )
            )
            with self.outage("a"):
                await fleet.cut("node")
                await fleet.cut("power")
                for it in few * (how in ("old", "empty")):
                    self.swap_disk(it, how)
                if how == "most_old":  # The cell must stay closed until the true disks are back.
                    await self.back_up(most, "true")
                    for it in most:
                        self.swap_disk(it, "old")
                    await asyncio.gather(*map(fleet.start_node, victims))
                    await sleep(4)
                    await asyncio.gather(*map(fleet.term, victims))
                    for it in most:
                        sh(f"rm -r {it}.old; mv {it}.true {it}.old", cwd=fleet.root)
                        self.swap_disk(it, "old")
            spread = self.rng.choice([0, 0.1, 1.5])
            await asyncio.gather(
                *(later(fleet.start_node, it, spread) for it in victims),
                fleet.power_on(few * (how == "power")),
            )
            await fleet.healthy()

    async def majority_lost(self, how: str) -> None:
        """It must stay closed until it is recovered, and then lose nothing."""
        fleet, few = self.fleet, await self.few()
        with self.trouble("a", "recovery"):
            if how == "lagging":
                await fleet.cut("node", fleet.around(few, fleet.nodes))
                await sleep(0.3)
            await fleet.black_out(fleet.nodes)
            with self.outage("a", "lost"):
                await fleet.cut("node")
                await fleet.cut("power")
                if how == "restarted":
                    await fleet.power_on(fleet.nodes)
                    await asyncio.gather(sleep(2), self.host_power())
                    await fleet.power_off(fleet.nodes)
                absent = self.rng.sample([it for it in self.voters if it not in few], len(few)) * (
                    how != "restarted"
                )
                await fleet.plan("a", absent)
                await fleet.confirm("a", 30, absent)
            await fleet.insist("recover apply --cell a")
            with self.outage("a", "activated"):
                pass
            await fleet.power_on(absent)
            await fleet.healthy()
            await sleep(2)

    def deck(self) -> Iterator[tuple[str, tuple[Any, ...]]]:
        cards = [(self.node_signal, it) for it in ("SIGKILL", "SIGTERM")]
        cards += [
            (self.node_restart, *it)
            for it in itertools.product(("SIGKILL", "SIGTERM", "power"), ("kept", "old", "empty"))
        ]
        cards += [(self.node_restart, "SIGINT", "kept")]
        cards += [
            (self.helper_restart, *it)
            for it in itertools.product(("keeper", "platform"), ("SIGKILL", "SIGTERM"))
        ]
        cards += [
            (it,)
            for it in (
                self.node_pause,
                self.keeper_pause,
                self.node_throttle,
                self.one_way_in,
                self.host_power,
                self.host_power,
                self.tolerated,
                self.resize,
                self.zone_loss,
                self.node_clone,
                self.relay_reload,
                self.rotating_cut,
                self.majority_pause,
                self.majority_flicker,
            )
        ]
        cards += [
            (self.node_cut, *it, "drop")
            for it in itertools.product(("all", "peers", "relays"), ("i", "o", "io"))
        ]
        cards += [
            (self.node_cut, whom, "io", how)
            for whom in ("peers", "relays")
            for how in ("lossy", "big", "reset")
        ] + [(self.node_cut, "some", "io", "drop")]
        cards += [
            (self.gateway_cut, whom, ways, how)
            for whom, ways, how in (
                ("nodes", "io", "drop"),
                ("nodes", "i", "drop"),
                ("nodes", "io", "lossy"),
                ("nodes", "io", "big"),
                ("hosts", "io", "drop"),
                ("hosts", "o", "udp"),
                ("hosts", "io", "tcp"),
                ("hosts", "io", "lossy"),
                ("hosts", "io", "big"),
            )
        ]
        cards += [
            (self.relay_restart, *it)
            for it in itertools.product(("agent", "gateway"), ("SIGKILL", "SIGTERM", "pause"))
        ]
        cards += [
            (self.relay_restart, "gateway", "power"),
            (self.disks_hang, "few"),
            (self.disks_hang, "most"),
        ]
        cards += [(self.majority_cut, it) for it in ("both", "one_way", "scramble")]
        cards += [
            (self.majority_term, it)
            for it in (
                "all",
                "most",
                "old",
                "empty",
                "killed",
                "power",
                "lagging",
                "lagging_lost",
                "most_old",
            )
        ]
        cards += [(self.majority_lost, it) for it in ("restarted", "absent", "lagging")]
        only, skip = os.environ.get("ONLY", "").split(","), os.environ.get("SKIP", "-").split(",")
        cards = [
            (name, card)
            for card in cards
            if (name := "_".join([card[0].__name__, *card[1:]]))
            and any(it in name for it in only)
            and not any(it in name for it in skip)
        ]
        return (card for _ in itertools.count() for card in self.rng.sample(cards, len(cards)))

    async def strike(self) -> None:
        await sleep(4)
        for name, (fault, *how) in self.deck():
            if now() > self.deadline - 3:
                return
            self.voters, self.current = await self.fleet.healthy(), None
            with self.event("fault", name=name, cells=["a"], clock=time.strftime("%T")) as event:
                self.current = len(self.events) - 1
                async with (
                    self.relays_are_up
                    if name.startswith(("gateway", "relay", "one_way"))
                    else contextlib.nullcontext()
                ):
                    await fault(*how)
                event["undone"] = now()
                event["voters"] = len(await self.fleet.healthy())
            self.count(name)
            await sleep(0.5)

    async def strike_relays(self) -> None:
        """These take no turns with the nodes' faults."""
        while now() < self.deadline - 5 and not os.environ.get("ONLY"):
            await sleep(self.rng.uniform(1, 4))
            async with self.relays_are_up:
                await self.relay_restart(
                    service := self.rng.choice(["agent", "gateway"]),
                    how := self.rng.choice(["SIGKILL", "SIGTERM", "pause"]),
                )
            self.count(f"relay_restart_{service}_{how}")

    async def doze(self, tenant: Tenant) -> None:
        """Each volume is written, and left for long enough that its tip is swept. Its last disk but
        one must then be refused."""
        olds = {}
        for volume in itertools.cycle(tenant.spare):
            tenant.volume = volume
            if now() > self.deadline:
                return
            if tenant.volume not in tenant.disks:
                tenant.disks[tenant.volume] = self.fleet.new_disk()
            if old := olds.pop(tenant.volume, None):
                await tenant.probe(old, "refused")
            owner = await tenant.launch(keep=False)
            old = await tenant.copy(tenant.disk)
            if ((await owner.ask([tenant.client.write()]))[0] or {}).get("ok"):
                olds[tenant.volume] = old
            await owner.kill()
            self.count("idle_then_rolled_back")
            await sleep(0.3)

    async def bench(self) -> None:
        """The high rate. Its own checks count, and judge.py reads its report."""
        kinds = [
            'kind = "program-clone", programs = 40, clones = 3',
            'kind = "program-pause", programs = 40, for_s = 2',
            'kind = "program-crash", programs = 100, for_s = 0.1',
            'kind = "program-rollback", programs = 30, for_s = 0.5',
        ]
        while RATE and (seconds := min(40, int(self.deadline - now()) - 5)) > 8:
            faults = ", ".join(
                f"{{ at_s = {at}, {kinds[at % 4]} }}" for at in range(2, seconds - 3)
            )
            (self.fleet.root / "load.toml").write_text(
                LOAD.replace("SECONDS", str(seconds)).replace("FAULTS", faults)
            )
            child = await self.fleet.spawn(
                *(
                    "bench load.toml --mesh view-bench --platform-root platform.key "
                    "--signing-key signing.key "
                    f"--run load{len(self.benches)} --dir . --threads 2 --json"
                ).split(),
                stdout=PIPE,
                stderr=PIPE,
            )
            start, talking = now(), asyncio.ensure_future(child.communicate())
            while (
                not talking.done()
                and now() < self.deadline + 40
                and not any(
                    it["what"] == "recovery" and start < it["end"] < math.inf for it in self.events
                )
            ):
                await sleep(0.2)
            await end(child)
            out, err = await talking
            self.benches.append(
                dict(
                    json.loads(out) if out.strip() else dict(message=err.decode()[-100:]),
                    start=start,
                    end=now(),
                )
            )
            await sleep(0.5)

    async def serve(self, tenant: Tenant) -> None:
        while now() < self.deadline:
            async with self.host_is_up:
                pass
            async with self.host_is_up.shared():
                owner = await tenant.launch(timeout=TIMEOUT)
            tenant.running[:] = [owner]
            owner.record["steady"] = True
            tenant.load(owner, 1, [0.01])
            await tenant.outlast(owner)

    async def inspect(self) -> None:
        while now() < self.deadline:
            volume = self.rng.choice(self.tenants).volume
            with self.event("inspect", volume=volume) as event:
                code, out, _ = await self.fleet.attempt(
                    f"volume inspect {volume} --json --timeout 2"
                )
                event["counter"] = None if code else json.loads(out).get("counter")
            if self.rng.random() < 0.1:
                with self.event("list") as event:
                    code, out, _ = await self.fleet.attempt("volume list --json --timeout 5")
                    event["listed"] = (
                        None
                        if code
                        else re.findall(r'"volume": ?"((?:kv|sql|vault|limiter)-[^"]+)"', out)
                    )
            await sleep(0.25)

    async def run(self, seconds: float) -> None:
        rngs = (random.Random(f"{self.seed}/{n}") for n in itertools.count())
        small, limiter, vault, sql = (
            lambda: Kv(next(rngs), 100, 8),
            lambda: Limiter(next(rngs)),
            lambda: Vault(next(rngs)),
            lambda: Sql(next(rngs)),
        )
        self.host_is_up, self.relays_are_up, roles = Gate(), asyncio.Lock(), [self.strike_relays]
        for client, host in zip((small, small, limiter, vault, sql), itertools.cycle(("h1", "h2"))):
            await self.hire("serve", client(), "a", [host])
            tenant = self.tenants[-1]
            tenant.disks[tenant.volume] = self.fleet.new_disk(self.fleet.path("host"))
            roles.append(lambda tenant=tenant: self.serve(tenant))
        self.steady = list(self.tenants)
        self.fleet.settle("host")
        for role, client in [
            ("attack", small),
            ("attack", limiter),
            ("duel", small),
            ("duel", vault),
            ("nap", small),
            ("idle", small),
        ] * (not os.environ.get("CALM")):
            roles.append(
                await self.hire(role, client(), "a", hostility=0.4 * (role in ("attack", "duel")))
            )
        await self.fleet.enlist("kv", sleepers := [f"kv-dozing-{n}" for n in range(90)], "a")
        roles.append(lambda: self.doze(Tenant(self, small(), sleepers, ("h1", "h2"), 0)))
        for volume in sleepers:
            self.home[volume], self.visited[volume] = "a", {"a"}
        await self.fleet.sign_all()
        self.seconds, self.deadline = seconds, now() + seconds
        self.background(
            *(role() for role in roles),
            self.strike(),
            self.bench(),
            self.watch_status("a"),
            self.inspect(),
        )
        while self.tasks and not self.errors:
            if now() > self.deadline + 90:
                raise Stuck("a call or a command has hung")
            await sleep(0.1)
        if self.errors:
            raise self.errors[0]
        await self.fleet.healthy()
        await asyncio.gather(*(tenant.finish() for tenant in self.tenants))
        for tenant in self.steady:
            (self.fleet.root / tenant.disk.name).symlink_to(tenant.disk)
        await self.ask_tools()
        self.findings += await asyncio.to_thread(self.leaks)


class Gate(asyncio.Lock):
    """Boots share it, and a power cut of their disk takes it alone."""

    users = 0

    @contextlib.asynccontextmanager
    async def shared(self) -> AsyncIterator[None]:
        self.users += 1
        yield
        self.users -= 1


async def play(binary: str, seed: int, seconds: float) -> tuple[Run, str | None]:
    shape = (
        tuple(map(int, os.environ["SHAPE"].split(",")))
        if "SHAPE" in os.environ
        else [(3, 0), (5, 0), (5, 1)][seed % 3]
    )
    Run.CELLS = {"a": shape}
    async with Site(binary, shape) as fleet:
        run, stuck = Run(fleet, seed), None
        try:
            await run.run(seconds)
        except Exception:
            stuck = traceback.format_exc(limit=-4) + str(
                [it for it in run.events if it["what"] == "fault"][-2:]
            )
        finally:
            for task in list(run.tasks):
                task.cancel()
            await sleep(0.1)
            run.stalls = await fleet.net("gauge", "stalls")
    return run, stuck


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    if os.environ.get("RECORD_INSIDE") != str(os.getpid()):
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
            dict(os.environ, RECORD_INSIDE=str(os.getpid())),
        )
    sh("ip link set lo up")
    run, stuck = asyncio.run(play(sys.argv[1], int(sys.argv[2]), float(sys.argv[3])))
    launches = [
        dict(it, gone=it.get("gone", math.inf), exit=it.get("exit")) for it in run.fleet.launches
    ]
    second = check(launches, run.events) + run.mishaps()
    if stuck:
        second = [
            it
            for it in second
            if it.split(":")[0] not in ("reasons", "honest boot") or "got {" in it
        ]
    record = dict(
        launches=launches,
        events=run.events,
        benches=run.benches,
        stalls=run.stalls,
        faults=run.faults,
        shape=Run.CELLS["a"],
        timeout=TIMEOUT,
    )
    broken = judge.report(record, os.environ.get("TOTALS"), doctor=not stuck)
    print(
        "chaos.py's checker:", len(second), "violations", *second[:8], sep="\n  " if second else " "
    )
    print("machine [stalls, longest]:", run.machine(), *[stuck] * bool(stuck))
    if broken or second or stuck or os.environ.get("KEEP"):
        (run.fleet.root / "record.json").write_text(json.dumps(record))
        subprocess.run("rm -rf disk-* *.old *.true", shell=True, cwd=run.fleet.root)
        print("the record and the logs are in", run.fleet.root)
    else:
        shutil.rmtree(run.fleet.root)
    print("BROKEN" if broken or second else "UNFINISHED" if stuck else "every promise held")
    sys.exit(1 if broken or second else 2 if stuck else 0)


if __name__ == "__main__":
    main()
