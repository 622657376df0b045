"""Volumes, their launches and their load."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import itertools
import json
import random
import signal
import subprocess
from asyncio import sleep
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from fleet.machines import Machine, hosts, solo
from fleet.rules import ANSWERED, COUNTER, KIND, OUTCOME, PAIRS, SENT, Call, Event
from fleet.run import (
    HUGE,
    MIB,
    RATE,
    binary,
    held,
    machines,
    measure,
    now,
    record,
    rng,
    say,
    send,
    serial,
    setting,
    spawn,
    tg,
    until,
)

REDIS_SCRIPT = """#!/bin/sh -e
manifest=appendonlydir/appendonly.aof.manifest
if [ -e $manifest ]; then echo y | redis-check-aof --fix $manifest; fi
exec redis-server --appendonly yes --appendfsync always --aof-load-truncated no \
    --save '' --rdbcompression no --auto-aof-rewrite-min-size 24mb
"""
WHOLE = (
    "case when v = replace(hex(zeroblob(length(v) / 12)), '00', t) and length(v) = 12 * n then t "
    "else 'garbled' end"
)


def key_name(key: int) -> str:
    return f"plainkey{key:07}" + "x" * (1000 if key % 97 == 0 else 120 if key % 7 == 0 else 0)


def value_of(tag: str) -> str:
    """A value repeats its tag, whose end says how often."""
    return tag * int(tag[8:], 16)


def tag_of(value: str | None) -> str | None:
    with contextlib.suppress(ValueError):
        return value and (value[:12] if value == value_of(value[:12]) else "garbled")
    return "garbled"


versions = collections.defaultdict(lambda: 1)  # Each program's security version.


Pairs = Sequence[tuple[int, str | None]]  # Keys, each with its value's tag.


class Manifest(NamedTuple):
    path: str
    version: int
    group: int  # Rises whenever the volume's hosts change.
    hosts: list[str]


class Volume:
    def __init__(
        self,
        name: str,
        kind: str,
        copies: int,
        keys: int,
        size: int,
        rate: float,
        space: int = 100,
        **more: object,
    ) -> None:
        self.name, self.kind, self.copies, self.keys, self.size, self.rate, self.space = (
            name,
            kind,
            copies,
            keys,
            size,
            rate * RATE,
            space,
        )
        self.about = record["volumes"][name] = {
            "kind": kind,
            "copies": copies,
            "large": keys > 1000,
            **more,
        }
        self.cell, self.manifests, self.reads_only = "main", [], False
        self.units, self.launches, self.wrote, self.cursor, self.audit, self.loaded, self.doubts = (
            [],
            [],
            -1,
            0,
            0,
            0,
            set(),
        )
        self.rng, self.tags = random.Random(f"{record['seed']} {name}"), itertools.count(1)

    async def sign(self, *flags: str) -> None:
        folder, version = f"manifests/{next(serial)}", versions[self.kind]
        image, args = {
            "py": (
                ["/usr/bin/python3", "--file", "app.py"],
                ["-I", "-S", "-B", "app.py", setting("TALLYGUARD_SITE")],
            ),
            "redis": (["redis.pack"], ["--caller", record.get("pin")]),
        }.get(self.kind, ([binary()], ["enclave", self.kind]))
        await tg(
            "manifest",
            "program",
            "--name",
            self.kind,
            "--image",
            *image,
            "--security-version",
            version,
            "--volume",
            self.name,
            "--out",
            folder,
            *flags,
            *["--copies", 3, "--space", f"{self.space}MiB"] * (self.copies == 3),
            "--",
            *args,
        )
        group = sorted(it.name for it in (hosts if self.copies == 3 else [solo]))
        number = (
            self.manifests[-1].group + (self.manifests[-1].hosts != group) if self.manifests else 0
        )
        self.manifests.append(
            Manifest(str(next(Path(folder).glob("*.manifest"))), version, number, group)
        )
        if self.copies == 1:
            self.homes = [solo, solo]
        if self.copies == 3:
            self.homes = [
                machines[it.split()[-2]]
                for it in (await tg("volume", "homes", self.name))[1].splitlines()
                if "host-" in it
            ]
            assert len(self.homes) == 3, self.homes

    async def start(self) -> None:
        first, *others = rng.sample(self.homes, len(self.homes))
        spawn(self.unit(first))
        await until(self.owner, 15)
        for host in others:
            spawn(self.unit(host))

    async def unit(self, host: Machine) -> None:
        self.units.append(host)
        while (
            await until(lambda: host.on and not ("quiet" in held and self.copies == 3), 1e9)
            and host in self.homes
            and not record.get("over")
        ):
            launch = Launch(self, host, True)
            await launch.run()
            await sleep(5 if launch.fields["code"] == 5 else self.rng.choice([0.05, 0.3, 1]))
        self.units.remove(host)

    def owner(self) -> Launch | None:
        return max(
            (it for it in self.launches if it.fields["epoch"] is not None),
            key=lambda it: it.fields["epoch"],
            default=None,
        )

    def pick(self) -> int:
        """Some keys are hot, and the hot region drifts."""
        draw = self.rng.random()
        return (
            self.rng.randrange(self.keys)
            if draw < 0.6
            else (int(self.keys * self.rng.random() ** 6) + int(now() / 20) * 1237) % self.keys
        )

    def tag(self) -> str:
        draw, mean = self.rng.random(), self.size / 12
        repeats = (
            mean
            * (60 if draw < 0.003 else 6 if draw < 0.05 else 0.05 if draw < 0.4 else 1.6)
            * self.rng.random()
        )
        return f"Tq{next(self.tags) & 0xFFFFFF:06x}{min(int(repeats) + 1, 0xFFFF):04x}"


class Launch:
    def __init__(
        self, volume: Volume, host: Machine, standby: bool, manifest: Manifest | None = None
    ) -> None:
        self.manifest = manifest or volume.manifests[-1]
        self.volume, self.host, self.waiting, self.calls, self.process, self.writer = (
            volume,
            host,
            collections.deque(),
            [],
            None,
            None,
        )
        self.fields = dict(
            id=next(serial),
            volume=volume.name,
            host=host.name,
            standby=standby,
            started=now(),
            booted=None,
            boot=None,
            epoch=None,
            ended=None,
            code=None,
            killed=None,
            said="",
            calls=self.calls,
            version=self.manifest.version,
            group=self.manifest.group,
        )
        self.id, self.ready, self.alone, self.confirmed = self.fields["id"], False, False, 0
        record["launches"].append(self.fields)

    def describe(self) -> str:
        last = [
            (call[SENT], call[KIND], call[OUTCOME])
            for call in self.calls[-len(self.waiting) - 1 :][:2]
        ]
        return f"{self.id} on {self.host.name} " + (
            f"owner {self.fields['epoch']} with {len(self.waiting)} calls open {last} "
            f"{self.fields['said']}"
            if self.fields["epoch"]
            else "waits"
        )

    def doom(self) -> None:
        self.fields["killed"] = self.fields["killed"] or now()

    async def run(self) -> None:
        volume, fields, log = self.volume, self.fields, f"logs/launch.{self.volume.name}.{self.id}"
        self.port = 10000 + self.id
        flags = {
            "py": ["/usr/bin/python3"],
            "redis": ["./redis.pack", "--set", f"listen={self.host.ip}:{self.port}"],
        }.get(volume.kind, [volume.kind])
        flags += ["--standby"] * fields["standby"] + ["--disk", f"{solo.disk}/{volume.name}"] * (
            volume.copies == 1
        )
        fields["timeout"] = volume.rng.choice(
            [int(it) for it in setting("TIMEOUTS", "10").split(",")]
        )
        flags += [
            "--timeout",
            fields["timeout"],
            "--set",
            f"tallyguard.cache_mib={volume.rng.choice([1, 8, 128])}",
        ]
        with Path(log).open("w") as file:
            self.process = await self.host.popen(
                "run",
                *flags,
                "--manifest",
                self.manifest.path,
                log=file,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        self.host.launches.add(self)
        volume.launches.append(self)
        if not self.host.on:
            self.doom()
            send([self.process.pid], signal.SIGKILL)
        if (line := await self.process.stdout.readline()).endswith(b"\n"):
            fields.update(booted=now(), boot=json.loads(line))
            if fields["boot"]["ok"]:
                fields["epoch"] = fields["boot"]["counter"]
                for old in volume.launches:
                    if old is not self and old.ready:
                        volume.doubts |= old.in_doubt()
                        if not old.alone and old.fields["epoch"] < fields["epoch"]:
                            old.read([volume.pick()])
                            old.write([(volume.pick(), volume.tag())])
                load = spawn(self.load())
                await (self.hear_redis() if volume.kind == "redis" else self.hear())
                load.cancel()
                volume.doubts |= self.in_doubt()
            elif fields["boot"]["error"] not in (
                "unavailable",
                "version_too_low",
                "mesh_behind",
                "revoked",
                "destroyed",
            ):
                say("BOOT", volume.name, self.host.name, fields["boot"])
        self.ready = False
        fields["code"] = await self.process.wait()
        fields.update(
            ended=now(), said=fields["said"] + Path(log).read_text(errors="replace")[-600:]
        )
        if (
            fields["code"] not in (3, 4, 5)
            and not fields["killed"]
            and "later group" not in fields["said"]
        ):
            say("EXIT", volume.name, self.id, self.host.name, fields["code"], fields["said"][-300:])
        self.process.stdin.close()
        self.host.launches.discard(self)
        volume.launches.remove(self)

    def in_doubt(self) -> set[int]:
        return {
            key
            for call in self.calls[self.confirmed :]
            if call[KIND] == "w"
            for key, _ in call[PAIRS]
        }

    def finish(self, outcome: str, result: Any = None, counter: int | None = None) -> None:
        call, at, read, done = self.waiting.popleft()
        call[ANSWERED], call[OUTCOME], call[COUNTER] = now(), outcome, counter
        if outcome == "ok":
            if read:
                read(call, result)
            if call[KIND] != "n":
                self.confirmed = at + 1
            if call[KIND] == "w":
                self.volume.wrote = max(self.volume.wrote, call[SENT])
        if done and not done.done():
            done.set_result(outcome == "ok")

    async def hear(self) -> None:
        self.writer = self.process.stdin
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            answer = json.loads(line)
            if not answer["ok"]:
                self.fields["said"] = answer["message"] + "\n"
            if self.waiting:
                error = (
                    answer["ok"]
                    or f"{'doubt' if answer.get('in_doubt') else 'refused'}:{answer['error']}"
                )
                if (
                    not answer["ok"]
                    and answer["error"] not in ("unavailable", "fenced", "too_large")
                    and "no transaction" not in answer["message"]
                ):
                    say("ERROR", self.volume.name, self.id, answer)
                self.finish(
                    "ok"
                    if answer["ok"]
                    or ("no transaction" in answer["message"] and self.waiting[0][0][KIND] == "n")
                    else error,
                    answer,
                    answer.get("counter"),
                )

    async def hear_redis(self) -> None:
        """Each launch has its own port and proxy, so that the record says which launch answered."""
        with Path(f"logs/proxy.{self.id}").open("w") as log:
            proxy = await asyncio.create_subprocess_exec(
                binary(),
                "proxy",
                f"{self.host.ip}:{self.port}",
                "--port",
                "6379",
                "--listen",
                f"127.0.0.1:{self.port}",
                "--key",
                "caller.pem",
                "--mesh",
                "mesh",
                "--program",
                "redis",
                "--volume",
                self.volume.name,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )

        async def talk() -> None:
            while not self.writer:
                with contextlib.suppress(OSError):
                    reader, writer = await asyncio.open_connection(
                        "127.0.0.1", self.port, limit=8 * MIB
                    )
                    writer.write(b"EXISTS nothing\r\n")
                    if await reader.readline() == b":0\r\n":
                        self.writer = writer
                        break
                    writer.close()
                await sleep(0.1)
            with contextlib.suppress(OSError, EOFError):
                while (line := await reader.readline()).endswith(b"\n"):
                    value = (
                        (await reader.readexactly(int(line[1:]) + 2))[:-2].decode()
                        if line[:1] == b"$" and line[1:2] != b"-"
                        else None
                    )
                    if line[:1] == b"-":
                        say("ERROR", self.volume.name, self.id, line)
                    self.finish("doubt:redis" if line[:1] == b"-" else "ok", {"value": value})
            await sleep(
                3
                # What was sent on the ended connection could still land, so end the launch too.
            )
            self.doom()
            say("redis lost its connection:", self.id)
            send([self.process.pid], signal.SIGKILL)

        talking = spawn(talk())
        self.fields["said"] = (await self.process.stdout.read()).decode()[-300:]
        await sleep(0.05)
        talking.cancel()
        send([proxy.pid] * (proxy.returncode is None), signal.SIGKILL)
        if self.writer:
            self.writer.close()

    def ask(
        self,
        kind: str,
        pairs: Pairs,
        request: Event | list[str] | str,
        read: Callable[[Call, Event], None] | None = None,
        wait: bool = False,
    ) -> asyncio.Future[bool] | None:
        done = asyncio.get_running_loop().create_future() if wait else None
        self.waiting.append(
            (call := [now(), None, kind, pairs, None, None], len(self.calls), read, done)
        )
        self.calls.append(call)
        if isinstance(request, list):
            request = f"*{len(request)}\r\n" + "".join(f"${len(it)}\r\n{it}\r\n" for it in request)
        if not self.writer.is_closing():
            self.writer.write(
                (request if isinstance(request, str) else json.dumps(request) + "\n").encode()
            )
        return done

    def sql(
        self, text: str, kind: str = "n", pairs: Pairs = (), **how: Any
    ) -> asyncio.Future[bool] | None:
        return self.ask(kind, pairs, {"op": "execute", "sql": text}, **how)

    @staticmethod
    def statement(pairs: Pairs) -> str:
        if pairs[0][1] is None:
            return f"delete from t where k in ({','.join(str(key) for key, _ in pairs)})"
        rows = ",".join(
            f"({key}, 'plainkey', '{tag}', {int(tag[8:], 16)}, "
            f"replace(hex(zeroblob({int(tag[8:], 16)})), '00', '{tag}'))"
            for key, tag in pairs
        )
        return f"insert or replace into t values {rows}"

    def write(self, pairs: Pairs) -> None:
        """All pairs are puts, or all are deletions. They are one atomic write, except with `kv`."""
        kind, deletes = self.volume.kind, pairs[0][1] is None
        if kind == "sql":
            self.sql(self.statement(pairs), "w", pairs)
        elif kind == "py":
            self.ask(
                "w",
                pairs,
                {
                    "op": self.volume.rng.choice(["batch", "transact"]),
                    "pairs": [(key_name(key), tag) for key, tag in pairs],
                },
            )
        elif kind == "redis":
            self.ask(
                "w",
                pairs,
                ["DEL", *(key_name(key) for key, _ in pairs)]
                if deletes
                else ["MSET", *(it for key, tag in pairs for it in (key_name(key), value_of(tag)))],
            )
        else:
            for key, tag in pairs:
                self.ask(
                    "w",
                    [(key, tag)],
                    f'{{"op":"put","key":"{key_name(key)}","value":"{value_of(tag)}"}}\n'
                    if tag
                    else f'{{"op":"delete","key":"{key_name(key)}"}}\n',
                )

    def read(self, keys: Sequence[int]) -> None:
        """`keys` is a list, or a range, which SQL and Python scan."""
        kind = self.volume.kind

        def rows(keys: Sequence[int]) -> Callable[[Call, Event], None]:
            def note(call: Call, answer: Event) -> None:
                covered = (
                    [key for key in keys if key <= answer["rows"][-1][0]]
                    if answer.get("cut")
                    else keys
                )  # A page may end early.
                call[PAIRS] = list({**dict.fromkeys(covered), **dict(answer["rows"])}.items())
                if len(dict(answer["rows"])) < len(answer["rows"]):
                    call[PAIRS].append((keys[0], "a row came twice"))

            return note

        if kind == "sql":
            where = (
                f"k >= {keys.start} and k < {keys.stop}"
                if isinstance(keys, range)
                else f"k in ({','.join(map(str, keys))})"
            )
            self.sql(f"select k, {WHOLE} from t where {where}", "r", read=rows(keys))
        elif kind == "py":
            for part in (
                [keys[at : at + 60] for at in range(0, len(keys), 60)]
                if isinstance(keys, range)
                else [range(key, key + 1) for key in keys]
            ):
                self.ask(
                    "r",
                    (),
                    {
                        "op": "scan",
                        "from": f"plainkey{part.start:07}",
                        "to": f"plainkey{part.stop:07}",
                    },
                    rows(part),
                )
        else:
            for key in keys:

                def note(call: Call, answer: Event, key: int = key) -> None:
                    call[PAIRS] = [(key, tag_of(answer["value"]))]

                self.ask(
                    "r",
                    (),
                    ["GET", key_name(key)]
                    if kind == "redis"
                    else f'{{"op":"get","key":"{key_name(key)}"}}\n',
                    note,
                )

    async def read_surely(self, keys: Sequence[int]) -> None:
        while True:
            first = len(self.calls)
            self.read(keys)
            await until(lambda: not self.waiting, 1e9, 0.003)
            if all(call[OUTCOME] == "ok" for call in self.calls[first:]):
                return
            await sleep(0.1)

    async def transaction(self, steps: list[Pairs]) -> None:
        self.alone = True
        await until(lambda: not self.waiting, 1e9, 0.005)
        good = await self.sql("begin", wait=True)
        for pairs in steps:
            good = good and await self.sql(self.statement(pairs), wait=True)
        if not (
            good
            and self.volume.rng.random() < 0.8
            and await self.sql(
                "commit", "w", list(dict(itertools.chain(*steps)).items()), wait=True
            )
        ):
            while not await self.sql("rollback", wait=True):
                await sleep(0.1)
        self.alone = False

    async def load(self) -> None:
        volume, rng = self.volume, self.volume.rng
        puts, deletions = (
            lambda keys: [(key, volume.tag()) for key in keys],
            lambda keys: [(key, None) for key in keys],
        )
        await until(lambda: self.writer, 1e9, 0.005)
        while (
            volume.kind == "sql"
            and volume.wrote < 0
            and not (
                await self.sql(
                    "create table if not exists t (k integer primary key, p, t, n, v)", wait=True
                )
                and await self.sql("create index if not exists by_tag on t (t)", wait=True)
            )
        ):
            await sleep(0.1)
        self.ready = True
        doubts = sorted(volume.doubts)
        for at in range(
            0, len(doubts), 500
        ):  # A launch writes nothing until it has read all that is in doubt.
            await self.read_surely(doubts[at : at + 500])
        if volume.owner() is self:
            volume.doubts -= set(doubts)
        while True:
            await until(
                lambda: (
                    len(self.waiting) < 150
                    and self.writer.transport.get_write_buffer_size() < 2 * MIB
                ),
                1e9,
                0.005,
            )
            if volume.audit:
                await self.read_surely(range(max(volume.audit - 300, 0), volume.audit))
                volume.audit = max(volume.audit - 300, 0)
                if not volume.audit and volume.kind == "sql":
                    self.sql(
                        "pragma integrity_check",
                        read=lambda _, answer: measure(
                            "error", "damage", volume.name, answer["rows"] != [["ok"]], 0
                        ),
                    )
                continue
            if volume.reads_only:
                self.read([volume.pick()])
                await sleep(0.05)
                continue
            if volume.loaded < volume.keys:
                self.write(
                    [
                        (key, volume.tag())
                        for key in range(volume.loaded, min(volume.loaded + 40, volume.keys))
                    ]
                )
                volume.loaded += 40
                await sleep(0.004)
                continue
            count = 0
            for _ in range(rng.choice([1, 1, 3, 10, 25])):
                draw, first = rng.random(), volume.pick()

                def some(most: int) -> list[int]:
                    return list({volume.pick() for _ in range(rng.randint(1, most))})

                def run(most: int, first: int = first) -> range:
                    return range(first, min(first + rng.randint(1, most), volume.keys))

                if draw < 0.50:
                    self.write(puts(keys := some(4)))
                elif draw < 0.52:
                    self.write(puts(keys := run(40)))
                elif draw < 0.62:
                    self.write(deletions(keys := some(2)))
                elif draw < 0.63:
                    self.write(deletions(keys := run(30)))
                elif draw < 0.635 and volume.kind == "sql":
                    await self.transaction(
                        [puts(keys := run(300)), deletions(some(9)), puts(some(9))]
                    )
                elif draw < 0.6353 and volume.kind == "sql" and not volume.about.get("full"):
                    keys = [self.sql("vacuum")]
                elif (
                    draw < 0.6353 + 0.001 * HUGE and volume.keys > 10000 and volume.kind != "kv"
                ):  # Up to 50 MB in one write
                    self.write(puts(keys := rng.sample(range(volume.keys), rng.randint(500, 8000))))
                elif draw < 0.95:
                    self.read(keys := some(2))
                else:
                    self.read(keys := range(volume.cursor, min(volume.cursor + 20, volume.keys)))
                    volume.cursor = keys.stop % volume.keys
                count += len(keys)
            await sleep(
                min(count / volume.rate * 2 * rng.random(), 1)
                + volume.about.get("idle", 0) * rng.random()
            )
