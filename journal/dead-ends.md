# When a running program gives its cell up

**The problem.** An owner or a standby waits out any outage. But some cells never answer it again: one whose successor its manifest may not follow
([Z464](bugs/Z464-programs-misjudge-a-recovery.md)), and one that has been given up after a move that it missed ([L71](bugs/L71-an-idle-program-is-stranded-by-a-drained-cell.md)). It then failed every call, and its unit never restarted it.
It does see signs of both, but none is proof. A retired key can sign an activation, and any node's host can replay another cell's.

| Option | Verdict |
|---|---|
| End at the first sign | A retired key or one node's host could stop the programs of a healthy cell. |
| End after a long silence | Every long outage would end every program. |
| Name the cause in errors, and run on | Nothing restarts it with its new manifest. |
| Follow the sign | A former cell or an abandoned successor could capture it. |
| End after a sign, if the cell also stays silent | **Chosen** |

Any answer from the cell wipes the sign. The silence must last for the program's timeout after a successor, from 1 to 25 s. After another cell's answer it must last for 25 s, since a config can be mended.
To end is always safe, as a host may kill a program at any time. One whose memory has the last sound copy of its state does not end until it has healed.

**The cost.** During a long outage of a cell, a hostile node's host can make its programs exit. They boot again once the cell is back.
