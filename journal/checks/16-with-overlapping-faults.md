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
