#!/usr/bin/env python3
"""Runs a mesh under load and faults, records every call, and judges the record.

    copies.py TALLYGUARD SEED SECONDS
    copies.py --judge RECORD

Run it as root. It exits 0 if every rule held, 1 if one broke, and 2 if it could not set up.
README.md has its episodes and settings.
"""

import asyncio
import contextlib
import ctypes
import gc
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from asyncio import sleep
from pathlib import Path

from fleet.drains import episode_drain, episode_drains
from fleet.episodes import (
    episode_churn,
    episode_degraded,
    episode_frenzy,
    episode_full,
    episode_half,
    episode_last,
    episode_long,
    episode_outage,
    episode_recovery,
    episode_rolling,
    episode_spare,
    episode_storm,
    episode_zone,
)
from fleet.faults import owner_fault
from fleet.links import episode_slow
from fleet.losses import episode_loss
from fleet.machines import hosts
from fleet.mesh import set_up
from fleet.moves import add_second_cell, episode_move
from fleet.report import report
from fleet.run import (
    THAW,
    control,
    family,
    measure,
    now,
    record,
    rng,
    say,
    send,
    setting,
    sh,
    span,
    spawn,
    tg,
    until,
    volumes,
)
from fleet.settling import audit, settle, size_of, take_measures, watch_the_clock
from fleet.shutouts import episode_floor, episode_revoke
from fleet.start import start_volumes

EPISODES = {
    "zone": episode_zone,
    "long": episode_long,
    "storm": episode_storm,
    "churn": episode_churn,
    "frenzy": episode_frenzy,
    "outage": episode_outage,
    "recovery": episode_recovery,
    "rolling": episode_rolling,
    "last": episode_last,
    "spare": episode_spare,
    "degraded": episode_degraded,
    "drain": episode_drain,
    "drains": episode_drains,
    "full": episode_full,
    "half": episode_half,
    "move": episode_move,
    "loss": episode_loss,
    "floor": episode_floor,
    "revoke": episode_revoke,
    "slow": episode_slow,
}


async def play(seconds: float) -> bool | None:
    await set_up()
    await start_volumes()
    for volume in (it for it in volumes if it.copies == 3):
        said = (await tg("volume", "inspect", volume.name, "--json"))[1]
        for folder in {it.name for it in Path().glob("host-*/disk/store/*")}:
            if folder in said:
                volume.about["id"] = folder
    spawn(watch_the_clock())
    say("loaded")
    kinds, deck = setting("EPISODES", ",".join([*EPISODES, "storm", "outage"])).split(","), []
    if "move" in kinds:
        await add_second_cell()
    end = now() + seconds
    while await settle():
        if now() > end:
            if tail := int(setting("TAIL", 0)):
                with span("mild"):
                    await sleep(tail)
                take_measures()
                left = [
                    f"{it.name} on {host.name}"
                    for it in volumes
                    if "id" in it.about
                    for host in hosts
                    if host not in it.homes
                    and size_of(f"{host.disk}/store/{it.about['id']}") > 0.01
                ]
                if tail >= 200:
                    measure("spare", "copies left on spares", " ".join(left), len(left), 0)
            await audit()
            for volume in volumes:  # The last word is a fresh boot's.
                await owner_fault("kill-owner", volume)
            await sleep(0.5)
            await audit()
            return await settle()
        deck = deck or rng.sample(kinds, len(kinds))
        say("episode", name := deck.pop())
        with span("episode", name=name):
            await EPISODES[name]()
        if name in ("last", "recovery") and await until(
            lambda: all(it.owner() for it in volumes), 60
        ):
            await audit()


async def drive(seconds: float) -> None:
    watcher = asyncio.PidfdChildWatcher() if sys.version_info < (3, 12) else None
    if watcher:
        watcher.attach_loop(asyncio.get_running_loop())
        asyncio.set_child_watcher(watcher)
    try:
        await play(seconds)
        said = (await sh("grep -rlF plainkey host-*/disk node-*/disk logs", check=None))[1]
        measure(
            "plain",
            "files with plain text",
            said[:300],
            sum("grep:" not in it for it in said.splitlines()),
            0,
        )
    except Exception:
        record["failed"] = True
        traceback.print_exc()
    said = (
        await sh(
            "grep -rE 'panicked|SIGSEGV|SIGABRT|SIGBUS|signal: (4|6|7|11)|Traceback|memory "
            "allocation' logs",
            check=None,
        )
    )[1]
    measure("crash", "lines about crashes", said[:400], len(said.splitlines()), 0)
    record["over"] = True
    send(family([os.getpid()])[1:], signal.SIGSTOP)
    if out := setting("OUT"):
        shutil.copytree("logs", f"{out}/logs", dirs_exist_ok=True)
        Path(f"{out}/record.json").write_text(
            json.dumps({**record, "began": time.time() - now()}, separators=(",", ":"))
        )
    Path("verdict").write_text(str(report(record)))
    os._exit(0)


def main() -> int:
    gc.disable()
    if sys.argv[1:2] == ["--judge"]:
        return report(json.loads(Path(sys.argv[2]).read_text()))
    if len(sys.argv) != 4:
        return print(__doc__) or 2
    record.update(binary=str(Path(sys.argv[1]).resolve()), seed=int(sys.argv[2]))
    rng.seed(record["seed"])
    if setting("OUT"):
        os.environ["OUT"] = str(Path(setting("OUT")).resolve())
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.unshare(0x40020000):  # Network and mounts.
        return print("could not set up: it needs root") or 2
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    os.chdir(work := tempfile.mkdtemp(prefix="copies-", dir=setting("WORK", "/dev/shm")))
    Path(work).chmod(0o755)
    say("working in", work)
    libc.unshare(0x20000000)  # Processes. When the first one ends, so do all.
    if not (first := os.fork()):
        libc.prctl(1, signal.SIGKILL)
        os.setsid()  # Or the end of the caller's shell would hang up on paused processes.
        subprocess.run(["mount", "-t", "proc", "proc", "/proc"], check=True)
        if not (driver := os.fork()):
            asyncio.run(drive(float(sys.argv[3])))
        while os.wait()[0] != driver:
            pass
        os._exit(0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        os.waitid(os.P_PID, first, os.WEXITED | os.WNOWAIT)
    os.kill(first, signal.SIGKILL)
    for path in [f"{it}/{part}" for it in Path().iterdir() for part in ("disk", "net")]:
        if os.path.ismount(path):
            with contextlib.suppress(OSError):
                path.endswith("disk") and control(path, THAW)
        while not libc.umount2(path.encode(), 2):
            pass
    os.waitpid(first, 0)
    code = int(Path("verdict").read_text()) if Path("verdict").exists() else 2
    shutil.rmtree(work, ignore_errors=True)
    return code


if __name__ == "__main__":
    sys.exit(main())
