# `cell install` on a serving cell carried out a withdrawn revocation

Status: fixed

Found by: a tester of the fixes to orders

**How it showed.** A revocation timed out and was withdrawn. A later `cell install` exited 0 in silence, and the machine was
revoked for ever.

**Cause.** An install raised every floor in the directory, pending ones too, whether or not the identity had been activated.

**Fix.** An identity that has been activated gets no floor from `cell install` or `recover apply`, and each pending one is
named in a warning. The proof is the receipt of its activation, or else its answer to a challenge. Taking it for
inactive with neither was wrong: see [H13](H13-an-install-took-a-slow-cell-for-inactive.md).

**Tests.** `an_install_on_a_serving_cell_carries_out_no_withdrawn_revocation` in
`crates/cli/tests/cluster/recovery/orders.rs`.

**Cost.** An install that has a floor to raise before the activation waits up to 2 s for the challenge.
