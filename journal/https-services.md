# Programs as HTTPS services

Both services that were written as a new user would write them had their own attested TLS, and the limiter served a
fifth of what its server did with no volume.

## The channel

- **The quote is fetched by HTTP,** and is not in the certificate. A quote in a certificate has no nonce, so it cannot
  say that the launch owns its volume now. One in a TLS extension is out of reach of Python's `ssl`.
- **It covers the whole certificate,** which `attest` hands on to curl as a trust anchor.
- **The key is P-256.** An Ed25519 key could be derived from the launch key with no state, but fewer TLS clients take it.
- **rustls uses `ring`,** which the product has already. rustls deprecates that provider, because it has no post-quantum
  key exchange. The mesh's links have none either, and `aws-lc-rs` would be a second C library in every build.
- **Callers are named by key, and not by an authority.** An authority's certificates are withdrawn by their dates, and
  the host owns the clock. Doing that right needs a time query in each handshake.
- **A service does not read its standard input.** Otherwise the host would be a caller with no key.
- **A key can be imported only once.** A second import would revive a deleted key under another name.

The server is hyper on Tokio, in a crate of its own, so the C library and the SDK's other users build neither.
The port is bound before the claim and listens after it. So a launch with a wrong address fences nobody, and a standby
can wait between the two.

hyper closes a connection whose head is slow without a word, and closing on an unread body resets the connection and can
lose a 413. The server takes the stream back from hyper, to say 408 and to drain it.

