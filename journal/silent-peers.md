# Silence at a gate and at a proxy

A machine that loses power, and a launch that hangs, send nothing. The gate and the proxy took that for health, which gave [Z465](bugs/Z465-a-vanished-clients-locks-are-held.md),
[Z466](bugs/Z466-a-proxy-stays-with-a-replaced-launch.md) and, before them, [Z290](bugs/Z290-a-proxy-stayed-with-a-silent-owner.md).

## A machine that has vanished

| Option | Why not |
|---|---|
| A keepalive alone | The kernel sends no probe while bytes are under way. A client that vanished during a query would keep its locks for a quarter of an hour. |
| `TCP_USER_TIMEOUT` | It also cuts off a live peer that has only stopped reading, as in a paused download. |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15, and by the kernel's code it makes a closed socket give up on a slow reader within seconds. |
| Pings within the tunnel | The tunnel has no frames, so gates and proxies of 0.7 would pass them on as data. |
| A minute since the last ack, with three packets unanswered | Tried. The retries grow rare, so an outage of 26 s was enough ([Z1050](bugs/Z1050-an-outage-of-half-a-minute-resets-a-well-client.md)). |
| The same, with any packet as a sign of life | A peer of 0.7 sends no probes, and nor does one with bytes under way. |
| **A keepalive, and a look at `TCP_INFO`** | Chosen. A connection ends once three packets are unanswered, the last was sent a minute or more after the first, and nothing has come in between. |

Silence alone is not enough, since the kernel asks a peer with a full window only every two minutes. The minute is fixed, and does not follow the host's settings, whose default is over two hours.

## A launch that has been replaced

| Option | Why not |
|---|---|
| Attest when a connection fails, as before | Open connections never fail, and a dark address held the one turn for a whole timeout. |
| A quote from the known address each second | Each costs a round of the mesh. |
| A short timeout for each look | A slow link would never finish one. |
| **One watcher for each address, whose looks may overlap** | Chosen. A handshake shows whether the key has changed, and only then is a quote asked for. |

A connection that finds its launch gone waits until another is attested, or until a later look at every address has failed.
