#!/usr/bin/env python3
"""Plays a hostile host from outside, and checks the record against the promises.

Usage: chaos.py BINARY SEED SECONDS

It founds three cells as docs/operate/operations.md does, runs kv, limiter, vault and sql under
pipelined load through real agents and gateways and through a hostile relay, with `tallyguard bench
--mesh` beside them, injects faults for SECONDS, heals, and judges everything that clients sent and
got back. Then it doctors that record, to show that each check can fail. It exits 0 only if every
promise held, 1 if one broke, and 2 if the run could not finish. The seed fixes the choices, but not
the timing. Setting up and judging add about 20 s. One pass through the faults takes about 100 s.
The 30 s pauses are cut short if SECONDS is under 35.

Only the standard library is needed. All traffic stays on loopback addresses that the script has
checked are free, on ports CHAOS_PORT (default 22000) and the next 40. The files go under TMPDIR,
and are kept, with the record, if the run fails. CHAOS_ONLY=a,b plays only the mesh faults whose
names contain one of those words, and CHAOS_SKIP leaves those out. CHAOS_DECK=second plays another
deck of mesh faults in place of the first, and `both` plays both: a signing key's halt orders,
repeats of a retired key's orders, overload, and two things that flap at once. Run it both as root
and as an ordinary user: the platform isolates enclaves differently, and so root's disks fail (by
the immutable flag) where an ordinary user's fill up (by a limit on file size). Nothing here drops
unsynced writes, so a missing fsync is not noticed. The line "machine" says how long this machine
itself stalled, which helps to explain a failure and excuses none.
"""

from __future__ import annotations

import asyncio
import collections
import contextlib
import ctypes
import fcntl
import hashlib
import heapq
import itertools
import json
import math
import os
import pathlib
import random
import re
import resource
import select
import shutil
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
import traceback
from asyncio import sleep
from asyncio.subprocess import DEVNULL, PIPE
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
    Sequence,
)
from typing import Any, ClassVar, Self

now = time.monotonic
TIMEOUT = int(
    os.environ.get("CHAOS_TIMEOUT", 4)
)  # How long a program waits for the mesh, in seconds.
BAD_DISK = ["missing", "stale", "forked", "corrupt"]
BUDGET, PIN = 5, "right"
ROOT = os.geteuid() == 0
NO_WRITES = "failing" if ROOT else "full"
PLANTED = "planted-plaintext"
PORT = int(os.environ.get("CHAOS_PORT", 22000))
RELAY, CLIENT, PEER, METRICS, DETOURS = PORT, PORT + 1, PORT + 2, PORT + 3, PORT + 10
THIEF, NOBODY = PORT + 4, PORT + 5
EXITS = {"unavailable": 3, "fenced": 4, "io": 1, None: None}
OPEN, UNDONE = "open transaction", "rolled back at"
MAIN_SERIAL = 1000  # The lower serials are for keys that are to be retired.
WINDOW = 16384  # How many writes an instance may number past its last ack.
GENERATION_SHIFT = 48  # A counter's bits above these count its cell's recoveries.
Fields = dict[str, Any]  # A request, a reply, a launch, an event or a record.
Call = list[Any]
Address = Sequence[str | int]
Forgery = Callable[[list[Fields], list[Fields]], str | None]
FOLLOW = 5  # A program must notice a recovery within this many seconds of its activation.


class Stuck(Exception):
    """A step that the manual says will work did not."""


# Processes and files.


def send_signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def stat_of(path: pathlib.Path | str) -> tuple[str, int]:
    """A process's or thread's state and parent."""
    try:
        state, parent = pathlib.Path(path, "stat").read_text().rpartition(")")[2].split()[:2]
        return state, int(parent)
    except (OSError, ValueError):
        return "X", 0


async def until_still(pids: Iterable[int]) -> None:
    """Returns once every thread of these processes is stopped or dead."""

    def threads(pid: int) -> list[pathlib.Path]:
        with contextlib.suppress(OSError):
            return list(pathlib.Path(f"/proc/{pid}/task").iterdir())
        return []

    while any(stat_of(thread)[0] not in "TZX" for pid in pids for thread in threads(pid)):
        await sleep(0.002)


def descendants() -> list[int]:
    """Every live process below this one. Orphans count, since this process adopts them."""
    table = {
        int(it.name): stat_of(it) for it in pathlib.Path("/proc").iterdir() if it.name.isdigit()
    }
    found = [os.getpid()]
    for parent in found:
        found += [pid for pid, (state, its) in table.items() if its == parent and state not in "ZX"]
    return found[1:]


def limit_files(pid: int, size: int) -> None:
    """Writes past this offset fail, as on a full disk."""
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def set_immutable(folder: pathlib.Path, on: bool) -> None:
    for path in [folder, *folder.iterdir()]:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, file := os.open(path, os.O_RDONLY))
            flags = struct.unpack("l", fcntl.ioctl(file, 0x80086601, bytes(8)))[0]
            fcntl.ioctl(file, 0x40086602, struct.pack("l", flags | 0x10 if on else flags & ~0x10))


async def end(process: asyncio.subprocess.Process) -> None:
    if process.returncode is None:
        send_signal(process.pid, signal.SIGKILL)
    await process.wait()


def copy_disk(source: pathlib.Path, target: pathlib.Path) -> pathlib.Path:
    """Files may vanish meanwhile, as under any backup of a running program."""
    shutil.rmtree(target, ignore_errors=True)
    target.mkdir()
    with contextlib.suppress(FileNotFoundError):
        for file in list(source.iterdir()):
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(file, target / file.name)
    return target


def used_length(file: pathlib.Path) -> int:
    return len(file.read_bytes().rstrip(b"\0"))


def flip(file: pathlib.Path, offset: int) -> None:
    with file.open("r+b") as it:
        byte = os.pread(it.fileno(), 1, offset)
        os.pwrite(it.fileno(), bytes([byte[0] ^ 0x10]) if byte else b"", offset)


def short(value: str | None) -> str | None:
    if value is None or len(value) < 64:
        return value
    return f"{len(value)}:{hashlib.blake2b(value.encode(), digest_size=12).hexdigest()}"


# The network.
# These run in processes of their own (`chaos.py --network`), and take JSON commands on standard
# input.


class Wire:
    """One socket of a Network."""

    def __init__(self, net: Network, sock: socket.socket, on_data: Callable[[bytes], None]) -> None:
        self.net, self.sock, self.on_data, self.out, self.open = (
            net,
            sock,
            on_data,
            bytearray(),
            True,
        )
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        net.handlers[sock.fileno()] = self.ready
        net.poll.register(sock, select.EPOLLIN)

    def ready(self, events: int) -> None:
        if events & select.EPOLLOUT:
            self.flush(True)
        if self.open and events & ~select.EPOLLOUT:
            try:
                data = self.sock.recv(1 << 18)
            except BlockingIOError:
                return
            except OSError:
                data = b""
            if not data:
                self.close()
            self.on_data(data)

    def send(self, data: bytes) -> None:
        if self.open:
            idle = not self.out
            self.out += data
            if idle:
                self.flush(False)

    def flush(self, waiting: bool) -> None:
        try:
            del self.out[: self.sock.send(self.out)]
        except BlockingIOError:
            pass
        except OSError:
            self.out.clear()
        if bool(self.out) != waiting:
            self.net.poll.modify(self.sock, select.EPOLLIN | select.EPOLLOUT * bool(self.out))

    def close(self) -> None:
        if self.open:
            self.open = False
            del self.net.handlers[self.sock.fileno()]
            self.sock.close()


class Flow:
    """One direction of a link. It holds or delays bytes, and the hang-up too, as a silent cut under
    TCP does."""

    def __init__(self, net: Network, pair: str) -> None:
        self.net, self.pair, self.queue, self.to = net, pair, collections.deque(), None
        net.flows.add(self)

    def take(self, data: bytes) -> None:
        self.queue.append((now(), data))
        if delay := self.net.rules.get(self.pair, 0):
            return self.net.later(delay, self.release) if delay > 0 else None
        self.release()

    def release(self) -> None:
        delay = self.net.rules.get(self.pair, 0)
        while self.queue and delay >= 0 and self.queue[0][0] + delay <= now():
            if data := self.queue.popleft()[1]:
                self.to.send(data)
            else:
                self.to.close()
        if not self.to.open:
            self.net.flows.discard(self)


def envelopes(handle: Callable[..., Any]) -> Callable[[bytes], None]:
    """Cuts a stream into (kind, route, tag, body). A kind of None is the hang-up."""
    buffer = bytearray()

    def take(data: bytes) -> None:
        if not data:
            return handle(None, None, None, None)
        buffer.extend(data)
        while len(buffer) >= 22:
            _, kind, length, route, tag = struct.unpack_from("<BBI8sQ", buffer)
            if len(buffer) < 22 + length:
                break
            body = bytes(buffer[22 : 22 + length])
            del buffer[: 22 + length]
            handle(kind, route, tag, body)

    return take


def envelope(kind: int, route: bytes, tag: int, body: bytes) -> bytes:
    return struct.pack("<BBI8sQ", 1, kind, len(body), route, tag) + body


class Network:
    def __init__(self) -> None:
        self.poll, self.handlers, self.timers, self.serial = (
            select.epoll(),
            {},
            [],
            itertools.count(1),
        )
        self.rules, self.flows, self.counts, self.rng = (
            {},
            set(),
            collections.Counter(),
            random.Random(),
        )
        self.nodes, self.routes, self.asked, self.favourites, self.stalls, self.spared = (
            {},
            {},
            {},
            {},
            [],
            {},
        )

    def later(self, delay: float, job: Callable[..., Any], *args: Any) -> None:
        heapq.heappush(self.timers, (now() + delay, next(self.serial), job, args))

    def dial(self, address: Address, on_data: Callable[[bytes], None]) -> Wire:
        sock = socket.socket()
        sock.setblocking(False)
        sock.connect_ex(tuple(address))
        return Wire(self, sock, on_data)

    def listen(self, address: Address, accept: Callable[[socket.socket], None]) -> None:
        server = socket.create_server(tuple(address), backlog=256)
        self.handlers[server.fileno()] = lambda _: accept(server.accept()[0])
        self.poll.register(server, select.EPOLLIN)

    def do_link(self, address: Address, target: str, source: str, sink: str) -> None:
        def accept(sock: socket.socket) -> None:
            out, back = Flow(self, f"{source}>{sink}"), Flow(self, f"{sink}>{source}")
            back.to, out.to = Wire(self, sock, out.take), self.dial(target, back.take)

        self.listen(address, accept)

    def do_rules(self, rules: dict[str, float]) -> None:
        """Maps "a>b" to a delay in seconds, or to -1 to hold everything."""
        self.rules = rules
        for flow in list(self.flows):
            flow.release()
            if flow.queue and (delay := rules.get(flow.pair, 0)) > 0:
                self.later(delay, flow.release)

    def do_reset(self, pairs: Sequence[str]) -> None:
        for flow in list(self.flows):
            if flow.pair in pairs or ">".join(flow.pair.split(">")[::-1]) in pairs:
                flow.to.close()
                self.flows.discard(flow)

    def do_favour(self, node: Address, on: bool) -> None:
        """Running instances are pinned to this node, while boots go everywhere."""
        self.favourites[tuple(node)] = on and now()

    def do_counts(self) -> dict[str, int]:
        return self.counts

    def do_gauge(self, path: str) -> None:
        """Notes each time that this machine takes long to wake a thread, or to sync a file."""

        def watch(what: str, pause: float, job: Callable[..., Any]) -> None:
            while True:
                start = now()
                time.sleep(pause)
                job()
                if now() - start > pause + 0.1:
                    self.stalls.append([what, start, now()])

        file = os.open(path, os.O_WRONLY | os.O_CREAT)
        for args in (
            ("wake", 0.02, int),
            ("sync", 0.1, lambda: (os.pwrite(file, b"x", 0), os.fdatasync(file))),
        ):
            threading.Thread(target=watch, args=args, daemon=True).start()

    def do_stalls(self) -> list[list[Any]]:
        return list(self.stalls)

    def do_spare(self, logs: dict[str, str], voters: Sequence[str] = ()) -> None:
        """Maps addresses to nodes' logs. The thief leaves each alone until it logs new links to two
        of these three voters."""
        self.spared = {
            address: (log, pathlib.Path(log).stat().st_size, voters)
            for address, log in logs.items()
        }

    def is_spared(self, address: str) -> bool | None:
        if address in self.spared:
            with pathlib.Path((it := self.spared[address])[0]).open("rb") as log:
                log.seek(it[1])
                return (
                    len(
                        set(re.findall(r'"linked to a peer","peer":"(\w+)"', log.read().decode()))
                        & set(it[2])
                    )
                    < 2
                )

    def do_thief(self, address: Address, node: Address) -> None:
        """Stands between `recover halt` and one node. It tells the tool that no leader answers,
        keeps the tool waiting while it asks the node for a halt challenge again and again, and
        passes on the signed order at once."""

        def accept(sock: socket.socket) -> None:
            asked = []

            def ask() -> None:
                if tool.open and self.is_spared(node[0]):
                    return self.later(0.003, ask)
                if tool.open and not asked[1:]:
                    asked.append(self.dial(node, envelopes(from_node)))
                if tool.open:
                    self.counts["halt_requests"] += 1
                    asked[1].send(asked[0])

            def from_node(kind: int | None, route: bytes, tag: int, body: bytes) -> None:
                if kind is None:
                    del asked[1:]
                if kind in (None, 4) or (
                    kind == 9 and asked[0][23] == 12 and body[1] != 11
                ):  # Gone, busy, or no challenge.
                    self.later(0.003, ask)
                elif kind == 9:
                    self.counts["halt_challenges" if body[1] == 11 else "halt_orders"] += 1
                    tool.send(envelope(kind, route, tag, body))

            def from_tool(kind: int | None, route: bytes, tag: int, body: bytes) -> None:
                if kind is None:
                    return [wire.close() for wire in asked[1:]]
                if body[1] not in (11, 12):  # The order, and the request for a challenge.
                    return tool.send(
                        envelope(9, route, tag, bytes([body[0], 5]))
                    )  # "Not the leader."
                asked[:1] = [envelope(kind, route, tag, body)]
                ask()

            tool = Wire(self, sock, envelopes(from_tool))

        self.listen(address, accept)

    def do_hostile(
        self, address: Address, agent: Address, nodes: Sequence[Address], seed: int
    ) -> None:
        """A relay that sprays, pins, reorders, holds and replays. It passes requests to a real
        agent in the end."""
        self.rng.seed(seed)
        for node in map(tuple, nodes):
            self.join(node)
        self.listen(address, lambda sock: self.meddle(sock, agent))

    def join(self, node: Address) -> None:
        def heard(kind: int | None, route: bytes, tag: int, body: bytes) -> None:
            if kind is None:
                self.later(0.05, self.join, node)
            elif kind == 7:
                self.routes.setdefault(route, set()).add(node)
            elif kind == 1 and tag in self.asked:
                self.counts["replies_from_nodes"] += 1
                self.asked[tag](route, body)

        self.nodes[node] = self.dial(node, envelopes(heard))

    def meddle(self, sock: socket.socket, agent: Address) -> None:
        rng, old, mood = self.rng, [], dict(until=0, seen=0, born=now())

        def to_node(
            node: Address,
            route: bytes,
            body: bytes,
            answer: Callable[[bytes, bytes], None] | None = None,
        ) -> None:
            if answer:
                self.asked[tag := next(self.serial)] = answer
                self.later(8, self.asked.pop, tag)
            if len(self.nodes[node].out) < 1 << 20:
                self.nodes[node].send(envelope(0, route, tag if answer else 0, body))

        def from_program(kind: int | None, route: bytes, tag: int, body: bytes) -> None:
            if kind is None:
                return self.later(4, honest.close)
            nodes = sorted(self.routes.get(route, ()))
            if kind != 0 or not nodes:
                return honest.send(envelope(kind, route, tag, body))
            if now() > mood["until"]:
                mood.update(
                    until=now() + rng.uniform(0.3, 2),
                    node=rng.randrange(60),
                    how=rng.choices(["spray", "pin", "jumble", "hold"], [4, 5, 2, 0.6])[0],
                )
            how, answered = mood["how"], []
            mood["seen"] += 1
            if favourites := [node for node in nodes if self.favourites.get(node)]:
                how, nodes = (
                    "spray",
                    favourites if mood["born"] < self.favourites[favourites[0]] else nodes,
                )
            self.counts[how] += 1

            def answer(route: bytes, body: bytes) -> None:
                answered.append(True)
                self.later(
                    rng.uniform(0, 0.02) * (how == "jumble"),
                    program.send,
                    envelope(1, route, tag, body),
                )
                if old and rng.random() < 0.05:
                    self.counts["old_replies"] += 1
                    program.send(envelope(1, route, tag, rng.choice(old)))
                old[:] = [*old[-40:], body]

            wait = rng.uniform(0.2, 2.5) if how == "hold" else 0
            for node in (
                nodes
                if how == "spray"
                else rng.sample(nodes, 2)
                if how != "pin" and len(nodes) > 1
                else [nodes[mood["node"] % len(nodes)]]
            ):
                self.later(
                    wait + rng.uniform(0, 0.04) * (how == "jumble"),
                    to_node,
                    node,
                    route,
                    body,
                    answer,
                )
            self.later(wait + 0.4, lambda: answered or honest.send(envelope(0, route, tag, body)))
            if (
                mood["seen"] <= 4 or rng.random() < 0.03
            ):  # The first few are the boot's read, fence and claim.
                for delay in (rng.uniform(0, 0.5), rng.uniform(1, 30)):
                    self.counts["replays"] += 1
                    self.later(delay, to_node, rng.choice(nodes), route, body)

        def from_agent(kind: int | None, route: bytes, tag: int, body: bytes) -> None:
            program.close() if kind is None else program.send(envelope(kind, route, tag, body))

        program, honest = (
            Wire(self, sock, envelopes(from_program)),
            self.dial(agent, envelopes(from_agent)),
        )

    def run(self) -> None:
        pending = bytearray()

        def commands(_: int) -> None:
            pending.extend(data := os.read(0, 1 << 16))
            if not data:
                os._exit(0)
            while b"\n" in pending:
                line, _, pending[:] = bytes(pending).partition(b"\n")
                name, *args = json.loads(line)
                print(json.dumps(getattr(self, f"do_{name}")(*args)), flush=True)

        self.handlers[0] = commands
        self.poll.register(0, select.EPOLLIN)
        while True:
            ready = [
                (self.handlers[fd], events)
                for fd, events in self.poll.poll(
                    max(0, self.timers[0][0] - now()) if self.timers else -1
                )
            ]
            for handler, events in ready:
                if getattr(getattr(handler, "__self__", None), "open", True):
                    handler(events)
            while self.timers and self.timers[0][0] <= now():
                _, _, job, args = heapq.heappop(self.timers)
                job(*args)


