"""A port that one launch hands to the next."""

import socket
from ctypes import POINTER, c_char_p, c_int

from ._library import HANDLE, as_c_string, function

_bind = function("tg_port_bind", c_char_p, POINTER(HANDLE))
_listen = function("tg_port_listen", HANDLE, POINTER(c_int))


class SharedPort:
    """A TCP port that is shared only with other launches on this volume."""

    def __init__(self, address: str) -> None:
        """Binds "IP:PORT". Do so before you open the volume, so that a failure fences nobody."""
        self._handle = HANDLE()
        _bind(as_c_string(address), self._handle)

    def listen(self) -> socket.socket:
        """Begins to take connections. Call it once, when the volume is open."""
        _listen(self._handle, listener := c_int())
        return socket.socket(fileno=listener.value)
