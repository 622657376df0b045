# Under the systemd units, a linked disk was read-only, and a second gateway could not start

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** `ProtectSystem=strict` left a node unable to write to a disk that its data directory linked to. A second
gateway read the first one's address for metrics from the config, and exited at every start.

**Fix.** The node's unit may write under `/mnt` and `/srv`, and the manual says how to add a place. Each gateway's unit reads a
file of its own, and a relay whose address for metrics is taken goes on without them.

**Tests.** `a_relay_starts_though_another_has_its_address_for_metrics` in `crates/host/tests/relay/sockets.rs`, and
`scripts/check-units`, which checks the node's writable places. No test runs systemd itself.

**Cost.** The node's user can write wherever those two trees let it.