# The fleet.


class Fleet:
    """Machines, cells and the owner's tools. `cells` maps a name to its numbers of voters and
    spares."""

    def __init__(
        self,
        binary: str,
        cells: dict[str, tuple[int, int]],
        hosts: Sequence[str] = ("h1",),
        proxied: Sequence[str] = (),
        doomed: int = 0,
    ) -> None:
        self.binary, self.shape, self.hosts = str(pathlib.Path(binary).resolve()), cells, hosts
        self.image = next(filter(os.path.exists, [f"{self.binary}-node", self.binary]))
        self.root = pathlib.Path(tempfile.mkdtemp(prefix="chaos-"))
        self.seats = {
            cell: [f"{cell}{n + 1}" for n in range(sum(size))] for cell, size in cells.items()
        }
        self.nodes, self.doomed = (
            list(itertools.chain(*self.seats.values())),
            [f"r{n + 1}" for n in range(doomed)],
        )
        self.services, self.children, self.launches, self.strays = {}, set(), [], []
        self.volumes, self.manifests, self.serial = (
            collections.defaultdict(list),
            [],
            itertools.count(),
        )
        self.signing, self.proxied, self.networks = asyncio.Lock(), proxied, {}
        self.env = {
            name: value for name, value in os.environ.items() if not name.startswith("TALLYGUARD")
        }
        self.env.update(TALLYGUARD_MESH="mesh", TALLYGUARD_SIGNING_KEY="signing.key")
        self.subnet = "127.{}.{}".format(*random.SystemRandom().sample(range(20, 250), 2))
        names = [*self.nodes, *hosts, "g1", "g2", "clone", "evil"]
        self.ip = {name: f"{self.subnet}.{n}" for n, name in enumerate(names, 1)}
        for address in itertools.product(self.ip.values(), range(PORT, PORT + 41)):
            socket.create_server(address).close()  # Nobody else is there.
            with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                datagrams.bind(address)
        ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # Adopt orphans, so that strays can be found.

    async def __aenter__(self) -> Self:
        if sys.version_info < (3, 12):
            watcher = asyncio.PidfdChildWatcher()
            watcher.attach_loop(asyncio.get_running_loop())
            asyncio.set_child_watcher(watcher)
        # Programs die while they are being written to.
        asyncio.get_running_loop().set_exception_handler(
            lambda loop, it: (
                isinstance(it.get("exception"), BrokenPipeError)
                or loop.default_exception_handler(it)
            )
        )
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, asyncio.current_task().cancel)
        try:
            await self.found()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        """Kills only what it started. Shims and enclaves must then go by themselves."""
        for folder in [*self.root.glob("*.data"), *self.root.glob("disk-*")] * ROOT:
            with contextlib.suppress(OSError):
                set_immutable(folder, False)
        await asyncio.gather(*map(end, self.children))
        deadline = now() + 5
        while descendants() and now() < deadline:
            await sleep(0.05)
        for pid in descendants():
            with contextlib.suppress(OSError):
                self.strays.append(
                    pathlib.Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
                )
            send_signal(pid, signal.SIGKILL)

    async def net(self, name: str, *command: Any) -> Any:
        if name not in self.networks:
            child = await asyncio.create_subprocess_exec(
                sys.executable, __file__, "--network", stdin=PIPE, stdout=PIPE
            )
            self.children.add(child)
            self.networks[name] = child, asyncio.Lock()
        child, lock = self.networks[name]
        async with lock:
            child.stdin.write(json.dumps(command).encode() + b"\n")
            return json.loads(await child.stdout.readline())

    async def spawn(self, *words: object, **options: Any) -> asyncio.subprocess.Process:
        self.children = {child for child in self.children if child.returncode is None}
        child = await asyncio.create_subprocess_exec(
            self.binary, *map(str, words), cwd=self.root, env=self.env, limit=4 << 20, **options
        )
        self.children.add(child)
        return child

    async def attempt(self, command: str) -> tuple[int, str, str]:
        child = await self.spawn(*command.split(), stdin=DEVNULL, stdout=PIPE, stderr=PIPE)
        out, err = await child.communicate()
        return child.returncode, out.decode(), err.decode()

    async def tool(self, command: str, wanted: int = 0) -> str:
        code, out, err = await self.attempt(command)
        if code != wanted:
            raise Stuck(f"`{command}` exited {code}: {(err or out)[-400:]}")
        return out

    async def insist(self, order: str, patience: float = 40, wanted: int = 0) -> None:
        """An order waits on every cell that it concerns, and one may be under a fault of
        its own."""
        deadline = now() + patience
        while now() < deadline:
            if (await self.attempt(f"{order} --timeout 2"))[0] == wanted:
                return
            await sleep(0.05)
        await self.tool(f"{order} --timeout 5", wanted)

    async def start(self, machine: str, service: str, flags: str = "", wait: bool = True) -> None:
        with (self.root / f"{machine}.log").open("ab") as log:
            child = await self.spawn(
                service, *flags.split(), stdin=DEVNULL, stdout=PIPE if wait else log, stderr=log
            )
        self.services[machine, service] = child
        if wait and not (await child.stdout.readline()).startswith(b"ready"):
            raise Stuck(
                f"{service} on {machine} did not start: "
                f"{(self.root / f'{machine}.log').read_text()[-300:]}"
            )

    async def stop(self, machine: str, service: str) -> None:
        await end(self.services[machine, service])

    def start_platform(self, machine: str) -> Awaitable[None]:
        return self.start(machine, "platform", f"--secrets {machine}.secrets")

    def start_node(self, machine: str, start: str = "join") -> Awaitable[None]:
        """A node that joins is not ready until its cell is, so nobody waits for that."""
        flags = (
            f"--mesh view-{machine} --machine {machine} --data-dir {machine}.data --image "
            f"{self.image} --start {start}"
        )
        return self.start(machine, "node", flags, wait=start != "join")

    def start_keeper(self, machine: str) -> Awaitable[None]:
        return self.start(
            machine,
            "keeper",
            f"--mesh view-{machine} --machine {machine} --data-dir {machine}.data --image "
            f"{self.image}",
        )

    def start_relay(self, machine: str) -> Awaitable[None]:
        flags = (
            f"--mesh view-{machine} --listen {self.ip[machine]}:{RELAY} --metrics "
            f"{self.ip[machine]}:{METRICS}"
        )
        return self.start(machine, "agent" if machine in self.hosts else "gateway", flags)

    async def metric(self, machine: str, name: str) -> float:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(self.ip[machine], METRICS)
            writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
            text = (await reader.read()).decode()
            writer.close()
            return sum(float(it) for it in re.findall(rf"^\w*{name}\S* (\S+)$", text, re.M))
        return 0

    def enclaves(self, machines: Sequence[str]) -> list[int]:
        """The nodes of these machines. Each supervisor holds a handle on its own."""
        pids = []
        for supervisor in (self.services[machine, "node"] for machine in machines):
            with contextlib.suppress(OSError):
                for info in list(pathlib.Path(f"/proc/{supervisor.pid}/fdinfo").iterdir()) * (
                    supervisor.returncode is None
                ):
                    with contextlib.suppress(OSError):
                        pids += map(int, re.findall(r"^Pid:\s+(\d+)", info.read_text(), re.M))
        return pids

    async def freeze(self, machines: Sequence[str]) -> None:
        pids = self.enclaves(machines)
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        await until_still(pids)

    def signal(self, machines: Sequence[str], number: int) -> None:
        for pid in self.enclaves(machines):
            send_signal(pid, number)

    async def power_off(self, machines: Sequence[str]) -> None:
        pids = self.enclaves(machines)
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        await asyncio.gather(
            *(
                self.stop(machine, it)
                for it in ("platform", "node", "keeper")
                for machine in machines
            )
        )
        deadline = now() + 10
        while any(stat_of(f"/proc/{pid}")[0] != "X" for pid in pids):
            if now() > deadline:
                raise Stuck("a node outlived its supervisor")
            await sleep(0.003)

    async def power_on(self, machines: Sequence[str], start: str = "join") -> None:
        await asyncio.gather(*map(self.start_platform, machines))
        await asyncio.gather(*map(self.start_keeper, machines))
        await asyncio.gather(*(self.start_node(machine, start) for machine in machines))

    def config(self, cells: Sequence[str], head: str = "", seen_by: str | None = None) -> str:
        """Nodes reach the peers of a proxied cell, and g1 reaches its nodes, by way of a port for
        each pair."""
        lines = [head]
        for cell in cells:
            lines.append(f'[[cell]]\nname = "{cell}"')
            for n, it in enumerate(self.seats[cell], 1):
                client = DETOURS if cell in self.proxied and seen_by == "g1" else CLIENT
                if (seen_by or "").startswith("thief-"):
                    client = THIEF if seen_by == f"thief-{it}" else NOBODY
                peers = self.seats[cell] if cell in self.proxied and seen_by != it else []
                peer = DETOURS + 1 + peers.index(seen_by) if seen_by in peers else PEER
                lines.append(
                    f'[[cell.seat]]\nid = {n}\nmachine = "{it}"\nzone = "{it}"\nclient = '
                    f'"{self.ip[it]}:{client}"\n'
                    f'peer = "{self.ip[it]}:{peer}"\nmetrics = '
                    f'"{self.ip["clone" if seen_by == "clone" else it]}:{METRICS}"'
                )
        return "\n".join(lines) + "\n"

    def view(self, name: str, config: str) -> None:
        """The mesh directory, with another config."""
        (view := self.root / f"view-{name}").mkdir()
        (view / "tallyguard.toml").write_text(config)
        (self.root / "mesh/every-cell").mkdir(
            exist_ok=True
        )  # A link that leads nowhere is refused.
        for entry in (
            "authority.json",
            "machines",
            "cells",
            "volumes.json",
            "volumes",
            "floors",
            "every-cell",
        ):
            (view / entry).symlink_to(self.root / "mesh" / entry)

    async def found(self) -> None:
        await self.tool("root new root.key")
        await self.tool("machine new-root platform.key")
        await self.tool("init --threshold 1 --platform-root platform.key.pub --root root.key.pub")
        await self.tool(f"signer new signing.key --serial {MAIN_SERIAL}")
        await self.roots_sign("signing.key.delegation")
        for machine in [*self.nodes, *self.hosts, *self.doomed]:
            await self.tool(
                f"machine enrol {machine} --platform-root platform.key --out {machine}.secrets"
            )
        (self.root / "mesh/tallyguard.toml").write_text(self.config(self.shape))
        gateways = f'gateways = ["{self.ip["g1"]}:{RELAY}", "{self.ip["g2"]}:{RELAY}"]\n'
        for name in [
            *self.hosts,
            "g1",
            "g2",
            "evil",
            "bench",
            "clone",
        ]:  # The first host goes through the gateways.
            head = (
                gateways * (name in (self.hosts[0], "bench"))
                + f'[agent]\nlisten = "{self.ip.get(name, self.ip["evil"])}:{RELAY}"'
            )
            self.view(name, self.config(sorted(self.shape, reverse=name == "bench"), head, name))
        for (
            node
        ) in self.nodes:  # A host may also send its programs straight to a node of its choice.
            self.view(
                node, self.config(self.shape, f'[agent]\nlisten = "{self.ip[node]}:{CLIENT}"', node)
            )
        await self.net("gauge", "gauge", str(self.root / "gauge"))
        for cell in self.proxied:
            for sink in self.seats[cell]:
                self.view(f"thief-{sink}", self.config([cell], seen_by=f"thief-{sink}"))
                await self.net("thief", "thief", [self.ip[sink], THIEF], [self.ip[sink], CLIENT])
                for n, source in enumerate(["g1", *self.seats[cell]]):
                    await self.net(
                        cell,
                        "link",
                        [self.ip[sink], DETOURS + n],
                        [self.ip[sink], PEER if n else CLIENT],
                        source,
                        sink,
                    )
        await asyncio.gather(*map(self.found_cell, self.shape))
        await asyncio.gather(
            *map(self.start_relay, ("g1", "g2", *self.hosts)),
            *map(self.start_platform, [*self.hosts, *self.doomed]),
        )
        await self.net(
            "evil",
            "hostile",
            [self.ip["evil"], RELAY],
            [self.ip[self.hosts[0]], RELAY],
            [[self.ip[it], CLIENT] for it in self.nodes],
            random.random(),
        )

    async def found_cell(self, cell: str) -> None:
        voters = self.shape[cell][0]
        self.view(cell, self.config([cell]))
        await self.tool(f"cell define --cell {cell} --voters {voters}")
        await self.tool(
            f"manifest node --cell {cell} --image {self.image} --security-version 1 "
            f"--out mesh/cells/{cell}/node.manifest"
        )
        await self.power_on(self.seats[cell][:voters], "found")
        await self.tool(f"cell propose --cell {cell}")
        await self.roots_sign(f"mesh/cells/{cell}/proposal.json")
        async with self.signing:
            await self.insist(f"cell install --cell {cell}")
        await self.power_on(self.seats[cell][voters:])
        await self.healthy(cell)

    def roots_sign(self, file: str) -> Awaitable[str]:
        return self.tool(f"root sign {file} --key root.key --yes")

    async def healthy(self, cell: str) -> list[str]:
        """Waits for the cell to be whole, spares too, and returns its voters' machines, the
        leader's first."""
        deadline = now() + 25
        while True:
            nodes = json.loads(
                await self.tool(f"status --mesh view-{cell} --wait --timeout 25 --json")
            )["nodes"]
            if all(node["state"] in ("voter", "spare") for node in nodes) and any(
                node["leader"] for node in nodes
            ):
                nodes.sort(key=lambda node: not node["leader"])
                return [f"{cell}{node['seat']}" for node in nodes if node["state"] == "voter"]
            if now() > deadline:
                raise Stuck(
                    f"cell {cell} did not heal: "
                    f"{[(it['seat'], it['state'], it['note']) for it in nodes]}"
                )
            await sleep(0.05)

    async def plan(self, cell: str, absent: Sequence[str] = (), was_cut_off: bool = False) -> None:
        """From machines that are off, as docs/operate/recovery.md says."""
        await self.power_on(
            present := [it for it in self.seats[cell] if it not in absent], "recover"
        )
        without = "".join(f" --without {self.seats[cell].index(it) + 1}" for it in absent)
        command = f"recover plan --cell {cell} --timeout {1 if absent else 10}{without}"
        code, out, err = await self.attempt(command)
        if (
            code and was_cut_off and "has gone on to" in err
        ):  # See "If apply is cut off". The nodes read the new charter as they start.
            await self.power_off(present)
            await self.power_on(present, "recover")
            code, out, err = await self.attempt(command)
        if code:
            raise Stuck(f"`{command}` exited {code}: {(err or out)[-400:]}")
        await self.roots_sign(f"mesh/cells/{cell}/proposal.json")

    async def confirm(self, cell: str, patience: float, absent: Sequence[str] = ()) -> float:
        """Opens the signed plan's successor, and has the roots confirm it. It must serve nobody
        until the next `apply`. Returns the patience that is left for that one."""
        start = now()
        while (done := await self.attempt(f"recover apply --cell {cell} --timeout 2"))[0] != 6:
            if now() > start + patience:
                await self.tool(f"recover apply --cell {cell} --timeout 5", wanted=6)
                break
            if "added since it was drafted" in done[2]:  # "Plan again too after a new revocation."
                await self.power_off([it for it in self.seats[cell] if it not in absent])
                await self.plan(cell, absent)
            await sleep(0.05)
        left = patience - (now() - start)
        await self.roots_sign(f"mesh/cells/{cell}/confirmation.json")
        return left

    async def fill(self, cell: str, records: int) -> None:
        """Brings the cell up to this many records, with ones that no program uses."""
        (self.root / (name := f"fill{next(self.serial)}")).write_text(
            FILLING.replace("RECORDS", str(records))
        )
        await self.tool(
            f"bench {name} --mesh view-{cell} --platform-root platform.key --signing-key "
            "signing.key "
            f"--root-key root.key --run {name} --dir . --threads 1 --json"
        )

    async def census(self, cell: str) -> list[str]:
        """The ids of the cell's records, as often as each is listed."""
        listed = await self.tool(f"volume list --mesh view-{cell} --json")
        return await asyncio.to_thread(re.findall, r'"id": ?"(\w+)"', listed)

    async def sign(self, kind: str, volumes: Sequence[str], out: str, flags: str = "") -> None:
        names = " ".join(f"--volume {volume}" for volume in volumes)
        command, deadline = (
            (
                f"manifest program --name {kind} --image {self.binary} --security-version 1 "
                f"{names} --out {out} {flags} -- enclave {kind}"
            ),
            now() + 40,
        )
        while (
            (done := await self.attempt(command))[0] == 3
            and "did not answer as" in done[2]
            and now() < deadline
        ):
            await sleep(0.1)  # Another cell is halfway through a recovery.
        if done[0]:
            raise Stuck(f"`{command}` exited {done[0]}: {done[2][-400:]}")

    async def names(self, stems: Sequence[str], cell: str) -> list[str]:
        """With several cells, a name ends in its cell's tag."""
        (self.root / "stems").write_text("".join(f"{it}\n" for it in stems))
        return (await self.tool(f"volume name --stems stems --cell {cell}")).split()

    async def enlist(self, kind: str, volumes: Sequence[str], cell: str) -> None:
        self.volumes[kind] += volumes
        await self.sign(kind, volumes, "first-manifests", f"--new --cell {cell}")

    async def sign_all(self) -> None:
        """Earlier manifests stay, since a host can keep them."""
        async with self.signing:
            out = f"manifests-{len(self.manifests)}"
            await asyncio.gather(
                *(self.sign(kind, volumes, out) for kind, volumes in self.volumes.items())
            )
            self.manifests.append(out)

    def new_disk(self) -> pathlib.Path:
        (disk := self.root / f"disk-{next(self.serial)}").mkdir()
        return disk

    async def launch(
        self,
        kind: str,
        volume: str,
        disk: pathlib.Path,
        expect: str = "true",
        host: str | None = None,
        manifests: str | None = None,
        timeout: float = TIMEOUT,
        via: str | None = None,
    ) -> Instance:
        """`expect` says what the disk is: "true", "shared" with a live rival, "any", or a reason to
        refuse it."""
        host, manifests = (
            host or self.hosts[0],
            manifests or random.choice([self.manifests[0], self.manifests[-1]]),
        )
        record = dict(
            kind=kind,
            volume=volume,
            disk=disk.name,
            expect=expect,
            host=host,
            start=now(),
            calls=[],
            via=via,
            manifest=manifests,
            boot=None,
            end=math.inf,
            held_up=bool(via) or timeout < TIMEOUT,
            harmed=False,
        )
        self.launches.append(record)
        with (self.root / "programs.log").open("ab") as log:
            process = await self.spawn(
                "run",
                kind,
                "--mesh",
                f"view-{via or (host if host in self.hosts else self.hosts[0])}",
                "--machine",
                host,
                "--disk",
                disk,
                "--timeout",
                timeout,
                "--manifest",
                f"{manifests}/{volume}.manifest",
                stdin=PIPE,
                stdout=PIPE,
                stderr=log,
            )
        instance = Instance(process, record, disk)
        await instance.boot()
        return instance


