# Hostile links could use up a store or a program

Status: fixed
Found by: reading each queue and loop between programs and stores, and asking who can fill it

| Who | Could | Fix |
|---|---|---|
| Any enrolled host | Launch stores one after another, and hold each one's link open. An honest store kept them all. | A machine keeps its four newest. |
| A host of the group | Launch 32 boots of each volume, and leave their 8 MiB of answers unread: 15 GiB for 60 volumes. | A machine's links may hold 128 MiB together. |
| A lying peer | Ask for introductions on the link that the honest store had dialled, and never read them. That link had no limit. | The same share covers it. |
| Anyone | Ask for surveys on 4,096 links, each of which was heard in every turn, before the next write. | All visitors have one place in a turn. |
| Anyone | Ask for counts that wait a second each. Every write of that volume then looked at them all. | Only the 16 newest wait. |
| Anyone | Connect faster than two threads shake hands. Dropped callers stayed in their queue. | The greeters skip those. |
| A lying store | Say that the head's log has 1 GiB, which a boot fetched whole before it checked it. | Above 64 MiB, two zones must name the same log. |
| A lying store | Never stop sending. The program read that link until it was empty, and heard no other. | One read for each event. |

The first and the seventh have tests on real processes. The others have unit tests, which count turns, reads and answers where a whole process would show only a time. Each fails without its bound.
