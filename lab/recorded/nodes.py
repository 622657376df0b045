#!/usr/bin/env python3
"""record.py with a deck for nodes, keepers and parking: delay, stalled keepers, full disks,
halts."""

import asyncio
import contextlib
import itertools
import os
import pathlib
import re
import signal
import subprocess
from asyncio import sleep
from asyncio.subprocess import PIPE
from collections.abc import AsyncIterator, Awaitable, Iterator, Sequence
from typing import Any

os.environ.setdefault("CHAOS_TIMEOUT", "10")
import record
from chaos import send_signal
from record import FREEZE, THAW, control, sh

DELAY = pathlib.Path("target/delay").resolve()


class Nodes(record.Run):
    line = None

    @contextlib.asynccontextmanager
    async def delayed(self, machines: Sequence[str], ms: int) -> AsyncIterator[None]:
        if not self.line:
            self.line = await asyncio.create_subprocess_exec(DELAY, "slow", stdin=PIPE, stdout=PIPE)
            self.fleet.children.add(self.line)
            await self.line.stdout.readline()
            sh(
                "ip link set slow up txqueuelen 20000 && ip route add default dev slow table "
                "100 && echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter && echo 0 > "
                "/proc/sys/net/ipv4/conf/slow/rp_filter"
            )
        self.events[self.current]["delay"] = [machines, ms]
        self.line.stdin.write(b"%d\n" % ms)
        await asyncio.to_thread(sh, ";".join(f"ip rule add iif v{it} table 100" for it in machines))
        yield
        self.line.stdin.write(b"0\n")
        await sleep(ms / 1000 + 0.05)
        await asyncio.to_thread(sh, ";".join(f"ip rule del iif v{it} table 100" for it in machines))

    def keepers(self, machines: Sequence[str]) -> list[int]:
        return [
            int(pid)
            for it in machines
            for info in pathlib.Path(
                f"/proc/{self.fleet.services[it, 'keeper'].pid}/fdinfo"
            ).iterdir()
            for pid in re.findall(r"^Pid:\s+(\d+)", info.read_text(), re.M)
        ]

    async def node_delay(self) -> None:
        async with self.delayed(await self.few(), self.rng.choice([20, 150, 600, 1500])):
            await self.hold(2, 4)

    async def majority_delay_term(self, how: str) -> None:
        await self.fleet.kept()
        nodes = self.fleet.nodes
        with self.trouble("a"):
            async with self.delayed(
                self.rng.choice([nodes, self.rng.sample(nodes, len(nodes) // 2 + 1)]),
                self.rng.choice([5, 30, 80, 150]),
            ):
                await sleep(1)
                await self.majority_term(how)

    async def majority_keepers_stall(self, when: str) -> None:
        """The keepers stall before the nodes park, or as they resume."""
        fleet = self.fleet
        await fleet.kept()
        pids = self.keepers(self.rng.sample(fleet.nodes, self.rng.randint(2, len(fleet.nodes))))
        with self.trouble("a"):
            for pid in pids * (when == "before"):
                send_signal(pid, signal.SIGSTOP)
            await asyncio.gather(*map(fleet.term, fleet.nodes))
            with self.outage("a"):
                await sleep(0.2)
            await asyncio.gather(*map(fleet.start_node, fleet.nodes))
            await sleep(self.rng.uniform(0, 0.3))
            for pid in pids:
                send_signal(pid, signal.SIGSTOP)
            await self.hold(*((1, 7) if when == "before" else (0.5, 1.2)))
            for pid in pids:
                send_signal(pid, signal.SIGCONT)
            await fleet.healthy()

    async def disks_full(self, many: str, then: str) -> None:
        fleet, few = self.fleet, await self.few()
        victims = few if many == "few" else [it for it in fleet.nodes if it not in few]

        def fill() -> Awaitable[object]:
            return asyncio.to_thread(
                subprocess.run,
                ";".join(
                    f"fallocate -l 1G {fleet.path(it)}/fill; dd if=/dev/zero "
                    f"of={fleet.path(it)}/fill2 bs=4k count=3000"
                    for it in victims
                ),
                shell=True,
                stderr=subprocess.DEVNULL,
            )

        with self.trouble("a", "trouble" if many == "most" or then != "stay" else "nothing"):
            if then == "parked":
                await asyncio.gather(*map(fleet.term, fleet.nodes))
            await fill()
            if then == "term":
                await sleep(2)
                await asyncio.gather(*map(fleet.term, fleet.nodes))
            if then != "stay":
                await asyncio.gather(*map(fleet.start_node, fleet.nodes))
            await self.hold(1.5, 3)
            sh(";".join(f"rm -f {fleet.path(it)}/fill {fleet.path(it)}/fill2" for it in victims))
            await fleet.healthy()

    async def majority_abort(self, how: str) -> None:
        """SIGABRT, as after a crash."""
        fleet = self.fleet
        await fleet.kept()
        with self.trouble("a"):
            if how == "full":
                await asyncio.to_thread(
                    subprocess.run,
                    ";".join(
                        f"fallocate -l 1G {fleet.path(it)}/fill; dd if=/dev/zero "
                        f"of={fleet.path(it)}/fill2 bs=4k count=3000"
                        for it in fleet.nodes
                    ),
                    shell=True,
                    stderr=subprocess.DEVNULL,
                )
                await sleep(3)
            if how == "hung":
                await asyncio.gather(
                    *(asyncio.to_thread(control, fleet.path(it), FREEZE) for it in fleet.nodes)
                )
                await sleep(1.5)
            if how == "platforms":
                await asyncio.gather(*(fleet.stop(it, "platform") for it in fleet.nodes))
            fleet.signal(fleet.nodes, signal.SIGABRT)
            await sleep(1.5)
            for it in fleet.nodes:
                sh(
                    f"rm -f {fleet.path(it)}/fill {fleet.path(it)}/fill2"
                ) if how != "hung" else control(fleet.path(it), THAW)
            await asyncio.gather(*map(fleet.start_platform, fleet.nodes * (how == "platforms")))
            await fleet.healthy()

    async def majority_silent_resume(self) -> None:
        fleet = self.fleet
        await fleet.kept()
        with self.trouble("a"):
            await asyncio.gather(*map(fleet.term, fleet.nodes))
            await fleet.cut("node", itertools.permutations(fleet.nodes, 2))
            with self.outage("a"):
                await asyncio.gather(*map(fleet.start_node, fleet.nodes))
                await sleep(0.7)
            for _ in range(8):
                await fleet.cut(
                    "node",
                    [
                        it
                        for it in itertools.permutations(fleet.nodes, 2)
                        if self.rng.random() < 0.35
                    ],
                )
                await sleep(self.rng.choice([0.05, 0.3, 1.1]))
            await fleet.cut("node")
            await fleet.healthy()

    async def majority_recover(self, how: str) -> None:
        """A recovery of a cell that parked."""
        fleet, few = self.fleet, await self.few()
        with self.trouble("a", "recovery"):
            if how == "lagging":
                await fleet.cut("node", fleet.around(few, fleet.nodes))
                await sleep(0.3)
            await asyncio.gather(*map(fleet.term, fleet.nodes))
            with self.outage("a", "lost"):
                await fleet.cut("node")
                absent = self.rng.sample([it for it in self.voters if it not in few], len(few)) * (
                    how == "lagging"
                )
                if how != "kept":
                    await asyncio.gather(
                        *(fleet.term(it, "keeper") for it in (absent or fleet.nodes))
                    )
                    await asyncio.gather(*map(fleet.start_keeper, absent or fleet.nodes))
                await asyncio.gather(
                    *(fleet.start_node(it, "recover") for it in fleet.nodes if it not in absent)
                )
                await fleet.tool(
                    f"recover plan --cell a --timeout {2 if absent else 10}"
                    + "".join(f" --without {it[1:]}" for it in absent)
                )
                await fleet.roots_sign("mesh/cells/a/proposal.json")
                await fleet.confirm("a", 30, absent)
            await fleet.insist("recover apply --cell a")
            with self.outage("a", "activated"):
                pass
            await asyncio.gather(*map(fleet.start_node, absent))
            await fleet.healthy()
            await sleep(2)

    def deck(self) -> Iterator[tuple[str, tuple[Any, ...]]]:
        cards = [
            (self.node_delay,),
            (self.majority_silent_resume,),
            (self.keeper_pause,),
            (self.zone_loss,),
            (self.node_clone,),
        ]
        cards += [
            (self.majority_delay_term, it)
            for it in ("all", "most", "killed", "lagging", "lagging_lost", "power", "old")
        ]
        cards += [(self.majority_keepers_stall, it) for it in ("before", "during")]
        cards += [
            (self.disks_full, *it)
            for it in (("few", "stay"), ("most", "stay"), ("few", "term"), ("most", "parked"))
        ]
        cards += [
            (self.majority_recover, self.rng.choice(["kept", "ended", "lagging"])),
            (self.disks_hang, "most"),
            (self.node_cut, "all", "io", "drop"),
            (self.helper_restart, "keeper", "SIGKILL"),
            (self.node_restart, "SIGTERM", "old"),
            (self.resize,),
        ]
        cards += [(self.majority_abort, it) for it in ("plain", "full", "hung", "platforms")]
        only, skip = os.environ.get("ONLY", "").split(","), os.environ.get("SKIP", "-").split(",")
        cards = [
            (name, card)
            for card in cards
            if (name := "_".join([card[0].__name__, *card[1:]]))
            and any(it in name for it in only)
            and not any(it in name for it in skip)
        ]
        return (card for _ in itertools.count() for card in self.rng.sample(cards, len(cards)))


record.Run = Nodes
if __name__ == "__main__":
    record.main()
