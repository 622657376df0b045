#!/usr/bin/env python3
"""Times one volume with three copies beside etcd and PostgreSQL, each with many callers.

Each system keeps three copies in the given folder, and answers a write once two have synced it. A
caller changes one value after another, under any of 100,000 keys, and waits for each answer.
Build with

    cargo build --release --workspace --bins --example many_callers
    cargo build --release --examples --manifest-path peers/etcd/Cargo.toml
"""

import argparse
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(CHECKOUT / "bindings"))
from harness import Guest  # noqa: E402

KEYS = 100_000
SIZE = 200
WARM_UP = (256, 3)
# PostgreSQL refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None

Writer = Callable[[int, int], list[int]]
"""Runs so many callers for so many seconds, and gives the nanoseconds of each write."""


def free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        servers = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [it.getsockname()[1] for it in servers]


@contextmanager
def ending(process: subprocess.Popen[str]) -> Iterator[None]:
    try:
        yield
    finally:
        process.terminate()
        process.wait()


@contextmanager
def tallyguard(build: Path, folder: Path) -> Iterator[Writer]:
    tool, mesh = build / "tallyguard", folder / "mesh"
    with ExitStack() as running:
        dev = Guest([tool, "dev", f"--dir={mesh}", "--hosts=3", "--log=error"])
        running.enter_context(ending(dev.process))
        assert dev.receive().startswith("ready")
        flags = [f"--mesh={mesh}", "--volume=rivals", "--copies=3", "--machine=host-0"]
        program = Guest([tool, "run", build / "examples/many_callers", *flags], subprocess.DEVNULL)
        running.enter_context(ending(program.process))
        program.receive()
        acked = 0

        def write(callers: int, seconds: int) -> list[int]:
            nonlocal acked
            answer = program.ask(f"loop count {callers} {seconds * 1000} {KEYS} {SIZE}")
            total, *waits = map(int, answer.split())
            acked += len(waits)
            assert total == acked, "each write adds one to its value"
            return waits

        yield write


@contextmanager
def etcd(server: Path, folder: Path) -> Iterator[Writer]:
    urls = [f"http://127.0.0.1:{port}" for port in free_ports(6)]
    clients, peers = urls[:3], urls[3:]
    members = ",".join(f"node{at}={url}" for at, url in enumerate(peers))
    driver = CHECKOUT / "peers/etcd/target/release/examples/etcd-callers"
    with ExitStack() as running:
        for at, (client, peer) in enumerate(zip(clients, peers, strict=True)):
            flags = [
                *(f"--name=node{at}", f"--data-dir={folder}/{at}", f"--initial-cluster={members}"),
                *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
                *(f"--listen-client-urls={client}", f"--advertise-client-urls={client}"),
                *("--quota-backend-bytes=8589934592", "--log-level=fatal"),
            ]
            node = subprocess.Popen([server, *flags], env={"GOGC": "400"}, text=True)
            running.callback(node.wait)
            running.callback(node.kill)

        def write(callers: int, seconds: int) -> list[int]:
            numbers = map(str, (callers, seconds * 1000, KEYS, SIZE))
            return list(map(int, subprocess.check_output([driver, *numbers, *clients]).split()))

        yield write


@contextmanager
def postgres(programs: Path, folder: Path) -> Iterator[Writer]:
    folder.chmod(0o777)
    ports = free_ports(3)
    primary = ["-h", "127.0.0.1", "-p", str(ports[0]), "-U", "postgres"]
    settings = {
        "max_connections": "1100",
        "shared_buffers": "2GB",
        "wal_buffers": "64MB",
        "max_wal_size": "8GB",
        "checkpoint_timeout": "1h",
        "unix_socket_directories": f"'{folder}'",
        "synchronous_standby_names": "'ANY 1 (*)'",
    }

    def run(name: str, *args: str) -> str:
        return subprocess.check_output([programs / name, *args], user=USER, cwd=folder, text=True)

    def ask(sql: str) -> str:
        return run("psql", *primary, "-Atc", sql).strip()

    with ExitStack() as running:
        run("initdb", "-U", "postgres", "--auth=trust", "--no-data-checksums", "0")
        with (folder / "0/postgresql.conf").open("a") as file:
            file.writelines(f"{name} = {value}\n" for name, value in settings.items())
        for at, port in enumerate(ports):
            if at > 0:
                run("pg_basebackup", *primary, "-R", "-c", "fast", "-D", str(at))
            run("pg_ctl", "start", "-D", str(at), "-l", f"{at}.log", "-o", f"-p {port}")
            running.callback(run, "pg_ctl", "stop", "-D", str(at), "-m", "immediate")
        while ask("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") != "2":
            time.sleep(0.1)
        ask("CREATE TABLE kv (k int PRIMARY KEY, n bigint, v text) WITH (fillfactor = 70)")
        ask(f"INSERT INTO kv SELECT generate_series(1, {KEYS}), 0, repeat('v', {SIZE - 8})")
        ask("VACUUM ANALYZE kv")
        script = f"\\set k random(1, {KEYS})\nUPDATE kv SET n = n + 1 WHERE k = :k\n"
        (folder / "write.sql").write_text(script)

        def write(callers: int, seconds: int) -> list[int]:
            load = [f"-c{callers}", f"-j{min(callers, 8)}", f"-T{seconds}", "-Mprepared", "-nl"]
            run("pgbench", "-h", str(folder), *primary[2:], *load, "-fwrite.sql", "postgres")
            waits = []
            for log in folder.glob("pgbench_log.*"):
                waits += [int(line.split()[2]) * 1000 for line in log.read_text().splitlines()]
                log.unlink()
            return waits

        yield write


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the folder of Tallyguard's build")
    parser.add_argument("folder", type=Path, help="a folder on the disk to measure")
    parser.add_argument("--etcd", type=Path, help="the server, of version 3.5 or later")
    parser.add_argument("--postgres", type=Path, help="the folder of its programs, 18 or later")
    parser.add_argument("--callers", type=int, nargs="+", default=[1, 64, 256, 1024])
    parser.add_argument("--seconds", type=int, default=5)
    args = parser.parse_args()
    for system, path in ((tallyguard, args.build), (etcd, args.etcd), (postgres, args.postgres)):
        if path is None:
            continue
        with (
            tempfile.TemporaryDirectory(dir=args.folder) as folder,
            system(path.resolve(), Path(folder).resolve()) as write,
        ):
            write(*WARM_UP)
            for callers in args.callers:
                waits = sorted(write(callers, args.seconds))
                p50, p99 = (waits[int(len(waits) * share)] / 1e6 for share in (0.5, 0.99))
                rate = f"{len(waits) // args.seconds}/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms"
                print(f"{system.__name__}, {callers} callers: {rate}", flush=True)


main()
