#!/usr/bin/env python3
"""Runs a benchmark, and holds each of its nodes to a rate of writes, as a cloud's disk would.

    lab/bench/limited-disks.py --bytes-per-s 125000000
        target/release/tallyguard bench workloads/keyhold.toml

It needs root and cgroup v1's blkio controller. The kernel counts each flush as an operation too.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BLKIO = Path("/sys/fs/cgroup/blkio")


def whole_disk(path: str) -> str:
    device = Path(path).stat().st_dev
    block = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve(strict=True)
    return ((block.parent if (block / "partition").exists() else block) / "dev").read_text().strip()


def writes_a_log(pid: str) -> bool:
    try:
        return any(
            comm.read_text() == "log writer\n" for comm in Path(f"/proc/{pid}/task").glob("*/comm")
        )
    except OSError:
        return False


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--bytes-per-s", type=int, default=0)
    parser.add_argument("--operations-per-s", type=int, default=0)
    parser.add_argument("--dir", default=tempfile.gettempdir(), help="as the benchmark's own flag")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    disk = whole_disk(args.dir)
    # Every process of the run starts in this group, so no other process is ever taken for a node.
    run = Path(tempfile.mkdtemp(prefix="tallyguard-", dir=BLKIO))
    bench = subprocess.Popen(
        args.command, preexec_fn=lambda: (run / "cgroup.procs").write_text("0")
    )
    try:
        while bench.poll() is None:
            for pid in filter(writes_a_log, (run / "cgroup.procs").read_text().split()):
                node = run / pid
                node.mkdir()
                (node / "blkio.throttle.write_bps_device").write_text(f"{disk} {args.bytes_per_s}")
                (node / "blkio.throttle.write_iops_device").write_text(
                    f"{disk} {args.operations_per_s}"
                )
                (node / "cgroup.procs").write_text(pid)
            time.sleep(0.05)
    finally:
        bench.wait()
        time.sleep(1)
        for node in filter(Path.is_dir, run.iterdir()):
            counts = [
                (node / f"blkio.throttle.{name}").read_text().split()
                for name in ("io_service_bytes", "io_serviced")
            ]
            written, operations = (int(words[words.index("Write") + 1]) for words in counts)
            print(
                f"node {node.name} wrote {written / 1e6:.0f} MB in {operations} operations",
                file=sys.stderr,
            )
            node.rmdir()
        run.rmdir()
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
