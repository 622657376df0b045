"""Runs the check from outside with `kv.py` in place of the sample `kv`."""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import CHECKOUT, build_python

with tempfile.TemporaryDirectory() as folder:
    program = build_python(Path(__file__).with_name("kv.py"), Path(folder) / "kv.pyz")
    test = ["cargo", "test", "--workspace", "--test", "outside", "nodes_and_hosts", "--"]
    settings = {**os.environ, "OUTSIDE_KV": " ".join(map(str, program))}
    subprocess.run([*test, "--nocapture"], cwd=CHECKOUT, env=settings, check=True)
