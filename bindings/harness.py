"""What the tests and the benchmark share: a `dev` mesh, and programs built as a user would."""

import json
import os
import shutil
import signal
import subprocess
import time
import zipapp
import zipfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parent.parent
BUILT = CHECKOUT / "target/bindings"
SPEEDTEST = CHECKOUT / "target/speedtest1"
INTERPRETER = os.environ.get("TALLYGUARD_PYTHON", "/usr/bin/python3")
STRICT = ("-std=c11", "-Wall", "-Wextra", "-Werror", "-pedantic")

Program = Sequence[str | Path]
"""An executable, followed by whatever else `tallyguard run` needs to launch it."""


def build_c(source: Path, out: Path, *flags: str, static: bool = True) -> Path:
    prefix = BUILT / "prefix"
    query = ["pkg-config", f"--with-path={prefix}/lib/pkgconfig", "--cflags", "--libs"]
    found = subprocess.check_output([*query, "--static", "tallyguard", "sqlite3"], text=True)
    if static:
        found = found.replace("-ltallyguard", "-l:libtallyguard.a")
    run_path = f"-Wl,-rpath,{prefix}/lib"
    subprocess.run(["cc", "-O2", *flags, source, "-o", out, run_path, *found.split()], check=True)
    return out


def build_python(script: Path, out: Path) -> Program:
    """Packs a script and the wheel's contents into one archive, which is what gets measured."""
    (wheel,) = (BUILT / "wheel").glob("*.whl")
    tree = out.with_suffix(".tree")
    with zipfile.ZipFile(wheel) as archive:
        archive.extractall(tree)
    shutil.copy(script, tree / "__main__.py")
    zipapp.create_archive(tree, out)
    return [INTERPRETER, "--file", out, "--", "-I", "-S", out]


class Guest:
    """One launch of a program that answers each line with a line."""

    def __init__(self, command: Program, stderr: int | None = None) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=stderr, text=True, bufsize=1
        )

    def send(self, line: str) -> None:
        print(line, file=self.process.stdin)

    def receive(self) -> str:
        assert self.process.stdout
        return self.process.stdout.readline().removesuffix("\n")

    def ask(self, line: str) -> str:
        self.send(line)
        return self.receive()

    def finish(self) -> int:
        """Ends its input, and returns its exit code."""
        self.process.communicate()
        return self.process.returncode


class Mesh:
    def __init__(self, tallyguard: Path, folder: Path) -> None:
        self.tallyguard = tallyguard
        self.folder = folder
        self.guests: list[Guest] = []

    def command(self, program: Program, volume: str, *flags: str, disk: str = "") -> Program:
        place: Program = ["--volume", volume, "--disk", self.folder / (disk or volume)]
        mesh: Program = ["--mesh", self.folder / "mesh"]
        return [self.tallyguard, "run", program[0], *mesh, *place, *flags, *program[1:]]

    def launch(self, program: Program, volume: str, *flags: str, disk: str = "") -> Guest:
        self.guests.append(Guest(self.command(program, volume, *flags, disk=disk)))
        return self.guests[-1]

    def copy_disk(self, disk: str, copy: str) -> str:
        shutil.copytree(self.folder / disk, self.folder / copy)
        return copy

    def status(self) -> Any:
        command: Program = [self.tallyguard, "status", "--json", "--mesh", self.folder / "mesh"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)

    def wait_until_healthy(self) -> None:
        while not self.status()["healthy"]:
            time.sleep(0.1)

    @contextmanager
    def frozen(self) -> Iterator[None]:
        """Stops every node of this mesh for a while."""
        nodes = [node["pid"] for node in self.status()["nodes"]]
        try:
            for node in nodes:
                os.kill(node, signal.SIGSTOP)
            yield
        finally:
            for node in nodes:
                os.kill(node, signal.SIGCONT)


@contextmanager
def dev_mesh(tallyguard: Path, folder: Path, nodes: int, *flags: str) -> Iterator[Mesh]:
    flags = f"--nodes={nodes}", "--log=warn", *flags
    dev = Guest([tallyguard, "dev", "--dir", folder / "mesh", *flags])
    mesh = Mesh(tallyguard, folder)
    try:
        assert dev.receive().startswith("ready")
        yield mesh
    finally:
        for guest in mesh.guests:
            guest.process.kill()
            guest.process.wait()
        dev.process.terminate()
        dev.process.wait()


def build_callers(folder: Path, examples: Path) -> dict[str, Program]:
    """The programs of `callers/`, by language."""
    source = CHECKOUT / "bindings/callers/many_callers"
    warnings = ("-Wall", "-Wextra", "-Werror")
    return {
        "Rust": [examples / "many_callers"],
        "C": [build_c(source.with_suffix(".c"), folder / "many_callers", *warnings)],
        "Python": build_python(source.with_suffix(".py"), folder / "many_callers.pyz"),
    }
