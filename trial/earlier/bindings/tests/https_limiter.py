"""A limiter on the attested channel, with nothing but Python's own HTTP server.

Its first argument is its caller's certificate. With --careless it obeys anybody, and logs requests.
With --canned it gives every client the same quote.
"""

import json
import ssl
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tallyguard
from tallyguard.channel import QUOTE_PATH, Channel

volume = tallyguard.Volume.open()
channel = Channel(volume)
lockout = tallyguard.Lockout(volume, "pins", attempts=3, seconds=900)
is_careless = "--careless" in sys.argv
canned_quote = "--canned" in sys.argv and channel.quote(QUOTE_PATH + "0" * 64)


def answer(request: str) -> bytes:
    match request.split():
        case ["guess", pin]:
            result = "right" if lockout.attempt("a", lambda: pin == "1234") else "wrong"
        case ["put", value]:
            result = str(volume.put("note", value))
        case _:
            result = str(volume.get("note"))
    return json.dumps({"ok": result}).encode()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.respond(200, canned_quote or channel.quote(self.path))

    def do_POST(self) -> None:
        request = self.rfile.read(int(self.headers["content-length"])).decode()
        if is_careless:
            print(request, file=sys.stderr)
        elif not self.connection.getpeercert():
            return self.respond(403, b"{}")
        try:
            return self.respond(200, answer(request))
        except tallyguard.Error as error:
            return self.respond(503, json.dumps({"error": error.code}).encode())

    def respond(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


context = channel.context()
context.verify_mode = ssl.CERT_OPTIONAL
context.load_verify_locations(cadata=sys.argv[1])
server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
print(json.dumps({"ok": f"https://127.0.0.1:{server.server_port}"}), flush=True)
server.serve_forever()
