# A store's room

## The problem

Signing hands out a store's room by the register, and the store frees it by what it has read. Testers showed four ways in which the two parted: pins ([Z454](bugs/Z454-pins-take-a-volume-past-its-space.md)), a retired volume
and a second drain ([Z455](bugs/Z455-stores-keep-room-that-the-register-has-freed.md)), and a cell that was given up ([Z545](bugs/Z545-stores-keep-a-retired-volume-whose-cell-is-gone.md)). The options below were weighed on paper, and only the chosen ones were built.

## A retired volume

| Option | Verdict |
|---|---|
| Read every head each minute | That is 670 reads a second for each copy of 40,000 volumes, always, and a new volume still waits. |
| `order retire` tells the stores | It misses a store that is down or cut off, and the operator's workstation may not reach the stores. |
| Read at each refusal | A store that is full for good would read without pause. |
| **A refusal starts a paced pass, and passes keep their distance** | Chosen. The pause is 2 ms for each volume, and at least 2 s. It costs nothing while there is room. |

No beat puts off such a reading, or the one that comes every ten minutes, since an owner that has been fenced or retired can beat for ever.

## A second drain

A dropped store deletes its copy on the word of the latest group's homes. A leaked key can sign a group of the thief's own hosts, so those homes had to span two zones of every group that the store knows.
After two drains they span only one of the first.

| Option | Verdict |
|---|---|
| Trust any group that a head names | Unsafe. A leaked key and one zone could have the honest copies erased. |
| Step from group to group | The hosts of the middle group may have left already, so nobody can vouch for that step. |
| **Trust a group that the host's own plan has** | Chosen. The thief's key cannot change the plan on an honest host, and a planned group has three zones. The homes must still hold the head. |

## Pins

A pin only saves a boot from starting again, so it may always be dropped. One rule in the sweep drops pins while the files pass the space and a sixteenth. That leaves the other half of the slack for
appends that are on their way, and for the zeros ahead of a log.
