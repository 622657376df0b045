"""TLS to an enclave program that its host can neither read, redirect nor impersonate.

The program serves with a `Channel`. A client calls `attest` before it sends a secret.
"""

import contextlib
import functools
import math
import os
import ssl
import weakref
from ctypes import POINTER, Structure, c_char_p, c_uint32
from http.client import HTTPSConnection
from typing import NamedTuple
from urllib.parse import urlsplit

from ._library import HANDLE, Bytes, as_c_string, as_unsigned, function, memory_file, releaser
from ._volume import Volume

__all__ = ["QUOTE_PATH", "AttestedServer", "AttestedService", "Channel", "attest"]

QUOTE_PATH = "/.well-known/tallyguard/quote/"
"""Answer a GET of any path that starts with this by `Channel.quote`."""

_Path = str | os.PathLike[str]


class _Trust(Structure):
    _fields_ = (
        ("authority", c_char_p),
        ("program", c_char_p),
        ("volume", c_char_p),
        ("lineage", c_char_p),
        ("release", c_char_p),
        ("min_security_version", c_uint32),
        ("min_signer_serial", c_uint32),
    )


_BYTES = POINTER(Bytes)
_new = function("tg_channel_new", HANDLE, c_char_p, POINTER(HANDLE))
_pem = function("tg_channel_pem", HANDLE, _BYTES)
_quote = function("tg_channel_quote", HANDLE, c_char_p, _BYTES)
_free = releaser("tg_channel_free")
_attest = function("tg_attest_server", c_char_p, POINTER(_Trust), c_uint32, _BYTES, _BYTES)


class Channel:
    """A TLS key that is made in the enclave and never stored."""

    def __init__(self, volume: Volume, names: str = "") -> None:
        """`names` is a list such as "pins.example.com,10.0.0.5". Loopback is always named."""
        self._handle = HANDLE()
        _new(volume._handle, as_c_string(names), self._handle)
        weakref.finalize(self, _free, self._handle)

    def context(self) -> ssl.SSLContext:
        """For the program's server: TLS 1.3 with this key, and no resumption."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0
        _pem(self._handle, pem := Bytes())
        # `ssl` reads a key only from a file, and any on a disk would be the host's to read.
        file = memory_file("channel", pem.take())
        try:
            context.load_cert_chain(f"/proc/self/fd/{file}")
        finally:
            os.close(file)
        return context

    def quote(self, path: str) -> bytes:
        """The JSON that answers a GET of `path`, once the mesh has confirmed this instance."""
        _quote(self._handle, as_c_string(path), quote := Bytes())
        return quote.take()


class AttestedServer(NamedTuple):
    """A launch that has proved itself. Both fields hold until the program is launched again."""

    certificate: str
    """As PEM."""
    pin: str
    """As curl's --pinnedpubkey takes it."""

    def context(self) -> ssl.SSLContext:
        """For a client: it trusts this launch alone. Add a caller's key with `load_cert_chain`."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Only one key can pass, so a name would add nothing.
        context.check_hostname = False
        context.load_verify_locations(cadata=self.certificate)
        return context


def attest(
    url: str,
    authority: str | os.PathLike[str],
    *,
    program: str,
    volume: str,
    lineage: str | None = None,
    release: str | None = None,
    min_security_version: int = 0,
    min_signer_serial: int = 0,
    timeout: float = 30,
) -> AttestedServer:
    """Checks that the server at `url` is that program, and that it owns that volume now.

    `authority` is the mesh's authority.json. The folder `floors` must be beside it. Raises an
    `Error` with the code "not_attested" if somebody else answers, or `Unavailable` if nobody does.
    """
    trust = _Trust(
        *map(as_c_string, (os.fspath(authority), program, volume)),
        *(None if text is None else as_c_string(text) for text in (lineage, release)),
        as_unsigned(min_security_version, 32),
        as_unsigned(min_signer_serial, 32),
    )
    certificate, pin = Bytes(), Bytes()
    _attest(as_c_string(url), trust, as_unsigned(math.ceil(timeout * 1000), 32), certificate, pin)
    return AttestedServer(certificate.take().decode(), pin.take().decode())


class AttestedService:
    """Whichever launch of a program owns its volume and answers at one URL.

    It takes the arguments of `attest`. `caller` is a PEM file with the caller's certificate and
    key, or a pair of files with one each. Threads may share it.
    """

    def __init__(
        self,
        url: str,
        authority: _Path,
        *,
        program: str,
        volume: str,
        caller: _Path | tuple[_Path, _Path] | None = None,
        lineage: str | None = None,
        release: str | None = None,
        min_security_version: int = 0,
        min_signer_serial: int = 0,
        timeout: float = 30,
    ) -> None:
        self._attest = functools.partial(
            attest,
            url,
            authority,
            program=program,
            volume=volume,
            lineage=lineage,
            release=release,
            min_security_version=min_security_version,
            min_signer_serial=min_signer_serial,
            timeout=timeout,
        )
        self._url, self._caller, self._timeout = url, caller, timeout
        self._context: ssl.SSLContext | None = None

    def connect(self) -> HTTPSConnection:
        """An open connection. If another launch answers than last time, it is attested first.

        Raises what `attest` does, or an `OSError` if the connection fails.
        """
        if self._context:
            with contextlib.suppress(ssl.SSLCertVerificationError):
                return self._open(self._context)
        context = self._attest().context()
        if isinstance(self._caller, tuple):
            context.load_cert_chain(*self._caller)
        elif self._caller:
            context.load_cert_chain(self._caller)
        self._context = context
        return self._open(context)

    def _open(self, context: ssl.SSLContext) -> HTTPSConnection:
        server = urlsplit(self._url).netloc
        connection = HTTPSConnection(server, timeout=self._timeout, context=context)
        connection.connect()
        return connection
