# A stuck move of programs of 0.3 stopped their host's other writes

Status: fixed

Found by: a tester of the fixes to relays

**How it showed.** While 300 programs of 0.3 waited for a stuck move, another program of their host stalled for 5 to 10 s
again and again. It came with the fix of F15, and is in no release.

**Cause.** Their requests were told "busy", and used up what an agent sends a gateway in vain. Replies raise that limit
for only two seconds, so by our reading the agent was left far over it, and sent only its trickle until that was paid off.

**Fix.** The pass of G21, which this limit does not stop either, since an answer has paid for it. Renewed passes obey the
limit, and 128 of its 512 requests are kept for them. The worst write now takes 0.1 s.

**Tests.** `programs_that_are_told_busy_hold_up_no_other_of_their_host` and
`a_program_writes_on_while_its_host_pays_for_what_others_sent_in_vain`, in `crates/host/tests/relay/overload.rs`.

**Cost.** An idle agent sends 384 requests of one program's burst at once, not 512. When a cell stalls, a host with over a
thousand of its programs can be muted once, for about a second for each further 500.

**What failed.** At first every pass obeyed the limit, and the stalls stayed.
