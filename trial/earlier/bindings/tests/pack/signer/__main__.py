"""FastAPI and `cryptography` on the attested channel. It signs for anybody, and counts."""

import socket
from pathlib import Path

import tallyguard
import uvicorn
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from fastapi import FastAPI, Response
from fastapi.staticfiles import StaticFiles
from pydantic import BaseModel
from tallyguard.channel import QUOTE_PATH, Channel

volume = tallyguard.Volume.open()
channel = Channel(volume)
app = FastAPI()
app.mount("/static", StaticFiles(directory=Path(__file__).parent / "static"))


class Message(BaseModel):
    text: str


def use_key(tx: tallyguard.Transaction) -> tuple[bytes, int]:
    seed = tx.get("seed") or Ed25519PrivateKey.generate().private_bytes_raw()
    uses = int(tx.get("uses") or 0) + 1
    tx.put("seed", seed)
    tx.put("uses", str(uses))
    return seed, uses


@app.post("/sign")
def sign(message: Message) -> dict[str, str | int]:
    seed, uses = volume.transact(use_key)
    signature = Ed25519PrivateKey.from_private_bytes(seed).sign(message.text.encode())
    return {"signature": signature.hex(), "uses": uses}


@app.get(QUOTE_PATH + "{nonce}")
def quote(nonce: str) -> Response:
    return Response(channel.quote(QUOTE_PATH + nonce))


config = uvicorn.Config(app, log_level="warning")
config.load()
config.ssl = channel.context()
listener = socket.create_server(("127.0.0.1", int(tallyguard.setting("port") or 0)))
print(f"https://127.0.0.1:{listener.getsockname()[1]}", flush=True)
uvicorn.Server(config).run([listener])
