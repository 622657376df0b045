#!/usr/bin/env python3
"""Times one volume's writes with one copy and with three, and its takeovers, on real processes.

Build first, with `cargo build --release --workspace --bins --example many_callers`. The arguments
are the build's folder, and the folder in which to put the mesh and the stores.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bindings"))
from harness import Guest

BUILD = Path(sys.argv[1]).resolve()
TALLYGUARD = BUILD / "tallyguard"
MILLISECONDS = 3000
TAKEOVERS = 5


class Trial:
    def __init__(self, folder: Path) -> None:
        self.folder, self.mesh = folder, f"--mesh={folder}/mesh"
        self.guests = [
            Guest([TALLYGUARD, "dev", f"--dir={folder}/mesh", "--hosts=3", "--log=error"])
        ]
        assert self.guests[0].receive().startswith("ready")

    def pids(self, kind: str) -> list[int]:
        status = subprocess.check_output([TALLYGUARD, "status", "--json", self.mesh])
        return [it["pid"] for it in json.loads(status)[kind]]

    def launch(self, program: str | Path, volume: str, host: int | None, *flags: str) -> Guest:
        copies = ["--copies=3", f"--machine=host-{host}"]
        place = [f"--disk={self.folder}/{volume}"] if host is None else copies
        command: list[str | Path] = [TALLYGUARD, "run", program, self.mesh, f"--volume={volume}"]
        self.guests.append(Guest([*command, *place, *flags], stderr=subprocess.PIPE))
        return self.guests[-1]

    def standby(self, volume: str, host: int) -> Guest:
        guest = self.launch("kv", volume, host, "--standby")
        assert any("standby: ready" in line for line in guest.process.stderr or [])
        return guest

    def end(self) -> None:
        for guest in reversed(self.guests):
            guest.process.terminate()
            guest.process.wait()


def usage(pids: list[int]) -> tuple[int, int]:
    """The nanoseconds of CPU and the wake-ups of these processes' threads."""
    tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
    rows = [(task / "schedstat").read_text().split() for task in tasks]
    return sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows)


def segments() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def send_all(pids: list[int], what: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, what)


def time_writes(trial: Trial, name: str, host: int | None, callers: int, frozen: int) -> None:
    guest = trial.launch(BUILD / "examples/many_callers", name, host)
    groups = [int(guest.receive())], trial.pids("stores")
    guest.ask("loop put 1 200 64 200")
    send_all(groups[1][:frozen], signal.SIGSTOP)
    before, sent = [usage(it) for it in groups], segments()
    answer = guest.ask(f"loop put {callers} {MILLISECONDS} 64 200")
    after, sent = [usage(it) for it in groups], segments() - sent
    send_all(groups[1][:frozen], signal.SIGCONT)
    waits = sorted(int(it) for it in answer.split()[1:])
    count = len(waits)
    marks = "/".join(f"{waits[int(count * share)] / 1e3:.0f}" for share in (0.5, 0.99, 0.999))
    costs = [
        f"{(new[0] - old[0]) / count / 1e3:.1f}us {(new[1] - old[1]) / count:.2f}w"
        for old, new in zip(before, after, strict=True)
    ]
    rate = count * 1000 // MILLISECONDS
    print(f"{name}: {rate}/s {marks}us program {costs[0]} stores {costs[1]} {sent / count:.1f} tcp")
    guest.finish()


def put(guest: Guest, key: str = "key", value: str = "value") -> Any:
    return json.loads(guest.ask(json.dumps({"op": "put", "key": key, "value": value})))


def close_its_input(owner: Guest, _pid: int) -> None:
    assert owner.process.stdin
    owner.process.stdin.close()


def time_takeovers(
    trial: Trial, name: str, mebibytes: int, strike: Callable[[Guest, int], None]
) -> None:
    """From the fault to the successor's first ack."""
    owner, times = trial.launch("kv", name, 0), []
    pid = json.loads(owner.receive())["pid"]
    assert all(put(owner, str(key), "x" * 10**6)["ok"] for key in range(mebibytes))
    for turn in range(TAKEOVERS):
        standby, store = trial.standby(name, (turn + 1) % 3), trial.pids("stores")[turn % 3]
        time.sleep(0.5 + random.random() / 4)
        assert put(owner, value=str(turn))["ok"]
        began = time.monotonic()
        os.kill(store, signal.SIGSTOP)
        strike(owner, pid)
        successor = json.loads(standby.receive())["pid"]
        assert json.loads(standby.ask('{"op": "get", "key": "key"}'))["value"] == str(turn)
        assert put(standby)["ok"]
        times.append(f"{(time.monotonic() - began) * 1000:.0f}")
        os.kill(store, signal.SIGCONT)
        owner.process.kill()
        owner, pid = standby, successor
    print(f"{name}: {' '.join(times)} ms")


def count_takeovers_in_outages(trial: Trial) -> None:
    owner = trial.launch("kv", "outages", 0, "--timeout=60")
    owner.receive()
    for host in (1, 2):
        trial.standby("outages", host)
    nodes, outcomes = trial.pids("nodes"), []
    for seconds in (1.5, 3, 5):
        send_all(nodes, signal.SIGSTOP)
        owner.send('{"op": "put", "key": "key", "value": "waits"}')
        time.sleep(seconds)
        send_all(nodes, signal.SIGCONT)
        owner.receive()
        time.sleep(1.5)
        outcomes.append("kept" if put(owner)["ok"] else "LOST")
    print("outages:", *outcomes)


def main() -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder:
        trial = Trial(Path(folder))
        try:
            for callers in (1, 256):
                time_writes(trial, f"one-copy-{callers}", None, callers, 0)
                time_writes(trial, f"three-{callers}", 0, callers, 0)
            time_writes(trial, "one-frozen-1", 0, 1, 1)
            time_takeovers(trial, "frozen", 0, lambda _, pid: os.kill(pid, signal.SIGSTOP))
            time_takeovers(trial, "killed-30MB", 30, lambda _, pid: os.kill(pid, signal.SIGKILL))
            time_takeovers(trial, "closed", 0, close_its_input)
            count_takeovers_in_outages(trial)
        finally:
            trial.end()


main()
