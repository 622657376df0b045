# A group never goes back

**The problem.** Release 0.7 ordered groups by their key, and then by their number, so that a new key could always take a volume back from a thief who had signed the highest number.
But operators also change keys with no thief, and from directories that lack the last drain. [Z404](bugs/Z404-a-newer-key-brought-a-drained-group-back.md) lost an acked write that way.

| Option | Why not |
|---|---|
| The tools wait until the head has the register's key | A launch under the older key lowers it again, and a program that only reads never raises it. |
| Order by the number alone | A thief who signs the highest number keeps the volume for ever. |
| Limit how far one claim may raise the number | The thief claims again. |
| A flag in the manifest that says "take it back" | It changes a signed format, which stores and nodes of 0.7 parse. |
| **A higher number and no older key, unless the manifest's floors retire the head's key** | Chosen. Manifests already carry the signer floor, and the runbook for a leak raises that before it signs. |

A floor counts only up to the manifest's own key, or a thief could sign the highest floor. Two groups with one number replace each other in neither direction, where their hashes used to decide.

The rule is no total order. So a store sorts its manifests by whether they can follow the head, then by whether another has retired their key, and then by their number.

**What is left.** An old directory may retire the head's key and then sign an earlier group. To the enclave that is exactly the taking back from a thief, so the tool that signs asks the stores at every signing once any key is retired, and wants `--any-group` for that.
The model of drains therefore retires a key only once the head names the next.
