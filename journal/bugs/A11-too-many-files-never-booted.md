# A state of over 100,000 files was acked, and never booted

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A bare program kept a file for each object. 100,010 were acked, and the next boot failed with `io`.

**Cause.** A boot bounded its listing, and nothing bounded what drafts created.

**Fix.** `sync` refuses a state that grows past 100,000 files, and `create` refuses once the directory has 250,000 entries.
Both are `too_large`, and the instance goes on. A boot lists up to 1,000,000, so it opens what 0.3 stored past the old
bound, and such a state may change and shrink. The diary and `sealed_file` refuse to save what their loaders would not read.

**Tests.** `crates/sdk/tests/bare/bounds.rs`.

**Cost.** A hostile host can make a boot hold ten times as many names.
