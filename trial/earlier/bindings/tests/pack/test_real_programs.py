"""Well-known frameworks, packed and launched as their users would."""

import json
from pathlib import Path
from ssl import SSLContext
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from harness import Mesh
from packing import pack
from tallyguard.channel import attest

HERE = Path(__file__).parent


def fetch(url: str, body: bytes | None = None, context: SSLContext | None = None) -> str:
    opener = build_opener(ProxyHandler({}), HTTPSHandler(context=context))
    request = Request(url, body, {"content-type": "application/json"})
    with opener.open(request, timeout=120) as response:
        return response.read().decode()


def test_fastapi_and_cryptography_keep_a_key(mesh: Mesh, tmp_path: Path, volume: str) -> None:
    program, answers = pack(mesh, HERE / "signer", tmp_path / "signer.pyz"), []
    authority = mesh.folder / "mesh/authority.json"
    for _ in range(2):
        guest = mesh.launch([program], volume, "--timeout=60")
        url = guest.receive()
        tls = attest(url, authority, program="signer.pyz", volume=volume, timeout=120).context()
        answers.append(json.loads(fetch(f"{url}/sign", b'{"text": "a"}', tls)))
        assert fetch(f"{url}/static/terms.txt", None, tls) == "It signs whatever you send.\n"
        guest.process.kill()
    assert [answer["uses"] for answer in answers] == [1, 2]
    assert answers[0]["signature"] == answers[1]["signature"]


def test_django_migrates_and_renders(mesh: Mesh, tmp_path: Path, volume: str) -> None:
    program = pack(mesh, HERE / "diary", tmp_path / "diary.pyz")
    for note, page in [("a-note", "Montag: a-note\n"), ("b-note", "Montag: a-note b-note\n")]:
        guest = mesh.launch([program], volume, "--timeout=60")
        url = guest.receive()
        assert fetch(f"{url}/{note}") == fetch(f"{url}/password") == page
        guest.process.kill()
