# A shared port's fillers doubled with each launch

Status: fixed, by undoing its cause

Found by: the tester of the fixes to takeovers. The second fix of W22 caused it, and no release has it.

**How it showed.** Beside ten idle fenced launches, an owner had 785 descriptors, and ran out.

**Cause.** Each launch counted the older ones' fillers among the listeners.

**Fix.** The fillers went with [X300](X300-a-filler-got-every-connection.md), so nothing is left to test.
