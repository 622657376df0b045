# A recovery that is itself cut off

## The problem

A successor deletes its parent's logs once it has opened. If the power goes between `Install` and the moment that the operator's tool records the new
charter, the only logs left belong to an identity that no file names. If the keeper dies just after `Install`, it is the other way round: the
successor has too few logs, and only the parent can be recovered. From outside the two look the same. `dev --recover` must get through both with nobody to ask.

## Options

- **Record the new charter, then install.** A successor that never opened would then be the current identity, and manifests could pin it. Falling back to the parent
  would be a rollback in every case but this one, and nothing could tell which case it was.
- **Install, then record.** This loses the charter in the first case.
- **Keep the signed proposal until the cell opens** (c304fe0). It worked, and took a `recover adopt` command, a `--generation` flag that the operator had to get
  right, and a rule that a new plan must not overwrite the only copy of a signed one.
- **Save each generation's charter before any node sees it, and make it current only once it has opened** (a219570). Chosen. Nothing can pin a generation that is not
  current, so it has acked nothing and may be abandoned. `dev` tries the saved ones, newest first, and never goes below the current one. A plan takes
  a generation above every saved one. The command and the flag went.

That argument was wrong, because an identity can act without any program. [Activation](activation.md) mends it.

## A wrong guess

At first "has opened" meant that `status` showed a leader and a majority of voters. We found by reading, and not from a failure, that this is too early: a founder counts as a voter once it holds the state
in memory, before its log is synced. A power cut just after the charter became current could have left it with too few logs and no way back.
Now the tool waits for a signed answer to an inspection. A leader gives one only after a commit in its term, and a host cannot fake it.

## Evidence

The tests kill `dev --recover` ten times in a row, from 0 to 64 ms after it saves a generation, and set up both cases on purpose. Others cut the power at four steps of a swap, and check that one
cut fell between its two halves.

We also killed a whole `dev` mesh once at Keyhold's load: 400,000 writes/s, 40,000 volumes, four gateways, on 20 cores of a shared machine. `dev --recover` was ready in 0.43 s with all 40,000
volumes. For each of the 400 whose history was recorded (28,398 acks), the recovered counter equalled the last acked one.
These are kills, so the page cache survived. They show the recovery, and not the syncs.

## One recovery for `dev` and the operator

`dev` had kept a loop of its own, which tried each saved charter in turn. It now takes the steps that `recover` names, and learns of a holder's record from that holder's refusal. Removing the twin
showed that it could do one thing which the operator could not. If a waived successor opened, and the command died before it wrote `confirmation.json`, that successor's logs stopped every further plan.
The library now takes it as the source when a majority of its founders show its logs. One host's word is not enough, since an identity that never opened cannot be recovered.
