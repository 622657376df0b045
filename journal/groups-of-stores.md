# Who may be a store

## The problem

[The model of copies](copies-model.md) assumes that a program knows its stores, and that a store knows each volume's head. If a host could choose the stores, any two hostile hosts
could take a volume and destroy it. And a store has no volume of its own, so no session let it ask a cell anything.

Every choice below was made by reasoning. None of the other options was built.

## Where the group is signed

- **A statement of its own, which hosts pass along.** A volume could change stores with no new manifest. But nothing checks that statement's signer against the cell's floor, so a stolen and retired key could still name stores.
- **In the cell's record.** It would be fresh, but every record grows, and a recovery could take it back.
- **In the manifest.** Chosen. The cell already refuses a manifest from a retired key. It is a new kind of role, so other manifests keep their bytes. The price is that replacing a host means signing and launching its group's volumes again.

A cell refuses a retired store's reads, but a flawed store could give receipts without reading. So the manifest also has floors for stores, copied from the cell's at signing. The simpler rule, that a store's key
must be no older than the program's, would have stopped every newly signed program until all stores had been signed again.

A store has no volume, like a node, and the sealing key came from the lineage and the volume's name. As first drafted, each store would therefore have had the key to the nodes' logs. It now gets a key of its own launch.

## The link

A program's handshake with a cell is Noise IX, where anyone can replay the first message. A node does not mind, since it keeps nothing. A store reserves room for whoever it meets, so its link is Noise XX, in which each side
answers a fresh key first. The dialler's first message still leaves after one round trip. The operator's tools dial with no token, as they do to a node, and get no file.

## Reading heads

- **A program's session for each volume.** Nodes of release 0.6 would serve it. But such a session can fence and claim, and a node prices each handshake as five reads.
- **The signed `inspect` of the operator's tools.** Relays do not carry it, and the leader signs each answer.
- **One session with each cell, for one command.** Chosen. Its keys have a root of their own, and do not cover the volume's id. The command has its own variant, and is not a plain `head`, because a node would otherwise record
  an event for each read of a destroyed volume, or of one whose security version is above the store's.

No node checks the cell's level for this, since a recovery may lower that. The tools do: they sign no copies for a cell below level 7, and move none to it.

## Planning groups

Each host is in one group, so a lost pair of disks shares volumes only if both are among the same six. Groups are kept for ever under rising numbers, and the register has each volume's last one.
A group changes in one zone at a time, and not again until its volumes have been signed for the change. Otherwise a volume that skipped a step could be sent to stores of which none has it.
The plan cannot see whether those manifests were launched. If they were not, the later boot is refused, and the earlier manifest still works.

Signing reads the whole register to add up a group's space. A total in the index would be quicker, but a crash may leave the index behind its shards.

## Giving a volume copies

The SDK could have read the old directory and sent it to the stores, which is a third kind of disk for one use. But a store already believes no file until it matches the head, and its peers already fetch what they lack.
So `volume seed` only copies files into a store's directory, outside any enclave. It needs a log of format 4, since earlier digests need the volume's key.

## Finding the launch that serves

A store could tell a load balancer whether its own host's program is the owner. But only the program knows whether it can answer, and its quote already needs the cell's confirmation and no caller's key.
So the health check is a request for a quote. With the manual's config, HAProxy 2.6 and three hosts on one busy machine, the next call was answered 1.1 s after the owner had been frozen. That was one run.

## The store's image

It is the `tallyguard` binary, with signed arguments. [A node has an image of its own](node-image.md), so that less code is measured and the tools can change without it. A store would gain the same from one.
It holds no key to any data, and one more binary lengthens every build, so that was left for later.
