# A volume whose record was lost is not counted

Status: fixed
Found by: a recovery from old logs, on real processes

**How it showed.** The recovery lost a new volume's whole record. Its boot said `mesh_behind`, but `volume copies --fewer-than 3` did not list it.

**Cause.** The tool asks no store about a volume that the mesh does not know, which it takes for one that has never booted.

**Fix.** The tool asks the stores about the empty head, and lists the volume as `lost` if one is frozen. A store with no owner reads the head again when a tool names an earlier one than its own.

**Test.** `a_volume_whose_whole_record_was_lost_is_listed_with_no_copies`
