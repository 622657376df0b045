# The manual's merge believed a machine's copy

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** After `cp -r copy/cells mesh`, a host's emptied file had replaced a pending revocation, and its made-up
refusal had the next plan take generation 65535, the last. The same command overwrote the `floors.json` of release 0.2.

**Cause.** The merge was a copy of files, most of them unsigned, from a machine that the threat model calls hostile.

**Fix.** `config merge COPY` checks everything first, and then only adds.

| In the copy | Taken |
|---|---|
| Charters that the roots signed | Always. One becomes current only with its own receipt for its activation, and if it is later than the current one, which is kept. |
| Floors and revocations | Always united. Those that no charter vouches for are listed, and need consent. |
| Machines, cells of the config, the register, order receipts, the main key's serial | Only with `--trust`. A receipt's signature does not cover its number, and a false register makes a second volume. |
| Refusals, unanswered orders, proposals, confirmations, `succession/` | Never |

A floor's file that does not match its name is an error wherever it is read. A link, pipe or device in the copy is refused.
Any command that its owner runs in a directory of 0.2 gives each floor a file of its own. And should a refusal be
copied in by hand, no holder signs a plan whose generation is more than 256 above its logs, its source and its record. The
planner keeps no such bound, since one that passed over a true refusal could never get a plan signed.

**Tests.** `recovery/copies/merges.rs`. The merge with `--trust` is in `second_cell.rs`.

**Cost.** A host can spoil its own copy, and the operator then takes another's. A recovery that was cut off in the copy is
finished there, or planned again. Lists of seats are not merged, since nothing shows which is the newer.
