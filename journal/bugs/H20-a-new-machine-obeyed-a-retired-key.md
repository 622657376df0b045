# A machine that was enrolled after a key's retirement launched that key's manifests

Status: fixed

Found by: a tester of the operator's tools

**Cause.** A platform's floor was only a line that one runbook added to the machines of that day. Preparing a machine again also
overwrote that line.

**Fix.** `machine enrol` puts the floor in the secrets: the lowest that the directory records for any cell, since a key that one cell
takes is still in use. The flag can only raise it. The manual no longer overwrites the settings.

**Test.** `a_machine_that_is_enrolled_after_a_keys_retirement_launches_none_of_its_manifests`, in `signing.rs`.

**Cost.** Secrets with a floor have a new first line, which platforms up to 0.3 refuse. A floor that was only pending in the directory
counts too, and the command says which it used; to be rid of it, enrol the machine again.
