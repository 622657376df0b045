# Sixteenth check of the promises, with overlapping faults

A model that wrote none of the code recorded about 5.9 million calls and 31,000 launches of 6c0911b5, in 28 runs on real processes.
**It saw no lost acked write, stale read, fork or reused counter.** It found X550 to X554, which release 0.5 has too.

The faults overlapped: signals, cuts, delays, paused keepers, supervisors and platforms, full, hung, slow and swapped disks, changes of voters, standbys, halts and recoveries.

## Verdicts

| Promises | Verdict |
|---|---|
| P1-P6, P8-P13, P15-P23, P25-P28, P31, P100 | held |
| P35, P36, P38, P40, P43, P81 | held |
| P44-P46, P48, P49, P82, P107, P109, P111 | held |
| P52, P55, P56, P59, P62, P63; P51 for the limit on records | held |
| P7, P66, P67, P72, P73, P75, P79, P83-P85, P88, P106, P143, P164 | held, as far as the samples' answers and exit codes show |
| P24, P33 | broken by X550; otherwise held |
| P97 | broken by X551; otherwise held |
| P80, P114 | broken by X552; otherwise held |
| P54, P126 | broken by X553; held in the recorded halts |
| P187 | broken by X554; the rest not tried |
| P30, P32, P37, P39, P57, P61, P108, P112, P113, P115, P117 | their faults were played and broke no rule, but no rule judges them directly |
| All others, among them P14, P29, P34, P41, P42, P47, P50, P58, P110, the bindings, time, HTTPS and upgrades | not tried |

## Doubts

- Five runs ended early by the driver's own faults. One of those left ten false flags.
- `inspect` was once two counters past the last ack, and the checker then came to allow that. They are probably checkpoints' empty writes, which was not shown.
- Overload, failed allocations, cells of seven and a power cut during a change of disks were not tried.

## Upgrades and runbooks

Another model upgraded three cells from 0.5 under recorded load four times, and three of those began on 0.4. No acked write was lost, and every kind of volume opened whole.
Its last two runs of 51 interrupted runbooks passed. Four earlier runs were flagged by its checkers' own mistakes. It saw these once, and did not repeat them:

- After a cordon, a recovery and a second cordon, `cell uncordon` asks for `--limit`.
- `order program-floor --all-cells` says that a cell may lack the floor if that cell has a higher one.

## The promises that checks 13 to 15 had left

A third model tried most of these once, on real processes. "Held" covers only the method given.

