# Where a volume's birthplace is kept

## The problem

A volume's id and sealing key come from its name and the lineage of the cell that it was born in. Manifests are signed again for every release, every new signing key and every recovery.
If one of those signings picks another cell for a name, the owner has signed for a second, empty volume. A host then erases the disk and starts the
program afresh: a rollback to nothing, with every check passing.

## Options

- **Hash the name over the cells.** It needs no state, and adding a cell changes the answer for a share of the old names. Rendezvous hashing only makes the share smaller.
- **Read the old manifests and sign them again.** Then a directory that hosts can write decides what is signed, and after a leak the new key would launder whatever the old one had signed.
- **Ask the cells.** Signing would need the network, a closed cell would block it, and a volume that was signed but never claimed is unknown everywhere.
- **A register in the mesh directory.** Chosen. `volumes.json` is synced, under a lock, before any manifest for a new name exists. A missing register is an error and not an empty one.
  It also lets `order retire` refuse a misspelt name, which would otherwise leave a tombstone for ever. The price is that the owner has one file to keep, and must sign from one copy of it.
  An old copy makes an old name look new, so in a mesh of several cells a name is placed only on `--new`. Signing for a release, a key or a recovery never needs that.

Only the register was built; the others fail on safety, which no timing would change.

The register alone did not hold against old copies of itself. A mesh of several cells now also enters each new name in its cell:
see [A16](bugs/A16-an-old-directory-makes-a-second-volume.md).

## Speed

One file for each manifest, since each goes to a different host. The first version ended with `syncfs`, which also waits for every other writer on the disk. On a machine at load 56,
40,000 took 3.7 s and, over existing files, 12.0 s (debug build). A manifest that is lost can be signed again, so the sync went. Release build, 20 cores of the shared machine at load 38, three runs:
2.2, 2.6 and 2.3 s for new volumes, and 1.9, 1.8 and 1.8 s over existing files. The builds and loads differ, so that is no measure of the sync alone.

One file for all names made signing one manifest take 2.4 s and 1.6 GiB at 4,000,000 names. The register is now 256 shards, picked by a hash of the name, and the same signing takes 0.04 s.

## Signing in a large register

The register is split into 256 files under `volumes/`, and signing one manifest reads only one of them. With 4,000,000
volumes registered, release 0.3's `manifest program` took 0.03 to 0.04 s in five runs (release build, a busy 32-core AMD EPYC virtual
machine). Converting a register of that size from release 0.1 takes 7 s, once.
