# A volume whose record was lost is not counted

Status: open
Found by: a recovery from old logs, on real processes

**How it showed.** The recovery lost a new volume's whole record. Its boot said `mesh_behind`, but `volume copies --fewer-than 3` did not list it.

**Cause.** The tool asks no store about a volume that the mesh does not know, which it takes for one that has never booted.

**A fix.** Ask the stores about the empty head, and list the volume if one is frozen.
