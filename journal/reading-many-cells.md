# A second reading of many cells, bundles, time and the channel

A model that wrote none of it read the changes from a7bef00c to 759fb49f against [the corrected rules](many-cells-model.md#the-corrected-rules) and the design of the services.

| Read | Found |
|---|---|
| Tags, entries, restriction, introductions, revocations, exports and merges | Nothing. The benchmark's exception ends with the restriction, and those for `dev` need its throwaway platform key. |
| Moves by id, imports, drains, retirement and giving up | [S40](bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md) |
| Bundles, and what counts as a routine plan | Nothing. Each warning, copy, left-out seat, waiver and pending floor has the plan shown in full. |
| Roughtime, stamps, lockouts, limits, the limiter and the vault | Nothing |
| The channel's client and server, in Rust, C and Python | [S41](bugs/S41-a-client-missed-the-floors-of-a-mesh-directory.md) |

## Tried on real processes

Four bursts of 60 wrong guesses went to an account with 100 attempts, and the limiter was killed in two of them. It gave 97 verdicts of "wrong", and no count of
remaining attempts came twice. A lockout of 12 s then held through eleven more kills, and opened 14 s after the last two bursts began.

One wrong guess: `tag_if_due` checks views from before the introductions, so two foundings at once seemed able to tag cells that do not know each other. The holders'
enrolment prevents it, as in the model.

## The changed tests

Those for names, drains and the limiter are as strict as before, or their subject is gone, but for these:

- The simulator's check for a stranded volume is weaker ([S42](bugs/S42-the-retirement-test-excuses-a-move-for-each-tombstone.md)).
- `second_founding` no longer shows that a signing key's memory refuses a twin at `manifest program`. It still shows that for `cell install`.
- The test for L26 passes only since it now tags its mesh first. An untagged mesh keeps no time of a move.

## Not covered

No cell's key was used to forge a reply. Nothing was run for names, floors or bundles beyond their own tests. The proof that ended logs suffice for a plan,
`rollout`, the C and Python wrappers of time, and release 0.4's tools beside these cells were not read.
