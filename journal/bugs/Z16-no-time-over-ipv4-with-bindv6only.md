# Lockouts did not end if `net.ipv6.bindv6only` was 1

Status: fixed
Found by: giving a limiter a time server with an address of each family, on such a host

**Cause.** One IPv6 socket asked servers of both families, and relied on the kernel's default for `IPV6_V6ONLY`.

**Fix.** It sets that option itself. The relays choose a socket's family by its peer, so they had no such bug.
