#!/usr/bin/env python3
"""Fills a volume with three copies on real processes, and kills its host in the middle of merges.

Build first, with `cargo build --release --workspace --bins`. The arguments are the build's folder,
the folder in which to put the mesh and the stores, the volume's MB, and the length of its values.
The stores need six times the volume's size. Every value is read back and checked at the end.
"""

import json
import os
import signal
import sys
import tempfile
import time
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from threading import Semaphore, Thread
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bindings"))
from harness import Guest, Mesh, dev_mesh

MEGABYTES, VALUE_BYTES = int(sys.argv[3]), int(sys.argv[4])
KEYS = MEGABYTES * 10**6 // VALUE_BYTES
# A prime, so that each round of writes meets every key once, in no order.
STRIDE = 2_654_435_761
IN_FLIGHT = max(4, min(256, (8 << 20) // VALUE_BYTES))


def key_of(write: int) -> str:
    return f"{write * STRIDE % KEYS:012}"


def value_of(write: int) -> str:
    return f"{write:09}," * (VALUE_BYTES // 10)


def put(write: int) -> str:
    return f'{{"op": "put", "key": "{key_of(write)}", "value": "{value_of(write)}"}}'


class Launch:
    def __init__(self, mesh: Mesh, host: int) -> None:
        place = [f"--machine=host-{host}", "--copies=3", f"--space={3 * MEGABYTES + 500}MiB"]
        run = ["run", "kv", f"--mesh={mesh.folder}/mesh", "--volume=large", "--timeout=60"]
        self.guest = Guest([mesh.tallyguard, *run, *place])
        mesh.guests.append(self.guest)
        self.pid: int = json.loads(self.guest.receive())["pid"]

    def answers(self, requests: Iterable[str], count: int) -> Iterator[Any]:
        places = Semaphore(IN_FLIGHT)

        def send() -> None:
            for request in requests:
                places.acquire()
                self.guest.send(request)

        Thread(target=send, daemon=True).start()
        for _ in range(count):
            answer = json.loads(self.guest.receive())
            assert answer["ok"], answer
            places.release()
            yield answer

    def write(self, writes: range) -> None:
        deque(self.answers(map(put, writes), len(writes)), maxlen=0)

    def report(self, what: str, values: int, began: float) -> None:
        rate = values * VALUE_BYTES / 1e6 / (time.monotonic() - began)
        status = Path(f"/proc/{self.pid}/status").read_text()
        peak = int(status.split("VmHWM:")[1].split()[0]) >> 10
        print(f"{what}: {rate:.0f} MB/s, memory {peak} MiB", flush=True)

    def is_merging(self) -> bool:
        tasks = Path(f"/proc/{self.pid}/task").iterdir()
        (task,) = (it for it in tasks if (it / "comm").read_text() == "volume-merge\n")
        before = (task / "schedstat").read_text()
        time.sleep(0.02)
        return (task / "schedstat").read_text() != before


def main(mesh: Mesh) -> None:
    owner, began = Launch(mesh, 0), time.monotonic()
    owner.write(range(KEYS))
    owner.report("load", KEYS, began)
    written = KEYS
    for turn in range(3):
        began, first = time.monotonic(), written
        while written == first or not owner.is_merging():
            owner.write(range(written, written + KEYS // 25))
            written += KEYS // 25
        owner.report("updates", written - first, began)
        for pid in (owner.pid, mesh.status()["stores"][turn]["pid"]):
            os.kill(pid, signal.SIGKILL)
        began = time.monotonic()
        owner = Launch(mesh, (turn + 1) % 3)
        owner.write(range(written, written + 1))
        written += 1
        print(f"from the kill to the first ack elsewhere: {time.monotonic() - began:.2f} s")
    latest, began = range(written - KEYS, written), time.monotonic()
    gets = (f'{{"op": "get", "key": "{key_of(write)}"}}' for write in latest)
    for write, answer in zip(latest, owner.answers(gets, KEYS), strict=True):
        assert answer["value"] == value_of(write), f"key {key_of(write)} is wrong"
    owner.report("every value is right", KEYS, began)


with (
    tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder,
    dev_mesh(Path(sys.argv[1]).resolve() / "tallyguard", Path(folder), 5, "--hosts=3") as started,
):
    main(started)
