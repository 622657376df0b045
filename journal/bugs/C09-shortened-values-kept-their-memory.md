# Shortened values kept their memory

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** Each key held 8,000 bytes and then a short record. With 0.8 MiB of live data, `kv` grew to 320 MiB.

**Cause.** A page kept up to 8 KiB of spare room, and a sparse page was joined only with the next, so never under rising keys.

**Fix.** A page's spare room is at most 512 bytes and an eighth of its data. A sparse page joins either neighbour, and so do
the two that a removed page leaves side by side, and the ends of a split. Without that last, which the test found, values of
3,000 bytes left a page for each key.

**Test.** `memory_follows_the_live_data_as_values_are_shortened_and_keys_deleted` in `crates/sdk/src/store/mod.rs`.

**Cost.** A page that shrinks is copied more often.

**Seen to fail.** With the old spare room, and again with a sparse page joined only to the next.
