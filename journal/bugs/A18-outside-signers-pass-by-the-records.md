# Outside signers could pass by the holders' records

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** From an old mesh directory, `root request` without `--key` wrote the bytes of a second founding. Both
HSMs signed, and two cells acked writes to one volume. And after a holder's record had refused a plan, the manual's
`roots_sign` signed the `message` that an interrupted run had left, and `root attach` took that signature.

**Cause.** Only a recovery demanded `--key`, so a founding was checked against no record. `root attach` never read one.

**Fix.** Both commands need `--key` for any charter or confirmation. `root attach` takes only that holder's signature, and
only if its record allows the document and already shows the request. The manual's function removes old files first, and
stops at the first failure.

**Test.** `keys::an_outside_holder_adds_no_signature_that_its_record_refuses_or_lacks`.

**Cost.** Scripts that call `root attach` for a charter must add `--key`, and each holder attaches its own signature.

**What no fix reaches.** A holder who has its device sign bytes on purpose, and edits them into the file. An imported key
has no record until `root enrol`, so until then nothing refuses it a second founding. That breaks no promise by itself: a signed founding gets no volume
until a quorum has enrolled, which starts the records. A17 has what is left of that rule.
