# A lost order's receipt stops the recovery of a successor that has served

Status: open

Found by: the tester of the rule for settled successors.

**How it showed.** One holder who had confirmed was away, and no flag recovered the cell. X471's fix brought this back from release 0.5.

**Cause.** The directory keeps no record that it has seen the successor serve.

**Fix.** None yet. To try: let a receipt that the successor signed settle it, and record its activation.

**Test.** None in the project. The finder's script shows it.
