"""Real programs on real directories, with each sync failed in turn, and the power cut later."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Guest, Mesh, build_c
from power_cut import Disk

HERE = Path(__file__).parent
FAILING_DISK = str(HERE / "failing_disk.c")


class Site:
    """A volume of a `kv` program, and the keys that it has acked."""

    def __init__(self, mesh: Mesh, program: Path, volume: str) -> None:
        self.mesh, self.program, self.volume = mesh, program, volume
        self.disk = Disk(mesh.folder / volume)
        self.acked: list[str] = []
        self.has_booted = False
        self.numbers = itertools.count()

    def launch(self, puts: int, fail: int = -1) -> None:
        """Checks that every acked key is there, and adds more until the disk fails."""
        keys = [f"key-{next(self.numbers)}" for _ in range(puts)]
        lines = [f'{{"op":"get","key":"{key}"}}\n' for key in self.acked]
        lines += [f'{{"op":"put","key":"{key}","value":"{key}"}}\n' for key in keys]
        command = self.mesh.command([self.program, "--", f"--fail={fail}"], self.volume)
        done = subprocess.run(command, input="".join(lines), stdout=subprocess.PIPE, text=True)
        self.disk.has_failed = False
        boot, *answers = (json.loads(line) for line in self.disk.follow(done.stdout))
        for answer in (boot, *answers):
            assert answer["ok"] or (answer["error"] == "io" and self.disk.has_failed), answer
        self.has_booted = boot["ok"]
        gets, writes = answers[: len(self.acked)], answers[len(self.acked) :]
        assert not boot["ok"] or [answer["value"] for answer in gets] == self.acked
        self.acked += [key for key, answer in zip(keys, writes, strict=False) if answer["ok"]]

    def start(self, fail: int = -1, stop: int = -1) -> Guest:
        return self.mesh.launch([self.program, "--", f"--fail={fail},stop={stop}"], self.volume)

    def hear(self, guest: Guest) -> str:
        """Returns the next line that is not about a sync."""
        while not (lines := self.disk.follow(guest.receive() + "\n")):
            pass
        return lines[0]

    def hear_past_an_eviction(self, guest: Guest) -> str:
        """Like `hear`. If the launch stops first, the cache is emptied before it goes on."""
        if not (line := self.hear(guest)).startswith("stopped"):
            return line
        self.disk.evict()
        return self.resume(guest, line)

    def put(self, guest: Guest, hear: Callable[[Guest], str] | None = None) -> str:
        key = f"key-{next(self.numbers)}"
        with suppress(BrokenPipeError):
            guest.send(f'{{"op":"put","key":"{key}","value":"{key}"}}')
        answer = (hear or self.hear)(guest)
        if answer.startswith('{"ok":true'):
            self.acked.append(key)
        return answer

    def resume(self, guest: Guest, stopped: str) -> str:
        """Lets a launch go on from the line that said it stopped, and returns its next answer."""
        process = int(stopped.removeprefix("stopped "))
        while Path(f"/proc/{process}/stat").read_text().rpartition(") ")[2][0] != "T":
            pass
        os.kill(process, signal.SIGCONT)
        return self.hear(guest)

    def start_from_a_copy(self) -> dict[Path, bytes]:
        """Leaves two writes in files that nobody has synced, and returns their contents."""
        self.launch(puts=1)
        self.launch(puts=1)
        self.replace_with_a_copy()
        # Each launch that writes replaces the record of gaps.
        kept = (path for path in self.disk.root.iterdir() if path.suffix != ".gaps")
        return {path: path.read_bytes().rstrip(b"\0") for path in kept}

    def cut_power_and_check(self, copied: dict[Path, bytes]) -> None:
        self.disk.cut_power()
        assert copied == {path: path.read_bytes().rstrip(b"\0") for path in copied}
        assert not [*self.disk.root.glob("*.syncing"), *self.disk.root.glob("*.copying")]
        self.launch(puts=0)

    def replace_with_a_copy(self) -> None:
        old = self.disk.root.rename(self.disk.root.with_suffix(".old"))
        shutil.copytree(old, self.disk.root)
        shutil.rmtree(old)


@pytest.fixture(scope="module", params=["kv", "bare_kv", "bare_log"])
def program(request: pytest.FixtureRequest, mesh: Mesh) -> Path:
    source, out = HERE / f"{request.param}.c", mesh.folder / f"failing-{request.param}"
    # On the bare API, each state then keeps the files of those before it.
    return build_c(source, out, FAILING_DISK, "-Dtg_writer_replace=tg_writer_create")


def test_no_failed_sync_loses_an_acked_write(mesh: Mesh, program: Path, volume: str) -> None:
    site = Site(mesh, program, volume)
    # So many launches give the key-value store a checkpoint.
    for _ in range(10 if program.name == "failing-kv" else 1):
        site.launch(puts=1)
    for fail in range(12 if program.name == "failing-kv" else 48):
        site.launch(puts=2, fail=fail)
        site.launch(puts=1)
        site.disk.cut_power()
    site.launch(puts=0)


def test_no_failed_sync_loses_an_acked_write_to_an_eviction(
    mesh: Mesh, program: Path, volume: str
) -> None:
    for fail in range(10):
        site = Site(mesh, program, f"{volume}{fail}")
        site.launch(puts=3, fail=fail)
        site.disk.evict()
        site.launch(puts=1)


def test_no_write_rests_on_a_copy_that_was_evicted_after_its_sync_failed(
    mesh: Mesh, program: Path, volume: str
) -> None:
    outcomes = set()
    # The eviction comes at each step of the launch, or when it has booted and perhaps failed to
    # write the files afresh.
    steps, syncs = range(19), range(-1, 12)
    for fail, stop in [*((-1, step) for step in steps), *((sync, -1) for sync in syncs)]:
        site = Site(mesh, program, f"{volume}{fail}{stop}")
        copied = site.start_from_a_copy()
        original = shutil.copytree(site.disk.root, site.disk.root.with_suffix(".original"))
        site.launch(puts=1, fail=0)
        guest = site.start(fail, stop)
        answer = site.hear_past_an_eviction(guest)
        if json.loads(answer)["ok"]:
            if stop < 0:
                site.disk.evict()
            answer = site.put(guest, site.hear_past_an_eviction)
        guest.finish()
        if program.name != "failing-kv" and stop in range(5):
            # Before a loader has run, only the loader can tell, and these need just the last file.
            del copied[min(copied)]
        outcomes.add(is_acked := json.loads(answer)["ok"])
        if is_acked:
            # A key-value owner heals what the eviction has spoilt, and then keeps none of the copy.
            has_healed = program.name == "failing-kv" and not any(map(Path.exists, copied))
            site.cut_power_and_check({} if has_healed else copied)
        else:
            shutil.rmtree(site.disk.root)
            original.rename(site.disk.root)
            site.launch(puts=0)
    assert outcomes == {False, True}


def test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh(
    mesh: Mesh, program: Path, volume: str
) -> None:
    site = Site(mesh, program, volume)
    copied = site.start_from_a_copy()
    site.launch(puts=0, fail=0)
    guest, deadline = site.start(), time.monotonic() + 60
    # Reads do not wait for the repair.
    while json.loads(site.hear(guest))["ok"] and [*site.disk.root.glob("*.syncing")]:
        assert time.monotonic() < deadline
        guest.send('{"op":"get","key":"key-0"}')
    # Every sync of the repair was printed before this answer.
    guest.send('{"op":"get","key":"key-0"}')
    assert json.loads(site.hear(guest))["ok"]
    guest.finish()
    site.cut_power_and_check(copied)


def test_no_write_rests_on_a_copy_whose_sync_failed(mesh: Mesh, program: Path, volume: str) -> None:
    for first, second in [(0, -1), (1, -1), (2, -1), (3, -1), *((0, sync) for sync in range(14))]:
        site = Site(mesh, program, f"{volume}{first}{second}")
        copied = site.start_from_a_copy()
        site.launch(puts=1, fail=first)
        assert site.disk.has_failed
        site.launch(puts=1, fail=second)
        site.launch(puts=1)
        site.cut_power_and_check(copied)


def test_a_boot_that_is_paused_after_its_failed_sync_still_casts_doubt(
    mesh: Mesh, program: Path, volume: str
) -> None:
    for sync in range(3 if program.name == "failing-kv" else 4):
        site = Site(mesh, program, f"{volume}{sync}")
        copied = site.start_from_a_copy()
        paused = site.start(fail=sync, stop=sync)
        stopped = site.hear(paused)
        assert site.disk.has_failed
        site.launch(puts=1)
        assert json.loads(site.resume(paused, stopped))["error"] == "io"
        site.cut_power_and_check(copied)


def test_a_launch_that_is_fenced_while_it_copies_replaces_nothing_under_its_successor(
    mesh: Mesh, program: Path, volume: str
) -> None:
    # The first step after the claim. A boot on the bare API syncs before it loads, and after.
    steps, fenced = range(4, 11) if program.name == "failing-kv" else range(10, 20), 0
    for step, wakes_first in itertools.product(steps, [False, True]):
        site = Site(mesh, program, f"{volume}{step}{wakes_first}")
        copied = site.start_from_a_copy()
        site.launch(puts=1, fail=0)
        old = site.start(stop=step)
        # The copying starts at the claim, so the stop may come before the boot's answer.
        old.send('{"op":"put","key":"late","value":"late"}')
        while not (stopped := site.hear(old)).startswith("stopped"):
            assert "counter" in json.loads(stopped)
        new = site.start()
        assert json.loads(site.hear(new))["ok"]
        assert wakes_first or json.loads(site.put(new))["ok"]
        answer = json.loads(site.resume(old, stopped))
        if answer["ok"]:
            answer = json.loads(site.hear(old))
        fenced += answer["error"] == "fenced"
        assert json.loads(site.put(new))["ok"]
        new.finish()
        site.cut_power_and_check(copied)
    assert fenced == 2 * len(steps)


def test_a_boot_that_makes_no_marker_leaves_the_error_for_a_later_sync(
    mesh: Mesh, program: Path, volume: str
) -> None:
    site = Site(mesh, program, volume)
    copied = site.start_from_a_copy()
    for attempt in range(10):
        site.launch(puts=0, fail=0)
        # Past the eighth marker, the sync that fails is that of a new copy, and the boot stands.
        assert site.has_booted == (attempt >= 8)
        assert len([*site.disk.root.glob("*.syncing")]) == min(attempt + 1, 8)
    site.launch(puts=1)
    site.cut_power_and_check(copied)


@pytest.fixture(scope="module")
def tracer(mesh: Mesh) -> Path:
    library = mesh.folder / "failing_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", FAILING_DISK, "-o", library], check=True)
    return library


def test_a_new_directory_and_those_above_it_survive_a_power_cut(
    mesh: Mesh, tracer: Path, volume: str
) -> None:
    kv = build_c(HERE / "kv.c", mesh.folder / "traced-kv", FAILING_DISK)
    disk = Disk(mesh.folder / volume)
    disk.root.mkdir()

    def ask(line: str) -> dict[str, object]:
        command = mesh.command([kv], volume, disk=f"{volume}/new/parent/disk")
        # The process that makes the directories does not share the program's output.
        log = mesh.folder / f"{volume}.syncs"
        log.write_text("")
        traced = {**os.environ, "LD_PRELOAD": str(tracer), "SYNC_LOG": str(log)}
        output = subprocess.check_output(command, input=line + "\n", env=traced, text=True)
        return dict(json.loads(disk.follow(log.read_text() + output)[-1]))

    assert ask('{"op":"put","key":"k","value":"kept"}')["ok"]
    disk.cut_power()
    assert ask('{"op":"get","key":"k"}')["value"] == "kept"


SET_UP = [
    "root new root.key",
    "machine new-root platform.key",
    "init --mesh mesh --threshold 1 --root root.key.pub --platform-root platform.key.pub",
    "machine enrol host --mesh mesh --platform-root platform.key --out secrets/host",
    "signer new signing.key --mesh mesh --serial 1",
]


def test_an_operator_is_left_with_no_file_that_a_power_cut_would_take(
    mesh: Mesh, tracer: Path, tmp_path: Path
) -> None:
    def contents(root: Path) -> dict[Path, bytes | None]:
        made = (path for path in root.rglob("*") if path.name != "secrets")
        return {path: path.read_bytes() if path.is_file() else None for path in made}

    for fail_in, fail in itertools.product(range(len(SET_UP)), range(14)):
        disk = Disk(tmp_path / f"{fail_in}-{fail}")
        (disk.root / "secrets").mkdir(parents=True)
        for at, words in enumerate(SET_UP[: fail_in + 1]):
            setting = f"--fail={fail if at == fail_in else -1}"
            traced = {"LD_PRELOAD": str(tracer), "FAILING_DISK": setting}
            command = [str(mesh.tallyguard), *words.split()]
            done = subprocess.run(
                command, cwd=disk.root, env=traced, capture_output=True, text=True
            )
            disk.follow(done.stdout)
            assert (done.returncode != 0) == disk.has_failed, done.stderr
        left = contents(disk.root)
        disk.cut_power()
        assert contents(disk.root) == left, (words, fail)
        assert fail < 13 or not disk.has_failed, "some syncs were never failed"