class Instance:
    """One launch. A call is recorded as [request, sent, answered, reply]."""

    def __init__(
        self, process: asyncio.subprocess.Process, record: Fields, disk: pathlib.Path
    ) -> None:
        self.process, self.record, self.disk = process, record, disk
        self.waiting, self.handle, self.reader, self.booted = collections.deque(), None, None, False

    async def boot(self) -> None:
        line = await self.process.stdout.readline()
        self.record.update(boot=json.loads(line) if line.endswith(b"\n") else None, end=now())
        self.booted = bool(self.record["boot"] and self.record["boot"]["ok"])
        if self.booted:
            with contextlib.suppress(ProcessLookupError):
                self.handle = os.pidfd_open(self.record["boot"]["pid"])
        self.reader = asyncio.create_task(self.read())
        if not self.booted:
            await self.reader

    async def read(self) -> None:
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            reply = json.loads(line)
            if not self.waiting:
                self.record["unasked"] = reply
                continue
            call, done = self.waiting.popleft()
            if reply.get("value"):
                reply["value"] = short(reply["value"])
            reply.pop("quote", None)
            if "position" in reply:
                reply["position"] = True
            call[2:] = now(), reply
            if done and not done.done():
                done.set_result(None)
        self.record["exit"] = await self.process.wait()
        self.record["gone"] = now()
        if self.handle:
            os.close(self.handle)
            self.handle = None

    @property
    def alive(self) -> bool:
        return self.booted and not self.reader.done()

    async def ask(self, requests: list[Fields]) -> list[Fields | None]:
        """Sends them all at once, and returns their replies; None for any that got none."""
        if not self.alive or self.process.stdin.is_closing():
            return [None] * len(requests)
        text = "".join(
            json.dumps(request.pop("wire", request)) + "\n" for request in requests
        ).encode()
        kept = [dict(it, value=short(it["value"])) if "value" in it else it for it in requests]
        sent, done = now(), asyncio.get_running_loop().create_future()
        calls = [[request, sent, math.inf, None] for request in kept]
        self.record["calls"] += calls
        self.waiting += [(call, done if call is calls[-1] else None) for call in calls]
        self.process.stdin.write(text)
        await asyncio.wait([done, self.reader], return_when=asyncio.FIRST_COMPLETED)
        return [call[3] for call in calls]

    def signal(self, number: int) -> None:
        if self.handle:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.handle, number)

    async def pause(self) -> None:
        self.record["held_up"] = True
        self.signal(signal.SIGSTOP)
        await until_still([self.record["boot"]["pid"]] if self.handle else [])

    async def kill(self) -> None:
        self.record.setdefault("killed", now())
        self.signal(signal.SIGKILL)
        await self.reader

    async def close(self) -> None:
        self.record.setdefault("killed", now())
        self.process.stdin.close()
        await asyncio.wait([self.reader], timeout=1)
        await self.kill()


# What clients ask.


class Kv:
    kind, keys = "kv", ["", *(f"k{n}" for n in range(11))]

    def __init__(self, rng: random.Random, largest: int, depth: int = 16) -> None:
        self.rng, self.largest, self.serial = rng, largest, itertools.count()
        self.depth = 2 if largest > 100_000 else depth

    def audit(self) -> list[Fields]:
        return [dict(op="get", key=key) for key in self.keys]

    def write(self, size: int | None = None) -> Fields:
        size = size or self.rng.choice([0, self.rng.randrange(self.largest), self.largest])
        return dict(
            op="put",
            key=self.rng.choice(self.keys),
            value=f"{PLANTED}{next(self.serial)}".ljust(size, "."),
        )

    def request(self) -> Fields | list[Fields]:
        op = self.rng.choices(["put", "get", "delete"], [6, 3, 1])[0]
        return self.write() if op == "put" else dict(op=op, key=self.rng.choice(self.keys))


class Named:
    """Makes ever new names, and works on the latest few."""

    depth = 8

    def __init__(self, rng: random.Random) -> None:
        self.rng, self.made = rng, 0

    def audited(self) -> list[int]:
        return [
            *range(max(0, self.made - 32), self.made + 1),
            *(self.rng.randint(0, self.made) for _ in range(8)),
        ]

    def fresh(self) -> int:
        self.made += 1
        return self.made

    def recent(self) -> int:
        return self.rng.randint(max(0, self.made - 4), self.made)


class Limiter(Named):
    kind = "limiter"

    def audit(self) -> list[Fields]:
        return [dict(op="remaining", account=str(n)) for n in self.audited()]

    def write(self, n: int | None = None) -> Fields:
        return dict(
            op="enrol", account=str(n or self.fresh()), pin=PIN, secret=PLANTED, attempts=BUDGET
        )

    def request(self) -> Fields | list[Fields]:
        n, dice = self.recent(), self.rng.random()
        if dice < 0.12:
            return self.write(n if dice < 0.04 else None)  # Enrolling again must refill nothing.
        if dice < 0.25:
            return dict(op="remaining", account=str(n))
        return dict(op="guess", account=str(n), pin=PIN if n % 2 and dice > 0.8 else "wrong")


class Vault(Named):
    kind = "vault"

    def audit(self) -> list[Fields]:
        return [dict(op="sign", key=str(n), message="m") for n in self.audited()]

    def write(self, n: int | None = None) -> Fields:
        return dict(op="create", key=str(n or self.fresh()))

    def request(self) -> Fields | list[Fields]:
        n, dice = self.recent(), self.rng.random()
        if dice < 0.12:
            return self.write(n if dice < 0.04 else None)
        if dice < 0.4:
            return self.rng.choice(
                [dict(op="delete"), dict(op="describe"), dict(op="prove_deleted", nonce="n")]
            ) | dict(key=str(n))
        return dict(op="sign", key=str(n), message="m")


class Sql:
    """Writes of two rows, a count that shows a repeat, and transactions of several statements."""

    kind, depth = "sql", 4

    def __init__(self, rng: random.Random) -> None:
        self.rng, self.serial = rng, itertools.count(1)

    def say(self, op: str, sql: str, *params: object, **fields: object) -> Fields:
        return dict(op=op, wire=dict(op="execute", sql=sql, params=params), **fields)

    def audit(self) -> list[Fields]:
        return [
            self.say("version", "pragma user_version"),
            self.say("rows", "select k, v from t order by k"),
        ]

    def write(self) -> Fields:
        return self.say("stamp", f"pragma user_version = {(n := next(self.serial))}", to=n)

    def change(self) -> Fields:
        if self.rng.random() < 0.4:
            return self.say(
                "bump",
                "insert into t values ('n', 1, null) on conflict (k) do update set v = v + 1",
            )
        keys, value = self.rng.sample("abcdef", 2), f"{PLANTED}{next(self.serial)}"
        return self.say(
            "set",
            "insert or replace into t values (?1, ?3, randomblob(?4)), (?2, ?3, null)",
            *keys,
            value,
            self.rng.choice([1, 1, 9000]),
            keys=keys,
            to=value,
        )

    def table(self) -> Fields:
        return self.say("table", "create table if not exists t (k text primary key, v, padding)")

    def transaction(self) -> list[Fields]:
        middle = [
            self.change() if self.rng.random() < 0.7 else self.audit()[1]
            for _ in range(self.rng.randint(1, 6))
        ]
        last = self.rng.choice(["commit", "commit", "commit", "rollback"])
        return [
            self.say("begin", self.rng.choice(["begin", "begin immediate"])),
            *middle,
            self.say(last, last),
        ]

    def request(self) -> Fields | list[Fields]:
        if (dice := self.rng.random()) < 0.1:
            return self.table()
        if dice < 0.7:
            return self.change() if dice < 0.5 else self.rng.choice(self.audit())
        last = self.rng.choice(["commit", "commit", "rollback"])
        return [
            self.say("begin", "begin"),
            self.change(),
            self.audit()[1],
            self.change(),
            self.say(last, last),
        ]


# Faults of one program.


def confirmed(reply: Fields | None) -> bool:
    """The program's own refusals, too, are given only once the mesh has vouched for the state."""
    return reply is not None and (reply["ok"] or reply["error"] == "bad_request")


