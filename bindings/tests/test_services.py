"""Lockouts, limits and the attested channel, from C and Python."""

import json
import ssl
import subprocess
import time
from http.client import HTTPSConnection
from pathlib import Path

import pytest
import tallyguard
from evaluated import Python
from harness import STRICT, Mesh, Program, build_c, build_python
from tallyguard.channel import attest

HERE = Path(__file__).parent
MAKE_CALLER = """
openssl req -x509 -newkey ed25519 -nodes -subj /CN=app -keyout app.pem -out app.pem 2> /dev/null
openssl pkey -in app.pem -pubout -outform der | openssl dgst -sha256 -binary | base64
"""
SCRIPT = """
greets = true
https = true
success = '"ok"'
writes = ['put number-{n}']
probe = 'get'
time = { spend = 'guess 0000', granted = 'wrong', allowed = 3, seconds = 900 }
"""


@pytest.fixture(scope="module")
def in_c(mesh: Mesh) -> Path:
    return build_c(HERE / "services.c", mesh.folder / "services", *STRICT)


def time_key(mesh: Mesh) -> Program:
    return ["--time-key", (mesh.folder / "mesh/time/key").read_text().strip()]


def test_a_c_program_keeps_lockouts_and_limits(mesh: Mesh, in_c: Path, volume: str) -> None:
    assert mesh.launch([in_c, "--", *time_key(mesh)], volume, "--timeout=60").receive() == "passed"


def test_a_python_program_keeps_them_too(mesh: Mesh, evaluator: Program, volume: str) -> None:
    python = Python(mesh.launch([*evaluator, *time_key(mesh)], volume, "--timeout=60"))
    python.run("v = Volume.open()", "pins = Lockout(v, 'pins', attempts=2, seconds=3600)")
    assert python("[pins.attempt('a', lambda: it) for it in (False, True)]") == [False, True]
    assert python.failure("pins.attempt('a', lambda: 'no')")["error"] == "TypeError"
    assert python("pins.charge('a')") == 0
    assert python.failure("pins.attempt('a', lambda: 1 / 0)")["error"] == "Limited"

    python.run("money = SlidingLimit(v, 'money', limit=10, seconds=3600)")
    assert python("money.spend('a', 7)") == 3
    assert python("try: money.spend('a', 4)", "except Limited as e: s = e.retry_after", "s > 0")
    assert python.failure("money.spend('a', -1)")["error"] == "OverflowError"

    before = time.time()
    retried = "while 'b' not in globals():", " try: b = query_time()", " except Unavailable: pass"
    lower, upper = python(*retried, "tuple(b)")
    assert (lower <= time.time(), before <= upper, upper - lower) == (True, True, 2)


@pytest.mark.parametrize("read", ["v.get('pin')", "db.execute('SELECT * FROM sqlite_schema')"])
def test_a_failure_of_the_volume_while_a_guess_is_judged_is_in_doubt(
    mesh: Mesh, evaluator: Program, volume: str, read: str
) -> None:
    python = Python(mesh.launch([*evaluator, *time_key(mesh)], volume, "--timeout=60"))
    python.run("v = Volume.open()", "pins = Lockout(v, 'pins', attempts=2, seconds=3600)")
    python.run("db = v.connect('db')", f"def is_right(): v.close(); return {read} == b'1'")
    assert python.failure("pins.attempt('a', is_right)")["in_doubt"]


def test_the_host_cannot_name_a_time_server(mesh: Mesh, evaluator: Program, volume: str) -> None:
    setting = f"--set=time-key={time_key(mesh)[1]}"
    python = Python(mesh.launch(evaluator, volume, "--timeout=60", setting))
    failure = python.failure("Lockout(Volume.open(), 'pins', attempts=2, seconds=1)")
    assert "the manifest names no time server" in failure["message"]


