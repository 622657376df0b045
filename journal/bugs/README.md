# Bugs

One file for each bug that was found in release 0.3, or in the fixes to it: how it showed, its cause, the fix, its test
and its cost. A file's `Status` line says whether it is fixed. Those that are not are the manual's
[known issues](../../docs/understand/known-issues.md), and each has a test whose name starts with `known_issue`, or that is marked as
expected to fail. All reviews and tests were done by models.

| Files | Kind |
|---|---|
| A | Lost data, rollbacks, forks, stale reads, half transactions and security holes |
| B | Tools that report the wrong outcome |
| C | Crashes, hangs and lasting stops, with nobody hostile |
| D | One host, a minority or a local user does more harm than by stopping |
| E | Checks that miss what they should catch |
| F to M | Whatever testers found while those were being fixed, of any kind |
| N to V | Those of release 0.4, and of the work since |

P1 to P90 are [the promises](../checks/promises.md), and [`checks`](../checks) has each check's verdicts on them.
