# Revoking a machine, limiting a key, and roots in an HSM

## The problem

Release 0.1 was tried as a custodian's operator would try it. A machine whose secrets had leaked could still claim a vault and sign with it, after everything that the tools allowed.
The one signing key could sign any program for any volume, so it could not be kept online for provisioning. Root keys had to lie in plain files.

## Revocation

| Question | Options | Choice |
|---|---|---|
| Where is a program refused? | In the handshake, or on each request | On each request. Sessions are stateless and never expire, so a refused handshake would stop only new launches. Every frame already names its attested machine. |
| What is a revocation? | A new kind of state, or one more floor | A floor. It needs all that floors have: the drain before the receipt, the check at an import, the record for new cells, and survival in a recovery. |
| What of a voter on that machine? | Keep it until it is replaced, as for a node floor; hold the receipt until then; or cut it off | Cut it off, so that to the cell it has crashed. The first would send the cell's state to the thief after the receipt, and the second never ends in a cell with no spare. The price is that the order is refused when the others are no healthy majority. |
| What if a cell is closed? | Fail, or note it for later | Both. The command fails, and the mesh directory records the revocation, which the recovery applies before activation. A leak and an outage may well come together. |
| Is the machine named by its key or its tag? | 32 bytes, or the 8 that frames carry | The tag. Cells can check no more than that on a frame, keys are drawn by the platform root and not by hosts, and 4,096 whole keys would take half of a message between cells. |

The list was first a tree. This is the state machine's time for one write, in ns summed over five voters in one thread, with 40,000 volumes on 2,000 machines.
Each figure is the best of 40 passes, taken in turn, in each of three runs on a busy machine.

| Revoked machines | 0 | 10 | 4,096 |
|---|---|---|---|
| Tree | 1,606, 1,605, 1,556 | 1,559, 1,624, 1,741 | 1,981, 2,105, 2,074 |
| Hash set | 1,576, 1,682, 1,578 | 1,795, 1,735, 1,652 | 1,579, 1,675, 1,582 |

So a full tree cost a quarter more, and a full hash set costs nothing that shows. The middle column is 3% below to 14% above the first with either one, and that was not traced.
Limits and outside signatures are checked at a launch, a handshake or an order, and never on a write.

The [model](quorum-model.md) revokes an owner's machine against writes, reads, boots and a move. The simulator revokes hosts in the chaos and lets a thief go on launching there, and it revokes
machines that are being replaced. 20,000 seeds passed, of which 2,725 ended a program for it and 210 refused a revoked machine's offer. Its cells share their machines' keys, so it revokes a node's
machine only in runs with one cell: otherwise its owner, carrying floors to the second cell, took a voter from that one too.

A longer sweep then failed three seeds. An identity that had not been activated took a revocation, as it must in order to start with the fleet's floors, and signed a receipt.
It could still be abandoned, and the receipt would then be for a revocation that was not in force. The same had been true of every floor. Such an identity now applies the order and
signs nothing. The tools read the floor from its signed view before they activate it, and the activation's receipt stands for both.

Revocation cannot take back the sealing root, which every machine holds so that volumes can change hosts. Sealing keys that could be rotated would need every volume to be sealed anew, and were left out.

## Limited keys

**A limit on programs alone protects nothing.** A sealing key derives from the volume's name, and the signer chooses the image. So a key limited to `kv` could sign anything under that name
for the vault's volume, and read its disk. A limited key therefore reaches no volume until it is given a prefix.

**A retirement named volumes by id**, which is a hash, so a cell could not check it against a prefix. The tools now name them in full.

**The check is in one place**, the verifying of a delegated statement, and a kind of statement is outside every limit unless it says otherwise. Halts by the signing key were added later, and were refused to limited keys with no further code.

**Where the limits travel** was the hard part. A program built with 0.1 decodes its token and encodes it again, and the layout has no spare field.

| Option | Outcome |
|---|---|
| A new layout for limited delegations | Released programs could not start on such a manifest, and they are what a provisioning key would sign. |
| Register the limits in each cell, by an order | Platforms could not enforce them, and it is the platform that hands out the sealing key. |
| Put them in the manifest's arguments | The limited key signs those itself. |
| Carry them in the list of root signatures, under a key that signs nothing | Chosen. It is odd, and is confined to one small module. A released program carries them unread, which a test shows with that release's binary. The roots sign the limits, so an old verifier finds no valid signature and refuses. |

## Outside signers

| Option | Outcome |
|---|---|
| Link a PKCS #11 library | It would load a vendor's code into the tool, and serve no cloud key service. |
| Run a signing command | It needs the signer on the same machine, and a convention for its arguments. |
| Write the message to a file, and attach the signature | Chosen. Roots already sign a 32-byte hash with plain Ed25519, so nothing that verifies had to change. |

The signer sees only a hash, so `root request` shows the document and asks, as `root sign` does. Tests found, halt and recover a cell with roots in SoftHSM, through `pkcs11-tool`, and in OpenSSL. No hardware HSM was tried.