class Tenant:
    """The host of one program. It works through its volumes, taking the next when one is lost or
    retired."""

    def __init__(
        self,
        chaos: Chaos,
        client: Kv | Limiter | Vault | Sql,
        volumes: Sequence[str],
        hosts: Sequence[str],
        hostility: float,
    ) -> None:
        self.hostility = hostility
        self.chaos, self.fleet, self.client, self.rng = chaos, chaos.fleet, client, client.rng
        self.spare, self.hosts, self.disks, self.running = list(volumes), hosts, {}, []
        self.next_volume()

    def next_volume(self) -> None:
        self.volume, self.snapshots = self.spare.pop(0), []
        self.disks[self.volume], self.epoch = self.fleet.new_disk(), 0

    @property
    def disk(self) -> pathlib.Path:
        return self.disks[self.volume]

    async def launch(
        self,
        disk: pathlib.Path | None = None,
        expect: str = "true",
        keep: bool = True,
        host: str | None = None,
        **options: Any,
    ) -> Instance:
        """Boots, and reads the state back. With `keep`, a success makes this disk the true one."""
        disk, host = disk or self.disk, host or self.rng.choice(self.hosts)
        if self.rng.random() < self.hostility and not options:
            options["via"] = "evil"
        instance = await self.fleet.launch(
            self.client.kind, self.volume, disk, expect, host, **options
        )
        self.running.append(instance)
        if instance.booted and keep and instance.record["boot"]["counter"] > self.epoch:
            self.disks[self.volume], self.epoch = disk, instance.record["boot"]["counter"]
        if instance.booted and keep and self.rng.random() < 0.1:
            await instance.ask([self.client.write()])  # Now and then, write before looking.
        if instance.booted and not confirmed((await instance.ask(self.client.audit()))[-1]):
            await instance.kill()
        return instance

    def load(
        self, instance: Instance, pumps: int = 2, pauses: Sequence[float] = (0.002, 0.01, 0.04)
    ) -> Instance:
        async def pump() -> None:
            while instance.alive and not instance.process.stdin.is_closing():
                batch = [
                    self.client.request() for _ in range(self.rng.randint(1, self.client.depth))
                ]
                await instance.ask(
                    [it for part in batch for it in (part if isinstance(part, list) else [part])]
                )
                await sleep(self.rng.choice(pauses))

        self.chaos.background(*(pump() for _ in range(pumps)))
        return instance

    async def work(self, instance: Instance) -> None:
        """Lets the load run for a while, and often until a checkpoint has just begun."""
        await sleep(self.rng.uniform(0.02, 0.5))
        if self.client.kind == "kv" and self.rng.random() < 0.5:
            before, deadline = set(instance.disk.glob("*.checkpoint")), now() + 0.7
            while instance.alive and now() < deadline:
                if set(instance.disk.glob("*.checkpoint")) - before:
                    return self.chaos.count("struck_at_checkpoint")
                await sleep(0.003)

    async def copy(self, source: pathlib.Path) -> pathlib.Path:
        return await asyncio.to_thread(copy_disk, source, self.fleet.new_disk())

    async def snapshot(self, source: pathlib.Path) -> None:
        self.snapshots.append(await self.copy(source))
        if len(self.snapshots) > 5:
            shutil.rmtree(self.snapshots.pop(self.rng.randrange(5)))

    async def probe(self, disk: pathlib.Path, expect: str = "any", **options: Any) -> None:
        """Tries a disk that is not to be kept."""
        await (await self.launch(disk, expect, keep=False, **options)).kill()
        shutil.rmtree(disk)

    async def crash(self, owner: Instance) -> None:
        await self.snapshot(self.disk)
        await self.work(owner)
        owner.record["killed"] = now()
        await (owner.kill() if self.rng.random() < 0.5 else end(owner.process))

    async def close(self, owner: Instance) -> None:
        await owner.close()

    async def pause_and_clone(self, owner: Instance, seconds: float = 0) -> None:
        await owner.pause()
        paused = now()
        clone = await self.launch(await self.copy(self.disk) if self.rng.random() < 0.5 else None)
        await self.work(self.load(clone))
        if seconds:
            await clone.close()
            await sleep(paused + seconds - now())
        owner.signal(signal.SIGCONT)
        if clone.booted:
            await owner.ask(self.client.audit())
        await self.snapshot(owner.disk)

    async def clone_in_place(self, owner: Instance) -> None:
        await self.work(self.load(await self.launch(expect="shared")))

    async def race_clones(self, owner: Instance) -> None:
        await owner.kill()
        apart = self.rng.random() < 0.6
        disks = [await self.copy(self.disk) if apart else self.disk for _ in range(5)]

        async def race(disk: pathlib.Path) -> None:
            await self.work(self.load(await self.launch(disk, "any" if apart else "shared")))

        await asyncio.gather(*map(race, disks))
        await self.snapshot(self.rng.choice(disks))

    async def roll_back(self, owner: Instance) -> None:
        await owner.close()
        old = await self.copy(self.disk)
        owner = await self.launch()
        if (await owner.ask([self.client.write()]))[0] and owner.record["calls"][-1][3]["ok"]:
            self.load(owner)
            await self.probe(old, "refused")
            await self.probe(self.fleet.new_disk(), "missing")
            await self.probe(
                await self.copy(
                    self.rng.choice([it for it in self.chaos.tenants if it is not self]).disk
                ),
                "refused",
            )

    async def replay(self, owner: Instance) -> None:
        await self.snapshot(self.disk)
        await self.probe(await self.copy(self.rng.choice(self.snapshots)))

    async def old_manifest(self, owner: Instance) -> None:
        await owner.kill()
        disk = self.rng.choice([self.disk, *self.snapshots[-1:]])
        await self.probe(await self.copy(disk), manifests=self.rng.choice(self.fleet.manifests))

    async def fill_disk(self, owner: Instance) -> None:
        """Its disk takes only part of a write."""
        owner.record["harmed"] = True
        if ROOT:
            set_immutable(self.disk, True)
            await sleep(0.3)
            return set_immutable(self.disk, False)
        with contextlib.suppress(FileNotFoundError, ValueError):
            newest = max(self.disk.iterdir(), key=lambda file: file.stat().st_mtime)
            if owner.alive and owner.handle and newest.stat().st_size < 1 << 22:
                limit_files(
                    owner.record["boot"]["pid"], used_length(newest) + self.rng.randrange(3000)
                )
        await sleep(0.3)

    async def mix(self, owner: Instance) -> None:
        await self.snapshot(self.disk)
        await self.work(owner)
        await owner.kill()
        for _ in range(3):
            disk = await self.copy(self.disk)
            for _ in range(self.rng.randint(1, 2)):
                await asyncio.to_thread(self.damage, disk)
            await self.probe(disk)

    def damage(self, disk: pathlib.Path) -> None:
        rng, files = self.rng, sorted(disk.iterdir())
        olds = [file for snapshot in self.snapshots for file in sorted(snapshot.iterdir())]
        if not files or not olds:
            return
        file, old = rng.choice(files), rng.choice(olds)
        length = used_length(file)
        offset = rng.choice([rng.randint(0, length), max(0, length - rng.randint(1, 200))])
        rng.choice(
            [
                lambda: file.unlink(),
                lambda: os.truncate(file, offset),
                lambda: flip(file, offset),
                lambda: shutil.copyfile(old, disk / old.name),
                lambda: [
                    shutil.copyfile(it, disk / it.name)
                    for it in olds
                    if not (disk / it.name).exists()
                ],
                lambda: shutil.copyfile(old, file),
                lambda: file.write_bytes(file.read_bytes()[:offset] + old.read_bytes()[offset:]),
                lambda: file.rename(disk / old.name),
            ]
        )()

    async def hide_files(self, owner: Instance) -> None:
        """Takes the files from under the running program, and later gives them back."""
        aside, owner.record["harmed"] = self.fleet.new_disk(), True
        for file in list(self.disk.iterdir()):
            with contextlib.suppress(FileNotFoundError):
                file.rename(aside / file.name)
        await self.work(owner)
        await owner.kill()
        await self.probe(await self.copy(self.disk))
        for file in list(aside.iterdir()):
            # The healing may have reused the name of a file that held nothing acked.
            if not (self.disk / file.name).exists():
                file.rename(self.disk / file.name)

    async def wreck_files(self, owner: Instance) -> None:
        """Damages the running program's files for good. If it cannot boot again, the volume is
        retired."""
        if len(self.spare) < 2:
            return
        await self.snapshot(self.disk)
        await owner.pause()
        owner.record["harmed"] = True
        self.damage(self.disk)
        owner.signal(signal.SIGCONT)
        await self.work(owner)
        await owner.kill()
        await self.probe(await self.copy(self.disk))
        self.chaos.background(self.chaos.retire_anywhere(self.volume))
        self.next_volume()

    async def flood(self, owner: Instance) -> None:
        """Its agent is frozen, and holds its requests. It takes writes in doubt: past the window of
        16,384, or past a checkpoint. Then it is killed, or a clone takes over on another host, or
        neither; and the agent wakes."""
        await owner.kill()
        owner, agent = await self.launch(timeout=0.25), self.fleet.services[self.hosts[0], "agent"]
        owner.record["held_up"] = True
        send_signal(agent.pid, signal.SIGSTOP)
        count, size = self.rng.choice([(20_000, 30), (24, 1 << 20), (24, 1 << 20)])
        await owner.ask([self.client.write(size) for _ in range(count)])
        if (dice := self.rng.random()) < 0.25:
            await owner.kill()
        elif dice < 0.75:
            await self.launch(await self.copy(self.disk) if dice < 0.5 else None, host="h1")
        send_signal(agent.pid, signal.SIGCONT)
        await owner.ask(self.client.audit())

    async def round(self, fault: Callable[..., Any], *args: Any) -> None:
        owner = await self.launch()
        if owner.alive:
            await self.work(self.load(owner))
            await fault(owner, *args)
            self.chaos.count(fault.__name__ + "".join(f"_{arg:.0f}s" for arg in args))
        else:
            await sleep(0.1)
        for instance in self.running:
            await instance.kill()
            if instance.disk != self.disk and instance.disk not in self.disks.values():
                shutil.rmtree(instance.disk, ignore_errors=True)
        self.running.clear()
        if self.volume in self.chaos.retired and self.spare:
            self.next_volume()

    async def attack(self) -> None:
        faults = [
            self.crash,
            self.close,
            self.pause_and_clone,
            self.clone_in_place,
            self.race_clones,
            self.roll_back,
            self.replay,
            self.old_manifest,
            self.mix,
            self.hide_files,
            self.wreck_files,
            self.fill_disk,
        ]
        while now() < self.chaos.deadline:
            await self.round(self.rng.choices(faults, [3, 1, 3, 2, 2, 2, 2, 1, 3, 1, 0.2, 1.5])[0])

    async def serve(self) -> None:
        """No faults of its own, so that it has calls in flight through all of the mesh's."""
        while now() < self.chaos.deadline:
            owner = await self.launch()
            owner.record["steady"] = True
            self.load(owner, 1, [0.005])
            await self.outlast(owner)

    async def idle(self) -> None:
        """Asks nothing, and so must be told of a recovery."""
        while now() < self.chaos.deadline:
            owner = await self.launch()
            await asyncio.gather(self.outlast(owner), self.note_renewals(owner))

    async def note_renewals(self, owner: Instance) -> None:
        """Nobody else claims this volume, so a new epoch shows that its owner has carried on."""
        epoch = owner.booted and owner.record["boot"]["counter"]
        while owner.alive:
            code, out, _ = await self.fleet.attempt(
                f"volume inspect {self.volume} --json --timeout 0.5"
            )
            if not code and (seen := json.loads(out).get("epoch", 0)) > epoch:
                epoch = seen
                owner.record.setdefault("renewals", []).append(now())
            await sleep(0.5)

    async def outlast(self, owner: Instance) -> None:
        await asyncio.wait([owner.reader], timeout=max(0, self.chaos.deadline - now()))
        await owner.kill()
        await sleep(0.05)

    async def duel(self) -> None:
        """Takeover upon takeover of a busy volume. Nobody is stopped: the losers must be told."""
        owner = await self.launch()
        while now() < self.chaos.deadline:
            if (
                owner.alive and self.rng.random() < 0.3
            ):  # On a copy. The owner wakes in the middle of the boot.
                await owner.pause()
                copy = await self.copy(self.disk)
                asyncio.get_running_loop().call_later(
                    self.rng.uniform(0.01, 0.12), owner.signal, signal.SIGCONT
                )
                rivals = [await self.launch(copy, "any")]
                owner.signal(signal.SIGCONT)
            else:
                rivals = await asyncio.gather(
                    *(self.launch(expect="shared") for _ in range(self.rng.choice([1, 1, 1, 3])))
                )
            for rival in filter(lambda it: it.alive, rivals):
                self.load(rival, 2, [0, 0.003])
            owner = max(
                [owner, *rivals], key=lambda it: it.record["boot"]["counter"] if it.booted else 0
            )
            self.chaos.count("duel")
            await sleep(self.rng.choice([0.01, 0.03, 0.1, 0.25]))
            for it in [it for it in self.running if not it.alive]:
                self.running.remove(it)
                if it.disk != self.disk and not any(
                    other.disk == it.disk for other in self.running
                ):
                    shutil.rmtree(it.disk, ignore_errors=True)
        await asyncio.gather(*(it.kill() for it in self.running))

    async def stammer(self) -> None:
        """SQL transactions arrive a few statements at a time, while the instance's calls time out,
        and rivals take over. The client mostly ignores failures, and goes on to COMMIT."""

        async def talk(owner: Instance) -> None:
            while owner.alive and now() < self.chaos.deadline:
                requests = (
                    self.client.transaction()
                    if self.rng.random() < 0.7
                    else [self.client.change(), *self.client.audit()]
                )
                while requests and owner.alive:
                    size = self.rng.choice([1, 1, 1, 2, 8])
                    replies, requests = await owner.ask(requests[:size]), requests[size:]
                    if (
                        requests
                        and requests[-1]["op"] == "commit"
                        and not all(map(confirmed, replies))
                        and self.rng.random() < 0.3
                    ):
                        requests = [self.client.say("rollback", "rollback")]
                    await sleep(self.rng.choice([0, 0.005, 0.02]))

        async def time_outs(owner: Instance) -> None:
            await owner.close()
            owner = await self.launch(
                timeout=0.25, via=(via := f"sql-{self.chaos.tenants.index(self)}")
            )
            await owner.ask([self.client.table()])
            self.chaos.background(talk(owner))
            for last in [False] * self.rng.randint(2, 8) + [True]:
                await sleep(self.rng.uniform(0.02, 0.25))
                await self.fleet.net(
                    via, "rules", {self.rng.choice(["sql>agent", "agent>sql"]): -1}
                )
                await sleep(self.rng.choice([0.1, 0.26, 0.3, 0.55]))
                if last and (dice := self.rng.random()) < 0.25:
                    await owner.kill()
                elif last and dice < 0.8:
                    rival = (
                        await self.launch(await self.copy(self.disk), "any")
                        if dice < 0.5
                        else await self.launch(expect="shared")
                    )
                    self.load(rival)
                await self.fleet.net(via, "rules", {})
            await sleep(0.1)

        while now() < self.chaos.deadline - 3:
            await self.round(time_outs)

    async def be_revoked(self) -> None:
        """Works on the next machine to be revoked, and tries those that already are."""
        chaos = self.chaos
        while now() < chaos.deadline and len(chaos.revoked) < len(self.fleet.doomed):
            owner = self.load(
                await self.launch(host=(host := self.fleet.doomed[len(chaos.revoked)]))
            )
            while (
                owner.alive
                and now() < chaos.deadline
                and now() < chaos.revoked.get(host, math.inf) + 1
            ):
                await sleep(0.05)
            await owner.kill()
            await (await self.launch()).kill()
            if chaos.revoked:
                await (
                    await self.launch(expect="revoked", host=self.rng.choice(list(chaos.revoked)))
                ).kill()

    async def watch(self) -> None:
        """Only reads, and from one node, even once that is deposed or has lost its majority."""

        async def pinned_to_a_node(owner: Instance) -> None:
            await owner.close()
            nodes = list(self.fleet.seats[self.chaos.home[self.volume]])
            for node in self.rng.sample(nodes, len(nodes)):
                if (reader := await self.launch(via=node, timeout=0.25)).alive:
                    break
            failures = 0
            while reader.alive and failures < 2 and now() < self.chaos.deadline:
                failures += not confirmed((await reader.ask(self.client.audit()[:1]))[0])
                await sleep(0.01)
            await self.work(self.load(await self.launch()))
            await reader.ask(self.client.audit())

        while now() < self.chaos.deadline:
            await self.round(pinned_to_a_node)

    async def read_from_deposed(self, leader: str) -> None:
        """The leader is frozen, a clone takes over through its successor, and it wakes to the old
        instance's reads."""

        async def deposed_leader(owner: Instance) -> None:
            await owner.close()
            reader = await self.launch(via=leader)
            await self.fleet.freeze([leader])
            await self.work(self.load(await self.launch()))
            reading = asyncio.ensure_future(reader.ask(self.client.audit()))
            await sleep(0.1)
            self.fleet.signal([leader], signal.SIGCONT)
            await asyncio.wait([reading], timeout=0.3)

        await self.round(deposed_leader)

    async def nap(self) -> None:
        await self.round(self.pause_and_clone, min(30, max(1, self.chaos.deadline - now() - 3)))
        await self.attack()

    async def overflow(self) -> None:
        while now() < self.chaos.deadline - 4:
            await self.round(self.flood)
            await sleep(2)

    async def finish(self) -> None:
        """With every fault undone, each volume must boot and take a write, unless it was
        retired."""
        for volume in list(self.disks):
            self.volume = volume
            if self.volume in self.chaos.retired:
                await self.launch(expect="destroyed")
                await self.launch(self.fleet.new_disk(), "destroyed")
            else:
                instance = await self.launch()
                instance.record["last"] = True
                await instance.ask([self.client.write()])
                await instance.close()


# Faults of the mesh.

WORKLOAD = """name = "background"
seed = 1
warmup_s = 0
duration_s = 8
mesh = { nodes = 5, replicas = 5, zones = 3 }
fleet = { programs = 300, hosts = 6, keys_per_volume = 16, value_bytes = [32, 64] }
traffic = { writes_per_s = 4000, reads_per_s = 500, zipf = 0.8 }
fault = [
    { at_s = 1, kind = "program-clone", programs = 30, clones = 3 },
    { at_s = 4, kind = "program-pause", programs = 30, for_s = 2 },
]
"""
FILLING = """name = "filling"
seed = 1
warmup_s = 0
duration_s = 1
mesh = { nodes = 5, replicas = 5, zones = 3, dormant_volumes = RECORDS }
fleet = { programs = 10, hosts = 1, keys_per_volume = 16, value_bytes = [32, 64] }
traffic = { writes_per_s = 100, reads_per_s = 0, zipf = 0 }
"""
OVERLOAD = """name = "overload"
seed = 1
warmup_s = 0
duration_s = 12
mesh = { nodes = 5, replicas = 5, zones = 3 }
fleet = { programs = 3000, hosts = 30, keys_per_volume = 16, value_bytes = [32, 64], timeout_s = 4 }
traffic = { writes_per_s = 2000, reads_per_s = 0, zipf = 0 }
burst = [{ at_s = 1, for_s = 4, writes_per_s = 1500000, programs = 3000 }]
"""


