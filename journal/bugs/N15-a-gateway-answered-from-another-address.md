# A gateway on the wildcard address answered datagrams from another address

Status: fixed
Found by: a check of release 0.4

**How it showed.** An agent that dialled a gateway's second address never got a datagram back, and stayed on TCP. No call failed.

**Cause.** The kernel chose each datagram's source by its routes. The agent's socket is connected, so it takes only the address that it dialled.

**Fix.** Each datagram names its source: the address on which its client's TCP link arrived.

**Test.** `a_gateway_on_the_wildcard_address_answers_from_the_address_that_was_dialled`, in `crates/host/tests/relay/datagrams.rs`.
