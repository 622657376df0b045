# A standby opened records under another header than the head covers

Status: fixed, and never released
Found by: reading format 4 beside standbys

**How it showed.** A standby took over with a state that lacked an acked write, and raised no alarm. The host needed the volume's sealing key, as from
a retired release, and the choice of some bytes of one value that the owner stored. A boot that went round again had the same path.

**Cause.** A standby goes on in its log from a bookmark, which holds the digest so far. It read the header afresh for the key, and nothing compared that
with the header that the digest covers. Version 3 hashed plaintext, so the key did not matter. Version 4 hashes ciphertext, and AES-GCM does not bind a
ciphertext to one key: whoever knows two keys can solve for a value whose record has the right tag under both. The host showed a header with another salt
for one look. The digest matched, the record opened as noise, and the true header was back before the claim.

**Fix.** A bookmark keeps its header, and holds under no other. The standby then loads afresh, and is refused as a cold boot would be.
Every other reader hashes the very header that gave it the key. A later reader of single blocks, as of segments, must do so too.

**Test.** `it_opens_no_record_under_another_header_than_the_head_covers`, in `crates/sdk/tests/volume/standbys.rs`. It solves for such a value.
