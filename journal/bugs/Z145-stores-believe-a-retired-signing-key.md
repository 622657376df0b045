# Stores believe a retired signing key

Status: open
Found by: reading where stores meet floors. It was not shown on real processes.

**Cause.** A store checks that a manifest's key was once delegated, but knows no signer floor. So a leaked key keeps its power over stores after it is retired.

**What it allows.** With one host, the thief can add volumes or raise spaces until the stores have no capacity left. With three hosts, even in one zone, the thief can sign
a later group of those and a false store that says it holds everything. Honest stores then give up their copies of any volume that has not been written under a later key.

**A fix.** Each host tells its store the floor, as it tells its platform. That needs no signature, since a host can already destroy its own store. The store then refuses
links below the floor, and takes such a manifest only from its own disk or for a volume that it does not know.