| Promise | Verdict | Method |
|---|---|---|
| P7 | held | Directory deleted, moved, replaced: `io`. No failing disk. |
| P30 | held | A clone of a voter for 12 s: it stayed joining, members unchanged. |
| P51 | held | A pending revocation and a cordon through `recover --all`. Not events or the secret. |
| P63 | held in part | A move of 3,000 killed after 1,024, the target killed and recovered, ordered again. No record was caught in transit, in two tries. |
| P65 | held | Fenced query, `serialize`, `iterdump`; SQL errors withheld in an outage. |
| P66, P67 | held | 6 threads, 22 launches with takeovers and kills, paused and killed nodes (no cut links). Own checker: 9,767 acked present, 3,128 failed absent, 28 in doubt, none torn. |
| P68 | held | Snapshot, read then write, busy timeout. |
| P71 | held in part | SQL in Python; the C guide's program under `attack`. No own files. |
| P82, P94 | held | `recover --all`, 4 cells under load: 3 killed, one stuck, one restarted before activation, outside signers. Exits 3, 6, 0; unusual plans shown; no loss. |
| P87 | held | Wrong key, nonce, counter; edited record and digits of the quote. |
| P89, P177 | held in part | Garbage by TCP and UDP at 10 of the mesh's ports: no crash. Logs grew 62 KB. No blocked log or signals. |
| P91 | held | Untagged name and wrong cell refused, through the tools. |
| P92 | held in part | No volume's name or floors folder in an export. |
| P93 | held | Dry run, rebalance, retirement under load: no failed write. The kill came too late to test resuming. |
| P95, P156, P158 | held | 3 or 5 mock time servers: liars, silence, repeated address, quorum 3, kills. An 8 s lockout took 10 to 12 s, and did not end with only a liar. Control, a lying quorum: 3.2 s. |
| P96, P161 | held | `attest` with 6 wrong pins, a fenced owner, an old TLS key. Not floors, C or Python. |
| P98, P155 | held in part | Host modules in cwd, disk, PYTHONPATH not loaded. Data file and Django work in a pack. |
| P101 | held in part | 0.4's kv before and after a second cell. Not relays or platforms. |
| P115 | held in part | Only `config check`'s margin, for 3 zones. |
| P117 | held | Broken config, a cell added and dropped, under load. |
| P128, P134, P141 | held | Revocation, creation, events, list, versions with 3 of 4 cells down. |
| P129 | held | No `--yes`; wrong cell by flag and by variable. |
| P133 | held | OpenSSL roots: one signature, the same twice, another's. No HSM or shared keys. |
| P135, P136 | held | Move to a cordoned cell or lower floors; retire with cells down; uncordon. |
| P137 | held | Exit 3, then 0; nodes stopped with no failed write. Reuse of the name not really tried. |
| P138 | held | A new cell refuses a revoked machine. |
| P139 | held in part | Both exits of 2, and a known volume. No lost move restored. |
| P140 | held in part | Cut files: exit 2 or no effect; so for `redirects`, which 0.5 takes. The sweep did not finish, nor reach untrusted merges. See leads. |
| P143, P144, P151, P152 | held | 8 kinds of call in an outage; stage, repeated commit, OR ROLLBACK, bad closures, executemany. |
| P145, P146, P148, P150 | held | FTS, R*Tree, JSON, math; interrupt, re-entry, a bad name; fork; 300 aio calls, half cancelled. |
| P157, P169 | held | Vault's limit with a random liar and kills; a second import; import on stdin. |
| P159 | held | A quick server in the past, two slow honest ones. |
| P160 | held | A fenced instance cannot attest or prove. |
| P162, P163 | held | Strangers, stdin; 400, 404, 405, 408, 413, 431 cost nothing. Not 512 connections. |
| P165, P166 | held | SIGTERM with a request in flight; a shared port. Not `--stop-timeout`. |
| P167, P168, P170, P171, P172 | held | Guess sequence; 6 guesses in an outage cost 1; proofs, 1,100 names; bad lines; OR FAIL, end of input. |
| P173, P175 | held | 60 MB live: 66 MB running, 72 at boot. 58 MB overwritten, 70 refused. |
| P179, P180, P181 | held | Nice, rlimits, cores, empty environment; altered image, files, manifest; a limited key against its own file, pty, socket and process. Root platform only; no cgroups. |
| P182, P183, P189, P192 | held in part | Nodes' metrics; static link; `demo`; a document of version 99. |
| P184 | held | A sound C program holds, and a lying one is broken. |
| P185 | **broken** | X580 (lesser). |
| P188 | held | A Cyrillic twin and a decomposed name. |
| P153 | held in part | Django's and SQLAlchemy's hooks run on success, and not in an outage. |
| P104, P131, P147, P154, P174, P176 | not tried | |

### Leads

- P140 says that an altered file exits 2. A `--trust` merge exits 0 with one hex digit changed in `volumes/*.json`, floor notes, `machines/*.pub` or `enrolled-*.json`, and with an empty tallyguard.toml; `config check` passes. Probably the wording is too strong. Effects not followed up.
- `connect("a/b")` is accepted, though sqlite.md says of a name "no path".
- Under asyncio, `BEGIN` is refused with an obscure message ("can be left in flight").

## After the last fixes

These ran on a development build of 0ae388fc, unless they say otherwise.

| Check | Result |
|---|---|
| The recorded check, with new seeds | No rule broke in ten runs, with about 3 million calls. One ended early: SIGTERM reached a node before it had opened its ports, its supervisor exited, and the driver did not start it again. |
| Three cells from 0.4, by way of 0.5, under load | 42,575 calls on 35 volumes. None was lost or wrong, and every volume opened whole. |
| The scripts of all known bugs | 189 of 190 pass. One of D11's did not set up. W47 to W49 were changed to accept level 6. |
| The simulator | No seed failed, of 232,500 on 6c0911b5 and 267,500 on 78248123, which has the SDK's new budget. |
| The large models, on 6c0911b5 | All ended clean, `swap_in_freeze` too. Two tests that plant bugs cannot run in a release build. |
| The README's commands, as an ordinary user | Not repeated |