class Chaos:
    CELLS: ClassVar = {
        "a": (5, 0),
        "b": (3, 2),
        "c": (3, 0),
    }  # c is never recovered, so that long pauses end in a live cell.

    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.seed, self.rng = fleet, seed, random.Random(seed)
        self.faults, self.events, self.tasks, self.tenants = collections.Counter(), [], set(), []
        self.home, self.visited, self.retired, self.revoked = {}, {}, {}, {}
        self.benches, self.relayed, self.revoking = [], collections.Counter(), False
        self.locks = {cell: asyncio.Lock() for cell in self.CELLS}
        self.errors, self.unmoved, self.residents, self.gauges = [], set(), {}, {}
        self.findings, self.overloads, self.stalls, self.floor, self.deadline = [], [], [], 1, 0

    def count(self, fault: str) -> None:
        self.faults[fault] += 1

    def background(self, *jobs: Coroutine[Any, Any, Any]) -> None:
        def reap(task: asyncio.Task[Any]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.errors.append(task.exception())

        for task in map(asyncio.create_task, jobs):
            self.tasks.add(task)
            task.add_done_callback(reap)

    @contextlib.contextmanager
    def event(self, what: str, **details: object) -> Iterator[Fields]:
        self.events.append(event := dict(what=what, start=now(), end=math.inf, **details))
        yield event
        event["end"] = now()

    def trouble(
        self, cell: str, what: str = "trouble"
    ) -> contextlib.AbstractContextManager[Fields]:
        """A time in which volumes that have been in this cell may be unavailable."""
        return self.event(
            what,
            cell=cell,
            volumes=[volume for volume, cells in self.visited.items() if cell in cells],
        )

    def outage(self, cell: str, what: str = "outage") -> contextlib.AbstractContextManager[Fields]:
        """A time in which the cell surely has no majority."""
        return self.event(
            what, volumes=[volume for volume, home in self.home.items() if home == cell]
        )

    async def minority(self, cell: str) -> list[str]:
        leader, *others = await self.fleet.healthy(cell)
        self.rng.shuffle(others)
        return ([leader, *others] if self.rng.random() < 0.7 else others)[: len(others) // 2]

    async def kill_nodes(self, cell: str) -> None:
        self.fleet.signal(await self.minority(cell), signal.SIGKILL)
        await sleep(0.2)

    async def freeze_nodes(self, cell: str) -> None:
        await self.fleet.freeze(victims := await self.minority(cell))
        await sleep(
            3.6 if self.CELLS[cell][1] and self.rng.random() < 0.5 else 0.7
        )  # A spare steps in after 3 s.
        self.fleet.signal(victims, signal.SIGCONT)

    async def flicker(self, cell: str, seconds: float = 2.5) -> None:
        """Any nodes at all are paused and thawed, every few milliseconds."""
        seats, stop = self.fleet.seats[cell], now() + seconds
        with self.trouble(cell):
            while now() < stop:
                pids = self.fleet.enclaves(
                    self.rng.sample(seats, self.rng.randint(1, len(seats) - 1))
                )
                for pid in pids:
                    send_signal(pid, signal.SIGSTOP)
                await sleep(self.rng.choice([0.003, 0.01, 0.03, 0.08, 0.15]))
                for pid in self.rng.sample(pids, len(pids)):
                    send_signal(pid, signal.SIGCONT)
                    await sleep(self.rng.choice([0, 0, 0.002, 0.01]))

    async def scramble(self, cell: str, seconds: float = 2.5) -> None:
        """Any links at all are cut one way, delayed or reset, and it changes every few
        milliseconds."""
        pairs, stop = (
            [f"{a}>{b}" for a, b in itertools.permutations(self.fleet.seats[cell], 2)],
            now() + seconds,
        )
        with self.trouble(cell):
            while now() < stop:
                share = self.rng.choice([0.15, 0.3, 0.5])
                await self.fleet.net(
                    cell,
                    "rules",
                    {
                        it: self.rng.choice([-1, -1, 0.005, 0.03, 0.08])
                        for it in pairs
                        if self.rng.random() < share
                    },
                )
                if self.rng.random() < 0.15:
                    await self.fleet.net(cell, "reset", self.rng.sample(pairs, 2))
                await sleep(self.rng.choice([0.02, 0.06, 0.15, 0.4]))
            await self.fleet.net(cell, "rules", {})

    async def storm(self, cell: str) -> None:
        """Both of those, while a node is replaced."""

        async def replace(victims: Sequence[str]) -> None:
            await sleep(self.rng.uniform(0, 1.5))
            self.fleet.signal(victims, signal.SIGKILL)

        with self.trouble(cell):
            await asyncio.gather(
                self.flicker(cell), self.scramble(cell), replace(await self.minority(cell))
            )
            await self.fleet.healthy(cell)

    async def cut(self, cell: str, how: str) -> None:
        """Only links of a minority suffer, so a whole majority is left, and no call or boot may
        fail."""
        few, seats = await self.minority(cell), self.fleet.seats[cell]
        outward = [f"{a}>{b}" for a in few for b in seats if a != b]
        inward = [f"{b}>{a}" for a in few for b in seats if a != b]
        rules = {
            "mute": dict.fromkeys(outward, -1),
            "deaf": dict.fromkeys(inward, -1),
            "both": dict.fromkeys(outward + inward, -1),
            "some": {it: -1 for it in outward + inward if self.rng.random() < 0.5},
            "slow": {
                it: self.rng.choice([0.04, 0.09, 0.3, 1])
                for it in outward + inward
                if self.rng.random() < 0.7
            },
            "gateway": {
                self.rng.choice([f"g1>{it}", f"{it}>g1"]): -1
                for it in self.rng.sample(seats, self.rng.randint(1, len(seats)))
            },
        }[how]
        self.events.append(dict(what="rules", start=now(), end=now(), rules=rules, few=few))
        await self.fleet.net(cell, "rules", rules)
        await sleep(self.rng.choice([1, 2, TIMEOUT + 0.7]))
        await self.fleet.net(cell, "rules", {})

    async def creep(self, cell: str) -> None:
        """The leader's links grow slow, with no silence that would start an election. The rest are
        a quick majority."""
        leader, *others = await self.fleet.healthy(cell)
        for step in range(1, 31):
            await self.fleet.net(
                cell,
                "rules",
                {
                    pair: step * 0.02
                    for it in others
                    for pair in (f"{leader}>{it}", f"{it}>{leader}")
                },
            )
            await sleep(0.07)
        await sleep(TIMEOUT + 1)
        await self.fleet.net(cell, "rules", {})

    async def strand(self, cell: str) -> None:
        """The voter that is nearest to a gateway loses its link to the leader, and only that."""
        leader, near, *others = await self.fleet.healthy(cell)
        far = {pair: 0.002 for it in (leader, *others) for pair in (f"g1>{it}", f"{it}>g1")}
        await self.fleet.net(cell, "rules", far)
        await sleep(1.5)
        await self.fleet.net(cell, "rules", far | {f"{leader}>{near}": -1, f"{near}>{leader}": -1})
        await sleep(TIMEOUT + 2)
        await self.fleet.net(cell, "rules", {})

    @contextlib.asynccontextmanager
    async def lagging(self, cell: str) -> AsyncIterator[None]:
        """One voter hears everyone but the leader, so it coordinates on old rules. The hostile
        relay favours it."""
        leader, *others = await self.fleet.healthy(cell)
        address = [self.fleet.ip[behind := self.rng.choice(others)], CLIENT]
        await self.fleet.net(cell, "rules", {f"{leader}>{behind}": -1})
        await self.fleet.net("evil", "favour", address, True)
        yield
        await sleep(0.5)
        await self.fleet.net(cell, "rules", {})
        await self.fleet.net("evil", "favour", address, False)

    async def lag(self, cell: str, how: str) -> None:
        for _ in range(3 if how == "claims" else 1):
            async with self.lagging(cell):
                if how == "revoke":
                    await self.revoke_next(patience=3)

    async def split(self, cell: str) -> None:
        """No node has a majority that it can both reach and hear."""
        seats = self.rng.sample(self.fleet.seats[cell], len(self.fleet.seats[cell]))
        with self.trouble(cell):
            await self.fleet.net(
                cell, "rules", {f"{a}>{b}": -1 for a, b in itertools.combinations(seats, 2)}
            )
            with self.outage(cell):
                await sleep(1)
            await self.fleet.net(cell, "rules", {})
            await self.fleet.healthy(cell)

    async def churn(self, cell: str) -> None:
        """Every voter in turn is replaced, as fast as the cell allows, and some under a permit."""
        for machine in await self.fleet.healthy(cell):
            if self.rng.random() < 0.3 and machine in await self.fleet.healthy(cell):
                await self.fleet.attempt(f"order permit {machine[1:]} --cell {cell} --timeout 5")
            await self.fleet.power_off([machine])
            await self.fleet.power_on([machine])
            await self.fleet.healthy(cell)
        await self.fleet.insist(f"order cancel-permit --cell {cell}")

    async def resize(self, cell: str) -> None:
        """From five voters to three or back, while nodes are paused."""
        before = len(await self.fleet.healthy(cell))
        await asyncio.gather(
            self.flicker(cell, 0.7), self.fleet.insist(f"order voters {8 - before} --cell {cell}")
        )
        if cell == "a":
            await asyncio.gather(
                self.scramble(cell, 0.7), self.fleet.insist(f"order voters 5 --cell {cell}")
            )

    async def flap(self, cell: str, how: str, seconds: float = TIMEOUT + 2) -> None:
        """Two things flap at once, each to its own beat. A whole majority is left, so no call or
        boot may fail."""
        fleet, seats, stop, rules = self.fleet, self.fleet.seats[cell], now() + seconds, {}
        voters, few = await fleet.healthy(cell), await self.minority(cell)
        two = [
            *few,
            *self.rng.sample(spares := [it for it in seats if it not in voters], len(spares)),
        ][:2]

        async def beat(node: str) -> None:
            others, period = (
                [it for it in seats if it != node],
                self.rng.choice([0.02, 0.1, 0.3, 0.6, 1.2]),
            )
            ways = self.rng.choice([["{0}>{1}"], ["{1}>{0}"], ["{0}>{1}", "{1}>{0}"]])
            pairs = [
                way.format(node, it)
                for way in ways
                for it in ([self.rng.choice(others)] if how == "links" else others)
            ]
            while now() < stop:
                for is_down in (True, False):
                    rules[node] = pairs * is_down
                    if how == "pauses":
                        fleet.signal([node], signal.SIGSTOP if is_down else signal.SIGCONT)
                    elif how in ("links", "cuts"):
                        await fleet.net(
                            cell, "rules", {pair: -1 for cut in rules.values() for pair in cut}
                        )
                    elif is_down:
                        await fleet.net(cell, "reset", pairs) if how == "resets" else fleet.signal(
                            [node], signal.SIGKILL
                        )
                    await sleep(period * self.rng.uniform(0.7, 1.3))

        await asyncio.gather(*map(beat, two))

    @contextlib.asynccontextmanager
    async def thieves(self, cell: str, how: str) -> AsyncIterator[None]:
        """A signing key's holder waits to halt each node. The cell serves throughout, and no node
        is asked while it is paused or cut from a majority, so none may obey. One that does is
        started again, so that the run can go on."""

        async def lie_in_wait(node: str) -> None:
            while True:
                waiting[node] = await fleet.spawn(
                    *f"recover halt --mesh view-thief-{node} --timeout 60 --json".split(),
                    stdin=DEVNULL,
                    stdout=PIPE,
                    stderr=DEVNULL,
                )
                out = (await waiting[node].communicate())[0]
                if any(seat["halted"] for seat in json.loads(out).get("seats", ())):
                    self.events.append(
                        dict(what="halted", start=now(), end=now(), node=node, how=how)
                    )
                    await fleet.power_off([node])
                    return await fleet.power_on([node])

        fleet, waiting, asked = (
            self.fleet,
            {},
            (await self.fleet.net("thief", "counts")).get("halt_requests", 0),
        )
        tasks = [asyncio.create_task(lie_in_wait(node)) for node in fleet.seats[cell]]
        try:
            await sleep(1.5)  # The tool first looks for a leader for a second.
            yield
            await fleet.healthy(cell)
            await sleep(0.3)
            await fleet.healthy(cell)
            for task in (it for it in tasks if it.done()):
                task.result()
            if (await fleet.net("thief", "counts")).get("halt_requests", 0) == asked:
                raise Stuck("no node was asked for a halt challenge")
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*map(end, waiting.values()))

    async def halt(self, cell: str, how: str) -> None:
        fleet, seats = self.fleet, self.fleet.seats[cell]
        before = len(await fleet.healthy(cell))
        if how in ("resized", "spare", "far", "woken") and before == len(seats):
            await fleet.insist(f"order voters 3 --cell {cell}")
        async with self.thieves(cell, how):
            voters = await fleet.healthy(cell)
            spares = [it for it in seats if it not in voters]
            for _ in range(
                3 * (how in ("joining", "resized"))
            ):  # The spares restart along with a minority.
                voters = await fleet.healthy(cell)
                fleet.signal(
                    [*await self.minority(cell), *(it for it in seats if it not in voters)],
                    signal.SIGKILL,
                )
                await sleep(0.5)
            if how == "lagging":
                async with self.lagging(cell):
                    await sleep(2)
            if how == "spare":  # The spares hear late that each voter in turn is replaced.
                await fleet.net(cell, "rules", {f"{a}>{b}": 0.1 for a in seats for b in spares})
                for machine in voters:
                    fleet.signal([machine], signal.SIGKILL)
                    await sleep(0.2)
                    await fleet.tool(
                        f"status --mesh view-{cell} --wait --timeout 25"
                    )  # It calls so slow a spare down.
                await fleet.net(cell, "rules", {})
            if how in (
                "far",
                "woken",
            ):  # On slow links, nodes restart; or a spare wakes to find every voter replaced.
                slow = spares[:1] if how == "woken" else [*spares, *voters[-1:]]
                await fleet.net(
                    "thief",
                    "spare",
                    logs := {fleet.ip[it]: str(fleet.root / f"{it}.log") for it in slow},
                )
                await sleep(0.1)
                await fleet.freeze(slow)
                await fleet.net(
                    cell,
                    "rules",
                    {
                        pair: 0.15
                        for a in slow
                        for b in seats
                        if b not in slow
                        for pair in (f"{a}>{b}", f"{b}>{a}")
                    },
                )
                for machine in voters * (how == "woken"):
                    fleet.signal([machine], signal.SIGKILL)
                    await sleep(0.3)
                    await fleet.tool(f"status --mesh view-{cell} --wait --timeout 25")
                nodes = json.loads(await fleet.tool(f"status --mesh view-{cell} --json"))["nodes"]
                await fleet.net(
                    "thief", "spare", logs, [it["member"] for it in nodes if it["state"] == "voter"]
                )
                fleet.signal(slow, signal.SIGCONT if how == "woken" else signal.SIGKILL)
                await sleep(3)
                await fleet.net("thief", "spare", logs)
                await fleet.net(cell, "rules", {})
        await fleet.net("thief", "spare", {})
        await fleet.insist(f"order voters {before} --cell {cell}")

    async def repeat_orders(self, cell: str, *others: str) -> None:
        """A key gives orders, and signs one ahead for a host to keep. It is retired, and they all
        come again. The floor rises in every cell, for the sake of later moves."""

        async def signed(action: str, ahead: int = 0) -> str:
            number = int(await fleet.tool(f"order next --cell {cell}")) + ahead
            await fleet.tool(
                f"order {action} --cell {cell} --signing-key {key} --sequence {number} --out "
                f"{key}-{number}.order --yes"
            )
            return f"order submit {key}-{number}.order --timeout 5"

        async def state() -> tuple[int, Any]:
            view = json.loads(await fleet.tool(f"status --mesh view-{cell} --wait --json"))[
                "cells"
            ][0]["view"]
            return view["volume_limit"], json.loads(
                await fleet.tool(f"order list --cell {cell} --json")
            )

        fleet, key = self.fleet, f"old-{self.floor}.key"
        while self.revoking and not self.errors:  # Its orders would take these numbers.
            await sleep(0.01)
        self.revoking = True
        await fleet.tool(f"signer new {key} --serial {self.floor}")
        await fleet.roots_sign(f"{key}.delegation")
        used = []
        for limit in (15_000_000, 14_000_000):
            used.append(await signed(f"volume-limit {limit}"))
            await fleet.tool(used[-1])
        kept, self.floor = await signed("volume-limit 1", ahead=1), self.floor + 1
        for it in (cell, *others):
            await fleet.insist(f"order signer-floor {self.floor} --cell {it} --yes")
        before = await state()
        fleet.signal(await self.minority(cell), signal.SIGKILL)
        for order in self.rng.sample([*used, kept] * 2, 6):
            code, _, err = await fleet.attempt(order)
            if code == 0 if order == kept else "retired" in err:
                self.findings.append(
                    f"orders: `{order}` of a retired key, "
                    f"{'never' if order == kept else 'once'} carried out, "
                    f"exited {code}: {err[-200:]}"
                )
        if (after := await state()) != before or before[0] != 14_000_000:
            self.findings.append(
                f"orders: a retired key's orders changed the cell from {before[0]}, "
                f"{before[1]['next']} "
                f"to {after[0]}, {after[1]['next']}"
            )
        await fleet.insist(f"order volume-limit 16000000 --cell {cell}")
        self.revoking = False

    async def overload(self, cell: str) -> None:
        """The nodes share one core, and are offered far more than they can take. Once that ends,
        with the ordinary load still on, the cell has one timeout in which to come back by
        itself."""

        def confine(cores: Iterable[int]) -> None:
            for thread in (
                it
                for pid in fleet.enclaves(fleet.seats[cell])
                for it in pathlib.Path(f"/proc/{pid}").glob("task/*")
            ):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(thread.name), cores)

        fleet, cores = self.fleet, os.sched_getaffinity(0)
        (fleet.root / "overload.toml").write_text(OVERLOAD)
        child = await fleet.spawn(
            *(
                f"bench overload.toml --mesh view-{cell} --platform-root platform.key "
                "--signing-key signing.key "
                f"--run over{next(fleet.serial)} --dir . --threads 2 --host-disk none --start-at "
                "- --json"
            ).split(),
            stdin=PIPE,
            stdout=PIPE,
            stderr=PIPE,
        )
        while (line := await child.stderr.readline()) and b"standard input" not in line:
            pass
        start, talking = (
            now(),
            asyncio.ensure_future(child.communicate(f"{int(time.time()) + 2}\n".encode())),
        )
        await sleep(2 - time.time() % 1)
        with self.trouble(cell):
            confine([self.rng.choice(sorted(cores))])
            await sleep(5 + TIMEOUT)
            confine(cores)
        out, err = await talking
        if "writes" not in (report := json.loads(out) if out.strip() else {}):
            raise Stuck(f"the overload's benchmark gave no report: {report or err[-300:]}")
        peaks = [
            int(kib) >> 10
            for pid in fleet.enclaves(fleet.seats[cell])
            for kib in re.findall(
                r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text()
            )
        ]
        self.overloads.append(dict(report, start=start, end=now(), peak_mib=max(peaks)))
        self.findings += [f"overload: a node took {it} MiB" for it in peaks if it > 1024]

    @contextlib.contextmanager
    def broken_disks(self, machines: Sequence[str], how: str) -> Iterator[None]:
        pids, folders = (
            self.fleet.enclaves(machines),
            [self.fleet.root / f"{it}.data" for it in machines],
        )
        for pid in pids * (how == "full"):
            limit_files(pid, 0)
        for folder in folders * (how == "failing"):
            set_immutable(folder, True)
        for folder in folders * (how == "lost"):
            shutil.rmtree(folder.rename(f"{folder}.lost"), ignore_errors=True)
        yield
        for pid in pids * (how == "full"):
            limit_files(pid, resource.RLIM_INFINITY)
        for folder in folders:
            folder.mkdir(exist_ok=True)
            set_immutable(folder, False)

    async def break_disks(self, cell: str, how: str, many: str) -> None:
        few = await self.minority(cell)
        if many == "minority":
            with self.broken_disks(few, how):
                return await sleep(self.rng.choice([0.5, 1.5, 3.5]))
        with self.trouble(cell):
            with self.broken_disks([it for it in self.fleet.seats[cell] if it not in few], how):
                await sleep(0.05)  # A write that had begun may end.
                with self.outage(cell, "no disks" if how == NO_WRITES else "bad disks"):
                    await sleep(1)
            await self.fleet.healthy(cell)

    async def depose(self, cell: str) -> None:
        await self.residents[cell].read_from_deposed((await self.fleet.healthy(cell))[0])

    async def back_up(self, machines: Sequence[str]) -> None:
        for machine in machines:
            await asyncio.to_thread(
                copy_disk, self.fleet.root / f"{machine}.data", self.fleet.root / f"{machine}.old"
            )
        await sleep(0.3)

    def spoil(self, machines: Sequence[str]) -> None:
        for machine in machines:
            data, how = (
                self.fleet.root / f"{machine}.data",
                self.rng.choice(["old", "old", "cut", "empty"]),
            )
            self.count(f"node_disk_{how}")
            if how == "old":
                copy_disk(self.fleet.root / f"{machine}.old", data)
            for file in list(data.iterdir()):
                if how == "empty":
                    file.unlink()
                elif how == "cut" and file.suffix == ".log":
                    os.truncate(file, used_length(file) // 2)

    async def restart_nodes_on_bad_disks(self, cell: str) -> None:
        await self.back_up(victims := await self.minority(cell))
        await self.fleet.power_off(victims)
        self.spoil(victims)
        await self.fleet.power_on(victims)

    async def clone_node(self, cell: str) -> None:
        await self.back_up([machine := (await self.minority(cell))[0]])
        name = f"clone-{cell}"
        await self.fleet.start(
            name,
            "node",
            f"--mesh view-clone --machine {machine} --data-dir {machine}.old "
            f"--image {self.fleet.image} --bind {self.fleet.ip['clone']}",
            wait=False,
        )
        await sleep(0.5)
        await self.fleet.stop(name, "node")

    async def freeze_majority(self, cell: str) -> None:
        spared = await self.minority(cell)
        victims = [it for it in self.fleet.seats[cell] if it not in spared]
        with self.trouble(cell):
            await self.fleet.freeze(victims)
            with self.outage(cell):
                await sleep(self.rng.choice([0.5, 1, 1, TIMEOUT + 0.5]))
            self.fleet.signal(victims, signal.SIGCONT)
            await self.fleet.healthy(cell)

    async def lose_and_recover(self, cell: str, how: str) -> None:
        fleet, seats, absent = self.fleet, self.fleet.seats[cell], []
        if how in ("bad_logs", "halt", "absent"):
            await self.back_up(few := await self.minority(cell))
        if how == "mid_swap":
            fleet.signal(await self.minority(cell), signal.SIGKILL)
            await sleep(self.rng.uniform(0, 0.15))
        if how == "halt":
            await fleet.power_off(dead := [it for it in seats if it not in few])
            await fleet.power_on(dead)
            await fleet.tool(
                f"recover draft-halt --cell {cell} {(order := f'halt-{next(fleet.serial)}.json')}"
            )
            await fleet.roots_sign(order)
            await fleet.attempt(f"recover halt --cell {cell} {order} --timeout 3")
        if (
            how == "mid_storm"
        ):  # The power goes while nodes lag each other, and the links stay cut until it has.
            storm = asyncio.gather(self.flicker(cell, 1), self.scramble(cell, 1))
            await sleep(self.rng.uniform(0.3, 0.9))
            await asyncio.gather(fleet.power_off(seats), storm)
        if how == "full_disks":
            with self.broken_disks(await self.minority(cell), NO_WRITES):
                await sleep(0.7)
                await fleet.power_off(seats)
        await fleet.power_off(seats)
        with self.outage(cell, "lost"):
            if how == "bad_logs":
                self.spoil(few)
            if how == "absent":
                absent = few
            if how == "restart_first":  # The cell must stay closed.
                await fleet.power_on(seats)
                await sleep(0.7)
                await fleet.power_off(seats)
            if how == "abandoned":  # A plan is signed, and its nodes die.
                await fleet.plan(cell)
                await fleet.power_off(seats)
            await fleet.plan(cell, absent)
        for is_confirmed in dict(twice=[True], cut_apply=[False, True]).get(
            how, ()
        ):  # The successor dies as it is born.
            if is_confirmed:
                with self.outage(cell):
                    await fleet.confirm(cell, 20)
            applying = await fleet.spawn(
                "recover", "apply", "--cell", cell, stdout=DEVNULL, stderr=DEVNULL
            )
            # The second `apply` has only the activation left, and is soon done.
            await (
                applying.wait()
                if how == "twice"
                else sleep(self.rng.uniform(0.01, 0.06 if is_confirmed else 0.25))
            )
            await end(applying)
            await sleep(self.rng.uniform(0, 0.2) * (how == "twice"))
            await fleet.power_off(seats)
            await fleet.plan(
                cell, was_cut_off=is_confirmed and applying.returncode != 0 and how == "cut_apply"
            )
        with self.outage(cell):
            patience = await fleet.confirm(cell, 20, absent)
        await fleet.insist(f"recover apply --cell {cell}", patience)
        with self.outage(cell, "activated"):
            pass
        await fleet.power_on(absent)
        await fleet.healthy(cell)
        self.count("recovery")

    async def repin(self, *cells: str) -> None:
        """Programs need no new manifests. Now and then they get some, and use either."""
        if self.rng.random() < 0.3:
            await self.fleet.sign_all()

    async def recovery(self, cell: str, how: str) -> None:
        with self.trouble(cell, "recovery"):
            await self.lose_and_recover(cell, how)
        await self.repin(cell)

    async def retire(self, volume: str) -> None:
        self.retired[volume] = math.inf
        with self.event("retiring", volumes=[volume]):
            await self.fleet.insist(f"order retire --volume {volume} --yes")
        self.retired[volume] = now()
        self.count("retire")

    async def retire_anywhere(self, volume: str) -> None:
        while volume not in self.retired:
            async with self.locks[cell := self.home[volume] or "a"]:
                if self.home[volume] == cell and volume not in self.retired:
                    await self.retire(volume)
            await sleep(0.01)

    async def move(self, source: str, target: str, how: str) -> None:
        fleet = self.fleet
        here = [
            it
            for it, home in self.home.items()
            if home == source and it not in self.retired and it not in self.unmoved
        ]
        if not (volumes := self.rng.sample(here, (len(here) + 1) // 2)):
            return
        for volume in volumes:
            self.home[volume] = None
            self.visited[volume].add(target)
        self.events.append(
            moving := dict(what="moving", start=now(), end=math.inf, volumes=volumes)
        )
        order = f"order move --to {target} " + " ".join(f"--volume {volume}" for volume in volumes)
        lost = [cell for cell in (source, target) if cell != "c"]
        lost = self.rng.sample(lost, self.rng.randint(1, len(lost)))
        if how == "plain":
            await fleet.insist(order)
        elif how == "storm":
            with self.trouble(source), self.trouble(target):
                await asyncio.gather(
                    *(self.flicker(it, 1.5) for it in (source, target)),
                    fleet.insist(order),
                    *(self.scramble(it, 1.5) for it in (source, target) if it != "c"),
                )
        elif how == "lag":
            async with self.lagging(source) if source != "c" else contextlib.nullcontext():
                await fleet.insist(order)
        elif how == "there_and_back":
            for _ in range(3):
                await fleet.insist(order)
                await fleet.insist(order.replace(f"--to {target}", f"--to {source}"))
            await fleet.insist(order)
        elif how == "kill_leaders":
            leaders = [(await fleet.healthy(cell))[0] for cell in (source, target)]
            ordering = asyncio.create_task(fleet.attempt(order))
            await sleep(self.rng.uniform(0, 0.03))
            fleet.signal(leaders, signal.SIGKILL)
            await ordering
            await fleet.insist(order)
        elif how == "retire":
            doomed = [
                it.volume for it in self.tenants if it.volume in volumes and len(it.spare) > 2
            ]
            with self.trouble(target):  # The volumes are in transit when the order to retire comes.
                await fleet.freeze(fleet.seats[target])
                await fleet.attempt(f"{order} --timeout 0.5")
                fleet.signal(fleet.seats[target], signal.SIGCONT)
                for volume in doomed[:1]:
                    with self.event("retiring", volumes=[volume]) as event:
                        code, *_ = await fleet.attempt(f"order retire --volume {volume} --yes")
                    if code == 0:
                        self.retired[volume] = now()
                    else:
                        self.events.remove(event)
                await fleet.insist(order)
            for volume in doomed[:1]:
                await self.retire(volume)
        else:
            with self.trouble(source, "recovery"), self.trouble(target, "recovery"):
                if how == "recover_in_transit":
                    await fleet.freeze(fleet.seats[target])
                    with self.outage(target):
                        await fleet.attempt(f"{order} --timeout 0.5")
                    ordering = asyncio.create_task(sleep(0))
                else:
                    ordering = asyncio.create_task(fleet.attempt(f"{order} --timeout 0.5"))
                    await sleep(self.rng.uniform(0, 0.05))
                await asyncio.gather(
                    ordering, *(self.lose_and_recover(cell, "power") for cell in lost)
                )
                fleet.signal(fleet.seats[target], signal.SIGCONT)
                await fleet.insist(order)
                await self.repin(*lost)
        moving["end"] = now()
        self.home.update(dict.fromkeys(volumes, target))
        self.faults["volumes_moved"] += len(volumes)

    async def strike_mesh(self, deck: Iterator[tuple[Any, ...]]) -> None:
        while now() < self.deadline - 2:
            fault, *how = next(deck)
            cells = (
                self.rng.sample("abc", 2)
                if fault == self.move
                else [
                    self.rng.choice(
                        "aabbc"
                        if fault
                        in (self.kill_nodes, self.freeze_nodes, self.depose, self.freeze_majority)
                        else "aab"
                    )
                ]
            )
            if fault == self.repeat_orders:
                cells += [it for it in "abc" if it not in cells]
            async with contextlib.AsyncExitStack() as held:
                for cell in sorted(cells):
                    await held.enter_async_context(self.locks[cell])
                if fault == self.clone_node:
                    await held.enter_async_context(self.cloning)
                if now() > self.deadline - 1:
                    return
                with self.event(
                    "fault", name=(name := "_".join([fault.__name__, *how])), cells=cells
                ) as event:
                    await fault(*cells, *how)
                    event["undone"] = now()
                    for cell in cells:
                        await self.fleet.healthy(cell)
                self.count(name)
                await sleep(0.4)  # Programs get back to work.

    async def strike_hosts(self) -> None:
        fleet = self.fleet
        while now() < self.deadline - 2:
            await sleep(self.rng.uniform(1, 2.5))
            machine, service = self.rng.choice(
                [
                    ("h1", "agent"),
                    ("h2", "agent"),
                    ("g1", "gateway"),
                    ("g2", "gateway"),
                    ("h2", "platform"),
                    ("g2", "frozen"),
                ]
            )
            if (
                service == "frozen"
            ):  # g1 may be cut off meanwhile, so this is shorter than the timeout.
                send_signal(fleet.services[machine, "gateway"].pid, signal.SIGSTOP)
                await sleep(self.rng.uniform(0.1, 1.5))
                send_signal(fleet.services[machine, "gateway"].pid, signal.SIGCONT)
                self.count("freeze_gateway")
                continue
            if service != "platform":
                await self.read_relay(machine)
            with self.event(service, host=machine):
                await fleet.stop(machine, service)
                await sleep(self.rng.uniform(0, 0.3))
                await (fleet.start_platform if service == "platform" else fleet.start_relay)(
                    machine
                )
            self.count(f"kill_{service}")

    async def read_relay(self, machine: str) -> None:
        for name in ("answered", "hedged", "ejections"):
            self.relayed[name] += int(await self.fleet.metric(machine, f"relay_{name}_total"))

    async def revoke(self) -> None:
        """It takes no turn with the other faults, so the orders meet them all."""
        while now() + (pause := self.rng.uniform(0.3, 1.5) * self.seconds / 4) < self.deadline - 3:
            await sleep(pause)
            await self.revoke_next()

    async def revoke_next(self, patience: float | None = None) -> None:
        async def order(host: str) -> None:
            with self.event("revoking", host=host):
                await self.fleet.insist(f"order revoke-machine {host} --yes")
            self.revoked[host], self.revoking = now(), False
            self.count("revoke_machine")

        if not self.revoking and len(self.revoked) < len(self.fleet.doomed):
            self.revoking, deadline = True, now() + (patience or math.inf)
            self.background(order(self.fleet.doomed[len(self.revoked)]))
            while self.revoking and now() < deadline and not self.errors:
                await sleep(0.01)

    async def bench(self) -> None:
        """Background load. It fails when a cell is lost under it, but it must never see a broken
        promise."""
        (self.fleet.root / "load.toml").write_text(WORKLOAD)
        while now() < self.deadline - 10:
            child = await self.fleet.spawn(
                *(
                    "bench load.toml --mesh view-bench --platform-root platform.key "
                    "--signing-key signing.key "
                    f"--run load{len(self.benches)} --dir . --threads 1 --json"
                ).split(),
                stdout=PIPE,
                stderr=PIPE,
            )
            start, talking = now(), asyncio.ensure_future(child.communicate())
            await asyncio.wait([talking], timeout=self.deadline + 25 - now())
            await end(child)
            out, err = await talking
            self.benches.append(
                dict(
                    json.loads(out) if out.strip() else dict(message=err.decode()[-200:]),
                    start=start,
                    end=now(),
                )
            )
            await sleep(0.5)

    async def watch_status(self, cell: str) -> None:
        while now() < self.deadline:
            with self.event("status", cell=cell) as event:
                report = json.loads(await self.fleet.tool(f"status --mesh view-{cell} --json"))[
                    "cells"
                ][0]
                event.update(verdict=report["verdict"], reason=report["reason"])
            await sleep(0.3)

    async def ask_tools(self) -> None:
        """Once all is quiet, the operator's tools must say of each volume what its last instance
        was told."""
        fleet = self.fleet
        claims = json.loads(await fleet.tool("events --kind claimed --json"))["events"]
        listed = collections.Counter(
            (it["volume"], it["state"], it["cell"])
            for it in json.loads(await fleet.tool("volume list --json"))["volumes"]
        )
        for launch in (
            it
            for it in fleet.launches
            if it.get("last") and it["calls"] and confirmed(it["calls"][-1][3])
        ):
            volume, last = launch["volume"], launch["calls"][-1][3]
            seen = json.loads(await fleet.tool(f"volume inspect {volume} --json"))
            code, out, _ = await fleet.attempt(
                f"volume verify {volume} --mesh view-h1 --machine h1 --disk {launch['disk']} --json"
            )
            checkpoints = (fleet.root / launch["disk"]).glob(
                "*.checkpoint"
            )  # A new one takes two empty writes.
            has_checkpoint = any(int(it.stem, 16) >= last.get("counter", 0) for it in checkpoints)
            facts = dict(
                inspect=(seen["epoch"], seen["machine"], seen["cell"])
                == (launch["boot"]["counter"], launch["host"], self.home[volume])
                and seen["counter"] - last.get("counter", seen["counter"])
                in range(2 + has_checkpoint),
                verify=code == 0 and json.loads(out)["counter"] == seen["counter"],
                events=[
                    (it["volume"], it["machine"]) for it in claims if it["launch"] == seen["owner"]
                ]
                == [(volume, launch["host"])],
                list=[(it[2], n) for it, n in listed.items() if it[:2] == (volume, "live")]
                == [(self.home[volume], 1)],
            )
            self.findings += [
                f"tools: `{tool}` is wrong about {volume}, at {seen['counter']} after {last}"
                for tool, is_right in facts.items()
                if not is_right
            ]
            self.relayed["volumes_inspected"] += 1

    async def hire(
        self,
        role: str,
        client: Kv | Limiter | Vault | Sql,
        cell: str,
        hosts: Sequence[str] = ("h1", "h2"),
        hostility: float = 0,
    ) -> Callable[[], Awaitable[None]]:
        volumes = await self.fleet.names(
            [f"{client.kind}-{len(self.tenants)}-{n}" for n in range(5)], cell
        )
        self.tenants.append(tenant := Tenant(self, client, volumes, hosts, hostility))
        for volume in volumes:
            self.home[volume], self.visited[volume] = cell, {cell}
        await self.fleet.enlist(client.kind, volumes, cell)
        return getattr(tenant, role)

    async def run(self, seconds: float) -> None:
        rngs = (random.Random(f"{self.seed}/{n}") for n in itertools.count())
        small, medium, large = (
            lambda size=size: Kv(next(rngs), size) for size in (100, 8000, 1 << 20)
        )
        limiter, vault = lambda: Limiter(next(rngs)), lambda: Vault(next(rngs))

        def sql() -> Sql:
            return Sql(next(rngs))

        roles = [
            await self.hire("attack", client(), cell, hostility=0.3)
            for cell, clients in dict(
                a=(medium, limiter, sql), b=(small, vault, limiter), c=(large, vault)
            ).items()
            for client in clients
        ]
        roles += [
            await self.hire("duel", client(), cell, hostility=0.6)
            for cell, clients in dict(
                a=(small, small, small, vault), b=(small, limiter, sql)
            ).items()
            for client in clients
        ]
        roles += [await self.hire("be_revoked", small(), cell, ["h1"], 1) for cell in "ab"]
        self.unmoved |= {tenant.volume for tenant in self.tenants[-2:]}
        roles += [await self.hire("idle", small(), cell) for cell in "ab"]
        roles += [
            await self.hire("serve", client(), cell, ["h1"])
            for cell, client in zip("abab", (limiter, vault, sql, small), strict=False)
        ]
        for cell in "abc":
            roles.append(await self.hire("serve", Kv(next(rngs), 30, 1), cell, ["h1"]))
            self.unmoved.add(self.tenants[-1].volume)
            self.gauges[self.tenants[-1].volume] = cell
        for cell in "abc":  # These talk to one node, so they could not follow a move.
            roles.append(await self.hire("watch", vault(), cell, ["h1"]))
            await self.hire("read_from_deposed", vault(), cell, ["h1"])
            self.residents[cell] = self.tenants[-1]
            self.unmoved |= {tenant.volume for tenant in self.tenants[-2:]}
        roles += [await self.hire("overflow", small(), "c", ["h3"])]
        for client in (small, limiter, vault):
            roles.append(await self.hire("nap", client(), "c", ["h1"]))
            self.unmoved.add(self.tenants[-1].volume)
        for cell in "ab":  # Each reaches its agent by a link of its own, which can be held.
            roles.append(await self.hire("stammer", sql(), cell, ["h1"]))
            name, address = (
                f"sql-{len(self.tenants) - 1}",
                [self.fleet.ip["h1"], DETOURS + "ab".index(cell)],
            )
            self.fleet.view(
                name, self.fleet.config(self.CELLS, '[agent]\nlisten = "{}:{}"'.format(*address))
            )
            await self.fleet.net(
                name, "link", address, [self.fleet.ip["h1"], RELAY], "sql", "agent"
            )
        await self.fleet.sign_all()

        cards = [
            (it,)
            for it in (
                self.kill_nodes,
                self.freeze_nodes,
                self.restart_nodes_on_bad_disks,
                self.freeze_majority,
                self.clone_node,
                self.depose,
                self.split,
                self.churn,
                self.resize,
                self.creep,
                self.strand,
            )
        ]
        cards += [(it,) for it in (self.flicker, self.scramble, self.storm)] * 2
        cards += [(self.lag, how) for how in ("claims", "revoke")] * 3
        cards += [(self.cut, how) for how in ("mute", "deaf", "both", "some", "slow", "gateway")]
        cards += [
            (self.break_disks, how, many)
            for how in (NO_WRITES, "lost")
            for many in ("minority", "majority")
        ]
        cards += [
            (self.recovery, how)
            for how in (
                "bad_logs",
                "halt",
                "absent",
                "mid_swap",
                "restart_first",
                "twice",
                "abandoned",
                "cut_apply",
                "mid_storm",
                "full_disks",
            )
        ]
        cards += [
            (self.move, how)
            for how in (
                "there_and_back",
                "lag",
                "storm",
                "kill_leaders",
                "retire",
                "recover_in_transit",
                "recover_racing",
            )
        ]
        second = [
            (self.halt, how) for how in ("joining", "resized", "lagging", "spare", "far", "woken")
        ]
        second += [(self.repeat_orders,), (self.overload,)]
        second += [(self.flap, how) for how in ("links", "cuts", "resets", "pauses", "kills")]
        cards = dict(first=cards, second=second, both=cards + second)[
            os.environ.get("CHAOS_DECK", "first")
        ]
        only, skip = (
            os.environ.get("CHAOS_ONLY", "").split(","),
            os.environ.get("CHAOS_SKIP", "-").split(","),
        )
        cards = [
            card
            for card in cards
            if (name := "_".join([card[0].__name__, *card[1:]]))
            and any(word in name for word in only)
            and not any(word in name for word in skip)
        ]
        deck = (card for _ in itertools.count() for card in self.rng.sample(cards, len(cards)))
        self.seconds, self.deadline, self.cloning = seconds, now() + seconds, asyncio.Lock()
        self.background(
            *(role() for role in roles),
            self.strike_hosts(),
            self.revoke(),
            self.bench(),
            *map(self.watch_status, self.CELLS),
            *(self.strike_mesh(deck) for _ in range(3)),
        )
        while self.tasks and not self.errors:
            if now() > self.deadline + 60:
                raise Stuck("a call or a command has hung")
            await sleep(0.1)
        if self.errors:
            raise self.errors[0]
        await asyncio.gather(*map(self.fleet.healthy, self.CELLS))
        await asyncio.gather(*(tenant.finish() for tenant in self.tenants))
        await self.ask_tools()
        await asyncio.gather(*map(self.read_relay, ("h1", "h2", "g1", "g2")))
        self.relayed.update(await self.fleet.net("evil", "counts"))
        self.relayed.update(await self.fleet.net("thief", "counts"))

    def leaks(self) -> list[str]:
        files = (file for file in self.fleet.root.rglob("*") if file.is_file())
        return [
            f"secrecy: {file} holds a value in the clear"
            for file in files
            if PLANTED.encode() in file.read_bytes()
        ]

    def mishaps(self) -> list[str]:
        found = [f"strays: `{it}` outlived whatever started it" for it in self.fleet.strays]
        for log in self.fleet.root.glob("*.log"):
            found += [
                f"crashes: {log.name}: {it[:200]}"
                for it in re.findall(r".*panicked.*\n.*", log.read_text(errors="replace"))[:1]
            ]
        for bench in self.benches + self.overloads:
            found += [f"bench: {it}" for it in bench.get("failures", ())][:2]
            found += (
                [f"bench: it never started: {bench['message']}"]
                if "cannot read" in bench.get("message", "")
                else []
            )
        found += [
            f"halting: a signing key halted {it['node']} of a serving cell ({it['how']})"
            for it in self.events
            if it["what"] == "halted"
        ]
        troubles = [it for it in self.events if it["what"] in ("trouble", "recovery")]
        found += [
            f"status: at {it['start']:.3f} it called the serving cell {it['cell']} closed: "
            f"{it['reason']}"
            for it in self.events
            if it.get("verdict") == "closed"
            and not any(
                bad["cell"] == it["cell"] and bad["start"] < it["end"] and it["start"] < bad["end"]
                for bad in troubles
            )
        ]
        return found + self.findings

    def machine(self) -> Fields:
        """For waking and for syncing: how often this machine took over 0.1 s, and the
        longest time."""
        times = {
            what: [end - start for it, start, end in self.stalls if it == what]
            for what in ("wake", "sync")
        }
        return {what: [len(it), round(max(it, default=0), 2)] for what, it in times.items()} | dict(
            load=round(os.getloadavg()[0])
        )


# The checker.
# It sees only the record. It believes no digest, and works out each state from the requests.


def meaning(kind: str, state: Fields, request: Fields) -> tuple[Fields | None, list[Fields]]:
    """What a request does in a state: the answer's fields (None if refused), and its atomic
    steps."""
    if kind == "sql":
        return sql_meaning(state, request)
    fields, key, writes = key_meaning(kind, state, request)
    return fields, [{key: value} for value in writes]


def sql_meaning(state: Fields, request: Fields) -> tuple[Fields | None, list[Fields]]:
    """An open transaction's changes wait under the key OPEN, which no successor inherits."""
    op, pending = request["op"], state.get(OPEN)
    seen = state | dict(pending or ())
    if op == "begin":
        return ({"rows": []}, [{OPEN: ()}]) if pending is None else (None, [])
    if op in ("commit", "rollback"):
        return (
            (None, [])
            if pending is None
            else ({"rows": []}, [dict(pending * (op == "commit")) | {OPEN: None}])
        )
    if op == "version":
        return {"rows": [[seen.get("version", 0)]]}, []
    if op in ("rows", "set", "bump") and "table" not in seen:
        return None, []
    if op == "rows":
        return {"rows": [[key, seen[key]] for key in "abcdefn" if key in seen]}, []
    change = (
        {"table": True}
        if op == "table"
        else {"version": request["to"]}
        if op == "stamp"
        else {"n": seen.get("n", 0) + 1}
        if op == "bump"
        else dict.fromkeys(request["keys"], request["to"])
    )
    return {"rows": []}, [change if pending is None else {OPEN: pending + tuple(change.items())}]


def after_sql_failure(state: Fields, call: Call) -> list[Fields] | None:
    """What docs/write/sqlite.md says that a failure leaves, and what a transaction that was rolled
    back may still do. Returns the states that can follow, or None if the call has its ordinary
    meaning."""
    request, sent, answered, reply = call
    ends, undone = request["op"] in ("commit", "rollback"), state.get(UNDONE)
    if reply and reply.get("rolled_back"):
        if state.get(OPEN) is None and request["op"] != "begin":
            return []  # There was no transaction to roll back.
        if ends:
            return [state | {OPEN: None, UNDONE: None}]
        if state.get(OPEN) is not None and undone and sent > undone:
            return [state]
        for write in sql_meaning(state, request)[
            1
        ]:  # Statements that were already on their way may still see it.
            state.update(write)
        return [state | {UNDONE: undone or answered}]
    if (
        reply and not confirmed(reply) and not reply["in_doubt"]
    ):  # It did nothing, so it has ended no transaction either.
        return [state]
    if undone and confirmed(reply) and ends and reply["ok"] != (request["op"] == "rollback"):
        return []
    if (
        undone and confirmed(reply) and request["op"] == "commit"
    ):  # The program's own refusal, which does nothing either.
        return [state]
    if undone and reply and reply["ok"] and not ends and sent > undone:
        return []
    if undone and ends:
        return [state | {OPEN: None, UNDONE: None}]


def key_meaning(kind: str, state: Fields, request: Fields) -> tuple[Fields | None, str, list[Any]]:
    op, key = request["op"], request.get("key", request.get("account"))
    old = state.get(key)
    if kind == "kv":
        return ({"value": old}, key, []) if op == "get" else ({}, key, [request.get("value")])
    if op in ("enrol", "create"):
        fields, new = (
            ({"remaining": BUDGET}, BUDGET) if op == "enrol" else ({"deleted": False}, "live")
        )
        return (fields, key, [new]) if old is None else (None, key, [])
    if old is None:
        return None, key, []
    if op == "remaining":
        return {"remaining": old}, key, []
    if op == "guess" and old == 0:
        return {"verdict": "locked", "remaining": 0, "secret": None}, key, []
    if op == "guess" and request["pin"] == PIN:
        return {"verdict": "right", "remaining": BUDGET, "secret": PLANTED}, key, [old - 1, BUDGET]
    if op == "guess":
        return {"verdict": "wrong", "remaining": old - 1, "secret": None}, key, [old - 1]
    if op == "delete":
        return {"deleted": True}, key, ["deleted"]
    if op == "describe":
        return {"deleted": old == "deleted"}, key, []
    return ({} if (op == "sign") == (old == "live") else None), key, []


def distinct(states: list[Fields]) -> list[Fields]:
    return (
        list({frozenset(state.items()): state for state in states}.values())
        if len(states) > 1
        else states
    )


def booted(launch: Fields) -> bool:
    return bool(launch["boot"] and launch["boot"]["ok"])


def successes(launch: Fields) -> list[tuple[float, float]]:
    """When each thing that the mesh vouched for was asked and answered, the boot too."""
    boots = [(launch["start"], launch["end"])] if booted(launch) else []
    return boots + [
        (sent, answered) for _, sent, answered, reply in launch["calls"] if confirmed(reply)
    ]


def check_state(chain: list[Fields]) -> Iterator[str]:
    """Some one history must explain every answer. Each instance applies its calls in order, and
    hands on all up to its last confirmed one, and then any prefix of those in doubt that were sent
    in time."""
    states = [{}]
    for launch, successor in zip(chain, [*chain[1:], None], strict=False):
        kind, calls = launch["kind"], launch["calls"]
        last = max((n for n, call in enumerate(calls) if confirmed(call[3])), default=-1)
        handed = [dict(state) for state in states] if last < 0 else []
        for n, (request, sent, _, reply) in enumerate(calls):
            if n > last and (not successor or sent > successor["end"]):
                break
            refused, following = reply and not confirmed(reply) and not reply["in_doubt"], []
            for state in states:
                if kind == "sql" and (left := after_sql_failure(state, calls[n])) is not None:
                    following += left
                    continue
                if refused:
                    following.append(state)
                    continue
                fields, writes = meaning(kind, state, request)
                if confirmed(reply):
                    if reply["ok"] != (fields is not None) or any(
                        reply.get(it) != fields[it] for it in fields or ()
                    ):
                        continue
                    writes = writes[-1:]
                following += [state | write for write in writes[:-1]]
                if writes:
                    state.update(writes[-1])
                following.append(state)
            if not following:
                allowed = [meaning(kind, state, request)[0] for state in states[:3]]
                yield (
                    f"state: call {n} of instance {launch['boot']['counter']}, {request}, got "
                    f"{reply}; possible: {allowed}"
                )
                return
            states = following if len(following) == len(states) else distinct(following)
            if n >= last:
                handed += [dict(state) for state in states]
        states = distinct([state | {OPEN: None, UNDONE: None} for state in handed])


def check_owners(chain: list[Fields], launches: list[Fields]) -> Iterator[str]:
    superseded = math.inf
    for launch in reversed(chain):
        if any(sent > superseded for sent, _ in successes(launch)):
            yield (
                f"fencing: instance {launch['boot']['counter']} was served after a newer one had "
                "booted"
            )
        superseded = min(superseded, launch["end"])
        fenced = [
            call[2] for call in launch["calls"] if call[3] and call[3].get("error") == "fenced"
        ]
        rivals = [
            it
            for it in launches
            if it is not launch and (it["boot"] or {}).get("error") not in BAD_DISK
        ]
        if (
            fenced
            and not launch["recovered"]
            and not any(it["start"] < fenced[0] and it["end"] > launch["start"] for it in rivals)
        ):
            yield (
                f"harmless refusals: instance {launch['boot']['counter']} was fenced, but nobody "
                "had claimed"
            )


def check_counters(chain: list[Fields]) -> Iterator[str]:
    """A proof of deletion writes nothing, so it may repeat the last counter."""
    counters = [
        (it["counter"], "position" in it)
        for launch in chain
        for it in [launch["boot"], *(call[3] for call in launch["calls"])]
        if it and "counter" in it
    ]
    for (earlier, _), (later, is_proof) in itertools.pairwise(counters):
        if later < earlier + (not is_proof):
            yield f"counters: {later} came after {earlier}"
    for earlier, later in itertools.pairwise(
        chain
    ):  # Writes in doubt have numbers too, which nobody was told.
        last = max(
            it.get("counter", 0)
            for it in [earlier["boot"], *(call[3] or {} for call in earlier["calls"])]
        )
        if later["boot"]["counter"] <= last + WINDOW:
            yield (
                f"counters: instance {later['boot']['counter']} began within reach of its "
                f"predecessor's {last}"
            )


def check_applications(chain: list[Fields]) -> Iterator[str]:
    verdicts, refills, deleted, signed, seen = (
        collections.Counter(),
        collections.Counter(),
        {},
        {},
        {},
    )
    for request, sent, answered, reply in (call for launch in chain for call in launch["calls"]):
        op, key, ok = (
            request["op"],
            request.get("key", request.get("account")),
            bool(reply and reply["ok"]),
        )
        if op == "guess":
            verdicts[key] += ok and reply["verdict"] != "locked"
            refills[key] += request["pin"] == PIN
        elif ok and (reply.get("deleted") or op == "prove_deleted"):
            deleted[key] = min(answered, deleted.get(key, math.inf))
        elif ok and op == "sign":
            signed[key] = max(sent, signed.get(key, 0))
        for field in ("public_key", "signature"):
            if (
                ok
                and field in reply
                and seen.setdefault((key, field), reply[field]) != reply[field]
            ):
                yield f"vault: key {key} has two values of {field}"
    for account, count in verdicts.items():
        if count > BUDGET * (1 + refills[account]):
            yield f"limiter: account {account} gave {count} verdicts on a budget of {BUDGET}"
    for key, when in deleted.items():
        if signed.get(key, 0) > when:
            yield f"vault: key {key} signed after its deletion"


def keeps_old_counters(launch: Fields, lost: float) -> bool:
    """Only the writes that waited for an owner's new claim may have the old generation's
    counters."""
    calls = [call for call in launch["calls"] if confirmed(call[3])]
    numbered = [call for call in calls if "counter" in call[3] and "position" not in call[3]]
    old = (
        max([launch["boot"]["counter"], *(it[3]["counter"] for it in numbered if it[2] < lost)])
        if calls
        else 0
    )
    claimed = min((answered for _, sent, answered, _ in calls if sent > lost), default=math.inf)
    return any(
        sent > claimed and reply["counter"] >> GENERATION_SHIFT <= old >> GENERATION_SHIFT
        for _, sent, _, reply in numbered
    )


def carried_on(launch: Fields, lost: float, deadline: float) -> bool:
    signs = [answered for sent, answered in successes(launch) if sent > lost or answered > lost + 1]
    return any(lost < it < deadline for it in signs + launch.get("renewals", []))


def check_mesh(launch: Fields, events: list[Fields]) -> Iterator[str]:
    served = successes(launch)
    moved = any(
        it["what"] == "moving" and it["end"] > launch["start"] and it["start"] < launch["gone"]
        for it in events
    )
    for event in events:
        start, stop = event["start"], event["end"]
        if event["what"] in ("outage", "lost") and any(
            start < sent and answered < stop for sent, answered in served
        ):
            yield "majority: a call was served while its cell had no majority"
        if (
            event["what"] == "lost"
            and launch["end"] < start
            and not moved
            and keeps_old_counters(launch, start)
        ):
            yield "generation: an instance carried on after a recovery with its old counters"
        if event["what"] == "no disks" and any(
            start < sent
            and answered < stop
            and request["op"] in ("put", "stamp")
            and confirmed(reply)
            for request, sent, answered, reply in launch["calls"]
        ):
            yield "durability: a write was acked while a majority's disks took nothing"
        if event["what"] == "revoking" and any(sent > stop for sent, _ in served):
            yield "revocation: a revoked machine was served after the receipt"
        if (
            event["what"] == "activated"
            and booted(launch)
            and not launch["held_up"]
            and not moved
            and (
                lost := [
                    it["start"]
                    for it in events
                    if it["what"] == "lost" and launch["end"] < it["start"] < start
                ]
            )
            and not carried_on(launch, lost[-1], stop + FOLLOW)
            and min(launch["gone"], launch.get("killed", math.inf)) > stop + FOLLOW
            and not any(
                it["what"] in ("recovery", "trouble") and stop < it["start"] < stop + FOLLOW
                for it in events
            )
        ):
            yield (
                f"following: instance {launch['boot']['counter']} had neither claimed nor ended "
                f"{FOLLOW} s after a recovery"
            )
        if event["what"] == "retiring" and any(sent > stop for sent, _ in served):
            yield "retirement: a retired volume was served"


def check_errors(launch: Fields, events: list[Fields]) -> Iterator[str]:
    """Each failure needs a cause among the faults, and each bad disk a refusal."""

    def during(start: float, stop: float, *kinds: str) -> bool:
        return any(
            it["what"] in kinds and it["start"] < stop and start < it["end"] for it in events
        )

    def allowed(start: float, stop: float) -> set[str]:
        errors = {"destroyed"} if during(0, stop, "retiring") else set()
        if (
            during(start, stop, "trouble")
            or during(launch["start"], stop, "recovery")
            or launch["held_up"]
        ):
            errors.add("unavailable")
        return (
            errors
            | ({"revoked"} if during(0, stop, "revoking") else set())
            | ({"io"} if launch["harmed"] else set())
        )

    expect, boot, span = launch["expect"], launch["boot"], (launch["start"], launch["end"])
    if booted(launch):
        if expect not in ("true", "shared", "any"):
            yield f"refusal: it booted on {launch['disk']}, which should be {expect}"
    elif not during(*span, "platform"):
        errors = allowed(*span) | set({"any": BAD_DISK, "refused": BAD_DISK}.get(expect, [expect]))
        if expect in ("shared", "any") and "kept changing" in (boot or {}).get("message", ""):
            errors.add("unavailable")  # It may lose every race for the claim.
        error = boot and boot["error"]
        if error not in errors:
            yield (
                f"{'liveness' if error == 'unavailable' else 'honest boot'}: {launch['disk']} "
                f"({expect}) at {span[0]:.3f} got {boot}"
            )
        elif launch["exit"] != (3 if error == "unavailable" else 5):
            yield f"reasons: exit code {launch['exit']} for {error}"
    for _, sent, answered, reply in launch["calls"]:
        if (
            reply
            and not confirmed(reply)
            and reply["error"] != "fenced"
            and reply["error"] not in allowed(sent, answered)
        ):
            yield f"no needless errors: a call sent at {sent:.3f} got {reply}"
            break
    last = next((call[3] for call in reversed(launch["calls"]) if call[3]), None)
    last = launch.get("unasked") or last or {}
    if (
        booted(launch)
        and "killed" not in launch
        and launch["exit"] != EXITS.get(last.get("error"), 5)
    ):
        yield (
            f"reasons: instance {boot['counter']} ended by itself with code {launch['exit']} "
            f"after {last}"
        )
    if launch.get("last") and not (launch["calls"] and (launch["calls"][-1][3] or {}).get("ok")):
        yield f"healing: no write was acked once every fault was undone; the boot gave {boot}"


def check_volume(volume: str, launches: list[Fields], events: list[Fields]) -> Iterator[str]:
    chain = sorted(filter(booted, launches), key=lambda launch: launch["boot"]["counter"])
    for launch in launches:
        own = [
            it
            for it in events
            if volume in it.get("volumes", ()) or it.get("host") == launch["host"]
        ]
        launch["recovered"] = any(
            it["what"] == "recovery"
            and it["end"] > launch["start"]
            and it["start"] < launch["gone"]
            for it in own
        )
        yield from check_mesh(launch, own)
        yield from check_errors(launch, own)
    yield from itertools.chain(
        check_state(chain),
        check_owners(chain, launches),
        check_counters(chain),
        check_applications(chain),
    )


def by_volume(launches: list[Fields]) -> dict[str, list[Fields]]:
    volumes = collections.defaultdict(list)
    for launch in launches:
        volumes[launch["volume"]].append(launch)
    return volumes


def check(launches: list[Fields], events: list[Fields]) -> list[str]:
    return [
        f"{fault} [{volume}]"
        for volume, own in by_volume(launches).items()
        for fault in check_volume(volume, own, events)
    ]


# Doctoring the record.
# Each forgery edits a copy of one volume's record, and returns None if that record has no place for
# it.


def answers(chain: list[Fields], op: str) -> list[tuple[Fields, Call]]:
    return [
        (launch, call)
        for launch in chain
        for call in launch["calls"]
        if call[0]["op"] == op and call[3] and call[3]["ok"]
    ]


def forge_rollback(chain: list[Fields], events: list[Fields]) -> str | None:
    for earlier, later in itertools.pairwise(chain):
        for _, read in answers([later], "get")[:1]:
            if (
                len(
                    puts := [
                        call
                        for _, call in answers([earlier], "put")
                        if call[0]["key"] == read[0]["key"]
                    ]
                )
                > 1
            ):
                read[3]["value"] = puts[-2][0]["value"]
                return "state"


def forge_refused_write_lands(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch in chain:
        for _, read in answers([launch], "get"):
            for _, put in answers([launch], "put"):
                if put[0]["value"] == read[3]["value"]:
                    put[3] = dict(ok=False, error="fenced", in_doubt=False)
                    return "state"


def forge_late_ack(chain: list[Fields], events: list[Fields]) -> str | None:
    for earlier, later in itertools.pairwise(chain):
        for _, put in answers([earlier], "put")[-1:]:
            put[1] = later["end"] + 0.001
            return "fencing"


def forge_counter(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch, put in answers(chain, "put")[:1]:
        put[3]["counter"] = launch["boot"]["counter"]
        return "counters"


def forge_free_guess(chain: list[Fields], events: list[Fields]) -> str | None:
    for _, guess in answers(chain, "guess"):
        if guess[3]["verdict"] == "locked" and int(guess[0]["account"]) % 2 == 0:
            for _, other in answers(chain, "guess"):
                if other[0] == guess[0]:
                    other[3]["verdict"] = "wrong"
            if sum(other[0] == guess[0] for _, other in answers(chain, "guess")) > BUDGET:
                return "limiter"


def forge_dead_key_signs(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch, delete in answers(chain, "delete")[:1]:
        if launch["kind"] == "vault":
            launch["calls"].append(
                [dict(delete[0], op="sign"), delete[2] + 1, delete[2] + 2, dict(ok=True)]
            )
            return "vault"


def forge_torn_transaction(chain: list[Fields], events: list[Fields]) -> str | None:
    for _, read in answers(chain[1:], "rows"):
        if len(read[3]["rows"]) > 2:
            read[3]["rows"] = read[3]["rows"][1:]
            return "state"


def forge_repeated_write(chain: list[Fields], events: list[Fields]) -> str | None:
    for _, read in answers(chain[1:], "rows"):
        if read[3]["rows"] and read[3]["rows"][-1][0] == "n":
            read[3]["rows"] = [*read[3]["rows"][:-1], ["n", read[3]["rows"][-1][1] + 1000]]
            return "state"


def forge_commit_after_rollback(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch, commit in answers(chain, "commit"):
        before = launch["calls"][
            next(n for n, call in enumerate(launch["calls"]) if call is commit) - 1
        ]
        if before[0]["op"] in ("set", "bump") and confirmed(before[3]):
            before[3] = dict(ok=False, error="unavailable", in_doubt=False, rolled_back=True)
            return "state"


def forge_ack_without_disks(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch, put in answers(chain, "put")[:1]:
        events.append(
            dict(what="no disks", start=put[1] - 1, end=put[2] + 1, volumes=[launch["volume"]])
        )
        return "durability"


def forge_deaf_program(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch in [it for it in chain if not it["held_up"]][:1]:
        events[:] = [
            dict(
                what=what,
                start=launch["gone"] + n,
                end=launch["gone"] + n,
                volumes=[launch["volume"]],
            )
            for n, what in enumerate(("lost", "activated"))
        ]
        launch.update(gone=launch["gone"] + 60, killed=math.inf, renewals=[])
        return "following"


def forge_old_generation(chain: list[Fields], events: list[Fields]) -> str | None:
    for launch in chain:
        puts = [call for _, call in answers([launch], "put")]
        if (
            puts
            and puts[-1][1] > puts[0][2]
            and puts[-1][3]["counter"] >> GENERATION_SHIFT
            == launch["boot"]["counter"] >> GENERATION_SHIFT
        ):
            events[:] = [
                dict(
                    what="lost", start=puts[0][1] - 1e-6, end=puts[0][1], volumes=[launch["volume"]]
                )
            ]
            return "generation"


def forge_event(what: str, check: str) -> Forgery:
    def forge(chain: list[Fields], events: list[Fields]) -> str | None:
        for launch in chain[:1]:
            events.append(
                dict(
                    what=what,
                    start=launch["start"] - 2,
                    end=launch["end"] + 1 if what == "outage" else launch["start"] - 1,
                    volumes=[launch["volume"]],
                )
            )
            return check

    return forge


def forge_boot(check: str, **changes: object) -> Forgery:
    def forge(chain: list[Fields], events: list[Fields]) -> str | None:
        for launch in chain[-1:]:
            events.clear()
            launch.update(changes)
            return check

    return forge


def forge_error(error: str, check: str) -> Forgery:
    def forge(chain: list[Fields], events: list[Fields]) -> str | None:
        if (
            len(chain) > 1
            and (call := chain[0]["calls"][:1])
            and not chain[0]["held_up"]
            and chain[1]["start"] > call[0][2]
        ):
            events.clear()
            call[0][3] = dict(ok=False, error=error, in_doubt=False)
            return check

    return forge


FORGERIES = [
    forge_rollback,
    forge_refused_write_lands,
    forge_late_ack,
    forge_counter,
    forge_free_guess,
    forge_dead_key_signs,
    forge_torn_transaction,
    forge_repeated_write,
    forge_commit_after_rollback,
    forge_ack_without_disks,
    forge_deaf_program,
    forge_old_generation,
    forge_event("revoking", "revocation"),
    forge_event("outage", "majority"),
    forge_event("retiring", "retirement"),
    forge_boot("refusal", expect="refused"),
    forge_boot("healing", last=True, calls=[]),
    forge_boot("honest boot", expect="true", boot=dict(ok=False, error="corrupt")),
    forge_error("unavailable", "no needless errors"),
    forge_error("fenced", "harmless refusals"),
]


def caught_forgeries(launches: list[Fields], events: list[Fields]) -> int:
    def caught(forge: Forgery) -> bool:
        """The start of a volume's record is quick to judge, but may not stand alone. Then the whole
        is used."""
        for (most, calls), (volume, own) in itertools.product(
            [(12, 2000), (None, None)], by_volume(launches).items()
        ):
            own = [
                dict(
                    it,
                    calls=[[*call[:3], call[3] and dict(call[3])] for call in it["calls"][:calls]],
                )
                for it in own[:most]
            ]
            chain, edited = (
                sorted(filter(booted, own), key=lambda launch: launch["boot"]["counter"]),
                list(events),
            )
            before = set(check_volume(volume, own, edited))
            if not before and (name := forge(chain, edited)):
                return any(fault.startswith(name) for fault in check_volume(volume, own, edited))
        return False

    return sum(map(caught, FORGERIES))


def gaps(
    launches: list[Fields], events: list[Fields], gauges: dict[str, str], deadline: float
) -> dict[str, list[float]]:
    """For each kind of fault: how often, a steady program's longest wait, how long that lasted
    after the fault was undone, and how long the cell then took to be whole. Other faults, and a
    busy machine, add to these."""
    acks = collections.defaultdict(list)
    for launch in launches:
        acks[gauges.get(launch["volume"])] += [answered for _, answered in successes(launch)] * (
            launch["volume"] in gauges
        )
    table = collections.defaultdict(lambda: [0, 0, 0, 0])
    for event in (it for it in events if "undone" in it):
        row = table[event["name"]]
        row[0] += 1
        row[3] = max(row[3], event["end"] - event["undone"])
        for times in (sorted(acks[cell]) for cell in event["cells"]):
            for a, b in itertools.pairwise(times):
                if event["start"] < b < deadline and a < event["end"]:
                    row[1:3] = (
                        max(row[1], b - a),
                        max(row[2], b - max(a, event["undone"]) if a < event["undone"] < b else 0),
                    )
    return {
        name: [round(it, 2) for it in row]
        for name, row in sorted(table.items())
        if row[3] < math.inf
    }


# Main.


async def play(binary: str, seed: int, seconds: float) -> tuple[Chaos, str | None]:
    async with Fleet(
        binary, Chaos.CELLS, hosts=("h1", "h2", "h3"), proxied="ab", doomed=12
    ) as fleet:
        chaos, stuck = Chaos(fleet, seed), None
        try:
            await chaos.run(seconds)
        except Exception:
            stuck = traceback.format_exc(limit=-4)
        finally:
            for task in list(chaos.tasks):
                task.cancel()
            await sleep(0.1)
            chaos.stalls = await fleet.net("gauge", "stalls")
    return chaos, stuck


def can_fail_writes() -> bool:
    """A tmpfs lets an open file be written though it is marked immutable."""
    with tempfile.TemporaryDirectory() as name, pathlib.Path(name, "file").open("wb", 0) as file:
        set_immutable(pathlib.Path(name), True)
        try:
            return not file.write(b"x")
        except PermissionError:
            return True
        finally:
            set_immutable(pathlib.Path(name), False)


def main() -> None:
    if sys.argv[1:] == ["--network"]:
        return Network().run()
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    if ROOT and not can_fail_writes():
        print("could not set up: TMPDIR must be on a real disk", file=sys.stderr)
        sys.exit(2)
    chaos, stuck = asyncio.run(play(sys.argv[1], int(sys.argv[2]), float(sys.argv[3])))
    root, events = chaos.fleet.root, chaos.events
    launches = [
        dict(launch, gone=launch.get("gone", math.inf), exit=launch.get("exit"))
        for launch in chaos.fleet.launches
    ]
    broken = check(launches, events) + chaos.leaks() + chaos.mishaps()
    if stuck:  # What was cut off in the middle cannot be judged, but wrong answers still count.
        broken = [
            it
            for it in broken
            if it.split(":")[0] not in ("reasons", "honest boot") or "got {" in it
        ]
    caught = 0 if stuck else caught_forgeries(launches, events)
    replies = [call[3] for launch in launches for call in launch["calls"]]
    boots = collections.Counter(
        (it["boot"] or {"error": "killed"}).get("error", "ok") for it in launches
    )
    outcomes = collections.Counter(
        "confirmed" if confirmed(it) else it["error"] if it else "unanswered" for it in replies
    )
    print(*broken[:20], *[stuck] * bool(stuck), sep="\n")
    print("faults:", json.dumps(chaos.faults, sort_keys=True))
    print("boots:", json.dumps(boots, sort_keys=True))
    print("calls:", json.dumps(outcomes, sort_keys=True))
    print("relays:", json.dumps(chaos.relayed, sort_keys=True))
    print(
        "bench:",
        json.dumps(
            [
                dict(
                    acked=it["writes"]["acked"],
                    failed=it["writes"]["failed"],
                    unbootable=it["unbootable"],
                )
                if "writes" in it
                else it.get("message")
                for it in chaos.benches
            ]
        ),
    )
    print(
        "gaps [times, longest wait, of it after the fault, until whole]:",
        json.dumps(gaps(launches, events, chaos.gauges, chaos.deadline)),
    )
    print(
        "by program:",
        json.dumps(
            collections.Counter(
                it["kind"] for it in launches for call in it["calls"] if confirmed(call[3])
            )
        ),
    )
    print(
        "failed SQL calls:",
        json.dumps(
            collections.Counter(
                "in_doubt"
                if it["in_doubt"]
                else "rolled_back"
                if it.get("rolled_back")
                else "neither"
                for launch in launches
                for *_, it in launch["calls"]
                if launch["kind"] == "sql" and it and not confirmed(it)
            )
        ),
    )
    print(
        "status:",
        json.dumps(collections.Counter(it["verdict"] for it in events if "verdict" in it)),
    )
    print(
        "overloads:",
        json.dumps([dict(it["writes"], peak_mib=it["peak_mib"]) for it in chaos.overloads]),
    )
    print("machine [stalls, longest]:", json.dumps(chaos.machine()))
    print("broken:", json.dumps(collections.Counter(it.split(":")[0] for it in broken)))
    if passed := not broken and not stuck and caught == len(FORGERIES):
        shutil.rmtree(root)
    else:
        (root / "record.json").write_text(
            json.dumps(
                dict(
                    launches=launches,
                    events=events,
                    benches=chaos.benches,
                    overloads=chaos.overloads,
                    stalls=chaos.stalls,
                )
            )
        )
        print(f"the record and the logs are in {root}")
    tallies = (
        "duel",
        "depose",
        "struck_at_checkpoint",
        "volumes_moved",
        "recovery",
        "node_disk_old",
        "node_disk_cut",
        "node_disk_empty",
    )
    print(
        f"seed {chaos.seed}: {len(replies)} calls ({outcomes['confirmed']} confirmed), "
        f"{len(launches)} launches ({boots['ok']} booted), "
        f"{sum(n for name, n in chaos.faults.items() if name not in tallies)} faults, "
        f"{chaos.faults['recovery']} recoveries, "
        f"{chaos.faults['volumes_moved']} volumes moved, {caught} of {len(FORGERIES)} "
        "forgeries caught, "
        f"{len(broken)} violations{', UNFINISHED' * bool(stuck)}"
    )
    sys.exit(0 if passed else 1 if broken else 2)


if __name__ == "__main__":
    main()
