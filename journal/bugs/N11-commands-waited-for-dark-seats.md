# Commands waited for each dark seat in turn

Status: fixed
Found by: trying a fleet of ten cells

**How it showed.** A machine without power refuses no connection. Beside two such seats `recover halt` took three or four timeouts.
Beside one, each question to the leader began with 2 s of waiting.

**Cause.** A request went to the next seat only once the last had timed out. Each step of a halt waited for every seat again.

**Fix.** `asking/inquiry.rs` has both ways of asking.

- A request that any seat can answer goes to the next seat after 50 ms, and the first stays open. Once a seat has answered, it gets 500 ms.
  No attempt is given up before the timeout, so the doubling waits for slow disks are gone too.
- A request to all seats ends once its caller has enough. A halt waits for dark seats only when it first asks for their status: for a second
  if most seats have the state, and otherwise for half the timeout, since a slow survivor may hold the only copy of a write.

Seconds, on two cells of three with one dark seat each. These are single runs on a busy machine, and the waits are timers.

| Command | 0.4 | Now |
|---|---|---|
| An order, or `volume inspect` | 2.1 | 0.1 |
| `volume list`, `events` | 6.1 | 0.2 |
| `order move` | 17.1 | 0.6 |
| `manifest program --new` | 12.3 | 0.9 |
| `recover draft-halt`, and the roots' `halt` | 61.1 and 60.1 | 1.1 each |
| `recover apply`, both runs | 11.6 | 0.4 |
| `recover` on a cell that serves | 4.1 | 2.1 |
| `status` | 1.0 | 1.0 |
| `recover plan --without` that seat | 5.1 | 5.0 |

The signing key's halt beside two dark seats of three takes 5.4 s of a timeout of 10 s.

**The last three rows** report on the dark seat itself, or want what it holds. They were shortened later: see [a cell's life](../a-cells-life.md#dead-cells-and-dark-seats).

**Rejected, on paper.** Asking every seat at once. Each follower passes the request on, so the leader would log every order and review
once for each seat.

**What went wrong.** One caller passed a timeout of zero to mean "ask each seat once", and so no floor reached an inactive successor. A test
of the recovery caught it.

**Tests.** The last three in `crates/cli/tests/cluster/verdicts.rs`.

**Cost.** On slow disks the leader gets a request from several seats. A seat that answers over a second after most others is left out of a
drafted halt order, with a warning.
