# Flags that were ignored, and claims from the register

[N01](bugs/N01-retire-ignored-its-cell.md) destroyed a volume because a verb took a flag and never read it.
[N02](bugs/N02-a-floor-was-counted-from-the-register.md) spoke of a cell from one directory's register. This page lists what was examined for
more of each kind.

## How a flag comes to be ignored

A command's own flag is a field, and the build fails if nothing reads it. That leaves two holes: a flag of a group, which one verb reads and
another does not, and a flag that is read on only one branch.

| Option | Verdict |
|---|---|
| Declare every flag on each verb that reads it | The compiler would then find them all. But `order --cell east permit 2` would stop working, as would a script that gives every order `--yes`. |
| Count reads at run time, and fail if a flag was not read | It finds out after the volume is destroyed. |
| Let verbs only draft orders, and check the drafts in one place | Chosen for `order`. A new verb cannot overlook `--cell` or `--out`. |
| Walk `--help`, and probe each verb with each flag of its group | Chosen for all groups. A new flag fails the test until it has a probe. |

`--yes`, `--timeout` and `--signing-key` say what to do if the command asks, waits or signs. A verb that does none of these obeys them, so they
stay with their groups.

## Flags and variables

| Command | Found | Now |
|---|---|---|
| `order retire`, `set-program`, `move`, `submit` | Ignored `--cell` and `TALLYGUARD_CELL` | Exit 2 if an order would go to another cell |
| `order list`, `next` | Ignored `--out` and `--sequence` | Refuse them, as `submit` did |
| `recover halt`, `draft-halt`, `apply` | Ignored a plan's four flags before the verb | Refuse them |
| `manifest program` | Ignored `--cell` without `--new`. It waited 30 s whatever `TALLYGUARD_TIMEOUT` said. | Exits 2 for a volume of another cell, and takes `--timeout` |
| `config check` | Passed over `--image` and `--manifest` if the manifest was missing, or the machine had no seat | Exits 2 |
| `dev --recover` | Ignored `--nodes` | Refuses another number than the mesh has |
| `bench --mesh` | Ignored `--trace-syncs` | Refuses it |
| `status` | Used `--timeout` only with `--wait` | Waits for its proof |
| `order revoke-machine`, `root enrol`, `events`, `volume list` | `TALLYGUARD_CELL` does not narrow them | By design, and documented |
| `agent`, `gateway` | Read no config if flags give both ends | By design, and documented |
| `attack`, `check`, `cell`, `completions`, `demo`, `init`, `machine`, `manifest node`, `node`, `platform`, `proof`, `root`, `run`, `signer`, `sim`, `volume`, `config merge`, the other verbs of `order`, `recover` and `bench` | Nothing | |

The variables are `TALLYGUARD_` with `BIND`, `CELL`, `DATA_DIR`, `IMAGE`, `LISTEN`, `LOG`, `MACHINE`, `MANIFEST`, `MESH`, `METRICS`, `SECRETS`, `SIGNER_FLOOR`,
`SIGNING_KEY`, `START` and `TIMEOUT`. All but `CELL` are read by the parser as their flag's default, so they share its fate.

## What the register is asked

| Reader | Claim | Verdict |
|---|---|---|
| The question of `program-floor` and `signer-floor` | How many of the cell's volumes would stop | Wrong. The cell now lists them. |
| `manifest program`, for a name that the register lacks | That it is free for this program | Wrong in a mesh of one cell, and with `--cell`. See [N03](bugs/N03-new-signed-a-name-in-use.md). |
| `manifest program`, for another program's volume | Whom it belongs to | Another directory may have given it away. The error now says that this is the register's word. |
| `manifest program --new` | Which cell has the fewest | It only places, and the cell's own view gives the room. The manual now says whose count it is. |
| `order move`, `retire`, `set-program` | Where a volume is | The cell refuses one that has left, and a move ends with the new cell's signature. |
| `order move`, with nothing to do | That they have arrived | The new cell is asked. |
| The question of `order move` | Which programs would stop | The old cell is asked about each volume. |
| The question of `set-program`, and the refusal of a floor | What has been signed | They say "here" or "this mesh directory". |
| `volume inspect`, `list`, `events` | Names | An id stands for a name that the register lacks, and every state is the cell's. |
