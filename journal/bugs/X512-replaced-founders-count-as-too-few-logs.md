# A successor whose founders were replaced is said to have too few logs

Status: open

Found by: the tester of the rule for settled successors.

**How it showed.** An old directory's `recover` exits 1, and `--go-on-from` gets past it. X473's fix caused it.

**Cause.** `lack_of_logs` counts only founders.

**Fix.** None yet. To try: count every seat's logs.

**Test.** None in the project. The finder's script shows it.
