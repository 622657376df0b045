# A launch never learned its stores' new addresses

Status: fixed
Found by: a tester of the project's outside assumptions

**How it showed.** A standby that started during 2 s without DNS said that it was ready, and never took over. An owner lost each store that came back
on a new address.

**Cause.** `run` looked each name up once, left out those that failed, and had no way to tell a running launch anything.

**Fix.** `run` goes on looking the names up, with the resolver and the cache that nodes and relays have, and follows the config too. It writes new addresses to
a file in the launch's directory, which the SDK reads at each dial. [The stores' addresses](../stores-addresses.md) has the other channels that were weighed.

That alone failed the first test. Its old address takes connections and never answers, and a dial had no deadline, so the launch never tried the new one. A dial now ends after 10 s.
A standby says that it is ready only once it hears two zones.

**Tests.** `a_running_program_follows_a_store_to_its_new_address`, `a_standby_that_starts_without_dns_takes_over_once_that_is_back` and
`a_later_address_replaces_the_first_and_outlasts_its_file`.

**Cost.** Each `run` has up to two more threads, which sleep, and one with copies looks up at most six names every 5 s. A dial costs one more `openat`. A `run` that is killed
leaves a small directory, which the next one removes. A program that was built with the SDK of 0.7 still keeps its first addresses.

**What its tester tried.** An owner, a standby and a mounted program in a container followed all three stores to new addresses, and stores and launches started while DNS failed or was silent. If the launch's directory is deleted, `run` warns and does not make it again.
