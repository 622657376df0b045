"""Programs in C and Python outlive their host's disk, and a client follows a takeover."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import tallyguard
from harness import Guest, Mesh, Program, build_c, build_python, dev_mesh
from tallyguard.channel import AttestedService
from test_services import MAKE_CALLER

HERE = Path(__file__).parent


@pytest.fixture(scope="module")
def hosts(mesh: Mesh, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    folder = tmp_path_factory.mktemp("hosts")
    with dev_mesh(mesh.tallyguard, folder, 3, "--hosts=3", "--no-restart") as hosts:
        yield hosts


def launch(mesh: Mesh, program: Program, volume: str, host: int, *flags: str) -> Guest:
    place: Program = ["--mesh", mesh.folder / "mesh", "--volume", volume, "--copies=3"]
    flags = f"--machine=host-{host}", "--timeout=60", *flags
    mesh.guests.append(Guest([mesh.tallyguard, "run", program[0], *place, *flags, *program[1:]]))
    return mesh.guests[-1]


def test_c_and_python_boot_on_another_host_once_their_own_is_destroyed(hosts: Mesh) -> None:
    programs: dict[str, Program] = {
        "c": [build_c(HERE / "kv.c", hosts.folder / "kv")],
        "python": build_python(HERE / "kv.py", hosts.folder / "kv.pyz"),
    }
    for volume, program in programs.items():
        first = launch(hosts, program, volume, 0)
        assert json.loads(first.receive())["ok"]
        assert json.loads(first.ask('{"op":"put","key":"key","value":"last"}'))["ok"]
        first.process.kill()
    store = hosts.status()["stores"][0]
    os.kill(store["pid"], signal.SIGKILL)
    while hosts.status()["stores"][0]["pid"]:
        pass
    shutil.rmtree(store["data_dir"])
    for volume, program in programs.items():
        second = launch(hosts, program, volume, 1)
        assert json.loads(second.receive())["ok"]
        assert json.loads(second.ask('{"op":"get","key":"key"}'))["value"] == "last"


def test_a_client_attests_each_successor_and_no_impostor(hosts: Mesh, tmp_path: Path) -> None:
    pin = subprocess.check_output(["sh", "-ec", MAKE_CALLER], cwd=tmp_path, text=True).strip()

    def serve(volume: str, host: int, address: str) -> tuple[Guest, str]:
        program = ["vault", "--", f"--caller=sha256//{pin}"]
        vault = launch(hosts, program, volume, host, f"--set=listen={address}")
        return vault, json.loads(vault.receive())["url"]

    def call(request: str) -> object:
        connection = service.connect()
        connection.request("POST", "/", request)
        return json.load(connection.getresponse()).get("keys")

    vault, url = serve("keys", 1, "127.0.0.1:0")
    service = AttestedService(
        url, hosts.folder / "mesh", program="vault", volume="keys", caller=tmp_path / "app.pem"
    )
    call('{"op": "create", "key": "kept"}')
    for volume in ("keys", "other"):
        vault.process.terminate()
        vault.process.wait()
        vault, _ = serve(volume, 2, url.removeprefix("https://"))
        if volume == "keys":
            assert "kept" in json.dumps(call('{"op": "list"}'))
    with pytest.raises(tallyguard.Error, match="its volume"):
        call('{"op": "list"}')
