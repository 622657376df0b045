"""Runs `tallyguard pack` on the wheels that `scripts/build-bindings` has fetched."""

import os
import subprocess
from pathlib import Path

from harness import BUILT, INTERPRETER, Mesh


def try_pack(mesh: Mesh, *args: str | Path) -> subprocess.CompletedProcess[str]:
    offline = {**os.environ, "PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(BUILT / "packages")}
    python = () if "--python" in args else ("--python", INTERPRETER)
    command = [mesh.tallyguard, "pack", *python, *args]
    return subprocess.run(command, env=offline, capture_output=True, text=True, check=False)


def pack(mesh: Mesh, folder: Path, out: Path) -> Path:
    (wheel,) = (BUILT / "wheel").glob("*.whl")
    packed = try_pack(mesh, folder, "--with", wheel, "--out", out)
    assert packed.returncode == 0, packed.stderr
    return out
