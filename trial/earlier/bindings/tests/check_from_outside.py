"""Runs the check from outside with `kv` in Rust, in C, on the bare API and in Python, side by side.

Arguments go to the test, after `--`.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import CHECKOUT, build_c, build_python

HERE = Path(__file__).parent
STRICT = ("-std=c11", "-D_POSIX_C_SOURCE=200809L", "-Wall", "-Wextra", "-Werror", "-pedantic")

with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    programs = [
        [build_c(HERE / "kv.c", folder / "kv", *STRICT)],
        [build_c(HERE / "bare_kv.c", folder / "bare_kv", *STRICT)],
        build_python(HERE / "kv.py", folder / "kv.pyz"),
    ]
    others = ";".join(" ".join(map(str, program)) for program in programs)
    settings = {"OUTSIDE_VOLUMES": "16", **os.environ, "OUTSIDE_KV": others}
    test = ["cargo", "test", "--workspace", "--test", "outside", "--", "--nocapture"]
    subprocess.run([*test, *sys.argv[1:]], cwd=CHECKOUT, env=settings, check=True)
