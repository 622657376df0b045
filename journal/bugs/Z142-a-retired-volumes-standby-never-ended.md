# A retired volume's standby never ended

Status: fixed
Found by: `order retire` on real processes, and then killing the owner

**How it showed.** The standby printed nothing, and dialled the stores again and again. Each time a store made the volume's directory, read the head, and erased the directory.

**Cause.** A waiting standby asks the mesh only once the stores call its volume vacant. They refused it as destroyed instead, and only an owner took that as a reason to ask.

**Fix.** A standby asks the mesh on that refusal too, and a store remembers which volumes it has erased.

**Test.** `a_standby_ends_once_its_volume_is_retired`
