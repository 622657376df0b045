# A closure that wrote much took two timeouts

Status: fixed
Found by: a tester of SQL

**How it showed.** With a timeout of 4 s and no majority, a closure that inserted 120 MB failed after 8.2 s.

**Cause.** The closure's end counted as a new call, which forgot that a write had timed out.

**Fix.** Only a call outside a closure forgets that. It now fails after 4.1 s.

**Test.** `a_closure_takes_one_timeout_too`.

**Cost.** None.

**What its tester tried.** Its script passed. Closures that went on after an outage had failed their statement failed whole after one timeout, and the next closure was saved.
