# Any local user could hang the platform, or starve its launches

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** 32 malformed requests, each with a socket that lingers, stopped every launch until the platform was
restarted. 60 requests with a sparse image of 1 GiB kept a cached launch waiting for a minute.

**Cause.** The listener waited for one of 32 places that all users shared. Measuring held the lock that cache hits need,
and nothing bounded those who waited for it.

**Fix.** Each user has 32 places, held until the launch is approved, and measures one file at a time. A cache hit waits
for nobody, and a request whose host has gone is not measured. Closing a refused connection could linger too, so a
process that is killed does it: Linux does not linger on exit. Clearing `SO_LINGER` on arrival was not built, since the
sender can set it again, or nest the socket in another.

**Tests.** `files_that_never_close_keep_nobody_out` in `crates/platform/tests/hostile_host/crowding.rs`, and
`a_known_image_is_admitted_while_another_waits_to_be_measured` in `crates/platform/src/image.rs`.

**Cost.** In a storm of over 32 launches by one user, those that find no place within 50 ms ask again. A user can still
shut out that same user.

**Why that stays.** The user is the only name that a caller cannot multiply. Places for each process or cgroup would let one user hold any number of the platform's threads again.
A user who can shut out its own launches can also kill them.

**Test of that rest.** `known_issue_a_user_shuts_out_none_of_its_own_launches`.
