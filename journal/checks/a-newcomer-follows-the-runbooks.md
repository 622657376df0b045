# A newcomer follows the runbooks

A model that had read neither the source nor the journal followed the manual at ab172882, with that commit's release binaries.
It used the set-up's rehearsal, on one machine, so systemd, `ssh` and `rsync` were stand-ins.

The tests start each runbook from a fresh set-up, in a shell that stops at the first error. This check ran the runbooks one
after another on the same mesh, in a shell that goes on after an error, as a pasted block does. The first three finds come from
that difference, and from using the manual's six seats where most tests use three.

## What was followed

| Story | Result |
|---|---|
| Add a cell; create, move, rebalance and drain volumes; retire the first cell | The stored value survived. Finds 1, 4 and 5. |
| A limited key; a node's secrets leak, with a new seat, a halt and a recovery; a host's secrets leak | The value survived, and the revoked host was refused. Finds 6 and 7. |
| Roots in SoftHSM; the signing key leaks | The value survived. Find 2. |
| Set up with release 0.4 by its own manual; upgrade nodes, platforms, relays and a program; stop every node | The value survived, and the cell resumed. Finds 8 and 9. |
| One data directory moved away, and one disk full; four nodes lost; the checklist | The value survived. Finds 3, 6 and 10. |

After the rewrite, the same reader, by then no newcomer, ran these on the new pages: roots in OpenSSL with the leaked key again,
four full disks at once, a disk replaced under a running node, `recover --all` on two cells, offline orders, a move between hosts, a
proof of deletion, and the guides to a first program, Python and a network service.

Not followed: `rollout`, whose hooks need real machines, a replica of a dead disk, `cell give-up --lost`, a waiver, and the
guides to C, SQLite from Rust and a program's own files. Tests run those.

## What was found

No write was lost, and no command gave a wrong answer.

| | Where the reader went wrong, or had to guess | Change |
|---|---|---|
| 1 | "Retire a cell" had `cell give-up` and the stop of the nodes in one block. `give-up` exited 3, as it will in most real meshes at the first try, and the block stopped the cell all the same. | The stop is a block of its own, for once `give-up` has succeeded. |
| 2 | "If the signing key leaks" raised the signer floor, and never restarted the keepers. It ended with a cell in which no voter could park. | The procedure restarts them. |
| 3 | The page on disks said that a node with a failed disk keeps running, and that `status` names the fault. With the recommended spare, that lasts three seconds. The seat then shows only as `down`, and only the supervisor's log says why. | The page says so. |
| 4 | "Add a cell" did not show `root enrol`, and left it unclear whether to run `cell install` again. | Both are steps. |
| 5 | A second `cell install` said that every holder must enrol, though all had. | The message allows for that. |
| 6 | The checklist's first command printed `error:`, and nothing said that exit codes 3 and 6 mean progress. | The checklist explains them first. |
| 7 | After a node's leak, the checklist started a recovery node on the revoked machine, and none on its replacement. | The steps are numbered, and say which seats to use. |
| 8 | "Upgrade the nodes" said to raise the security version only for a security fix, and then raised it. | The example says that it is one. |
| 9 | The upgrade page used "level" before saying what it is, or where `status` has it. | It does so first. |
| 10 | Straight after the charter was published, `status` warned that a node lacked it. That passes in seconds. | The checklist says so. |
| 11 | Two alerts linked to headings that had moved. | They link to the relays' design. |

## Shortening the manual

The manual had 42,845 words. Most of what went was a second copy: rare cases that `crates/ops/src/design.md` has, flags that
`--help` has, rules of single calls that rustdoc has, and mechanisms that the designs beside the code have. No text was moved out
of `docs/`. The threat model grew, since its hardest passages needed more words to be understood.

It ended at about 36,000 words, short of the aim of 35,000. We kept the five guides' similar endings. Each shows how to run a program in one language, and a test runs each.