def test_clients_attest_the_vault(mesh: Mesh, in_c: Path, volume: str, tmp_path: Path) -> None:
    pin = subprocess.check_output(["sh", "-ec", MAKE_CALLER], cwd=tmp_path, text=True).strip()
    flags = "--timeout=60", "--set=listen=127.0.0.1:0"
    vaults = [
        mesh.launch(["vault", "--", f"--caller=sha256//{pin}"], name, *flags)
        for name in (volume, f"{volume}-2")
    ]
    url, other_url = (json.loads(vault.receive())["url"] for vault in vaults)
    authority = mesh.folder / "mesh/authority.json"
    server = attest(url, authority, program="vault", volume=volume, timeout=60)
    said = subprocess.check_output([in_c, "client", url, authority, "vault", volume], text=True)
    assert said.strip() == server.pin
    with pytest.raises(tallyguard.Error, match="its volume") as refusal:
        attest(other_url, authority, program="vault", volume=volume, timeout=60)
    assert refusal.value.code == "not_attested"
    alone = tmp_path / "authority.json"
    alone.write_bytes(authority.read_bytes())
    with pytest.raises(tallyguard.Error, match="a revoked machine would be believed"):
        attest(url, alone, program="vault", volume=volume, timeout=60)

    def call(url: str, context: ssl.SSLContext) -> object:
        context.load_cert_chain(tmp_path / "app.pem")
        connection = HTTPSConnection(url.removeprefix("https://"), context=context)
        connection.request("POST", "/", '{"op": "list"}')
        return json.load(connection.getresponse())

    for context in (server.context(), ssl.create_default_context(cadata=server.certificate)):
        assert call(url, context) == {"ok": True, "keys": [], "next": None}
        with pytest.raises(ssl.SSLCertVerificationError):
            call(other_url, context)


def test_an_old_quote_is_refused(mesh: Mesh, volume: str, tmp_path: Path) -> None:
    subprocess.check_output(["sh", "-ec", MAKE_CALLER], cwd=tmp_path)
    caller = subprocess.check_output(["openssl", "x509", "-in", tmp_path / "app.pem"], text=True)
    program = build_python(HERE / "https_limiter.py", mesh.folder / "canned.pyz")
    guest = mesh.launch([*program, caller, "--canned", *time_key(mesh)], volume, "--timeout=60")
    url, name = json.loads(guest.receive())["ok"], Path(program[0]).name
    with pytest.raises(tallyguard.Error, match="an earlier request"):
        attest(url, mesh.folder / "mesh", program=name, volume=volume, timeout=60)


@pytest.mark.parametrize(
    ("flag", "attacks", "verdict"),
    [
        ("--careful", "clone,channel-read,channel-stranger,channel-impostor,time-lie", "held"),
        ("--careless", "channel-read,channel-stranger", "broken"),
    ],
)
def test_attack_drives_a_python_service(mesh: Mesh, flag: str, attacks: str, verdict: str) -> None:
    python, *rest = build_python(HERE / "https_limiter.py", mesh.folder / f"limiter{flag}.pyz")
    (script := mesh.folder / "https.toml").write_text(SCRIPT)
    command = [mesh.tallyguard, "attack", python, "--json", "--script", script, "--only", attacks]
    ran = subprocess.run(
        [*command, *rest, "{caller-certificate}", flag], stdout=subprocess.PIPE, check=False
    )
    findings = json.loads(ran.stdout)["findings"]
    assert [it["verdict"] for it in findings] == [verdict] * len(attacks.split(",")), findings


def test_only_launches_on_one_volume_share_a_port(
    mesh: Mesh, evaluator: Program, volume: str
) -> None:
    first, second, other = (
        Python(mesh.launch(evaluator, name, "--timeout=60"))
        for name in (volume, volume, f"{volume}-2")
    )
    port = first("listener = SharedPort('127.0.0.1:0').listen()", "listener.getsockname()[1]")
    bind = f"SharedPort('127.0.0.1:{port}')"
    assert "another volume" in other.failure(bind)["message"]
    assert second(f"{bind}.listen().getsockname()[1]") == port
