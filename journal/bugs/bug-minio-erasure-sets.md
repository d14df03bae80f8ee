# MinIO with several erasure sets lost acknowledged appends in a power loss

- **Found by** an independent model tester: one server with 18 drives lost acknowledged bytes in 6 of 6 runs, and none with 16.
- **Cause.** [The barrier](bug-minio-power-loss.md) was a PUT of a random key. MinIO hashes a key to one erasure set of at most 16 drives, so the barrier often committed the journals of other drives.
- **Fix.** The barrier is now a `DeleteObjectTagging` of the created key. By the source of release 2025-01-20, it writes the object's metadata again on every drive that has it: into a
  temporary file, synchronously, and then by a rename. That write commits the first rename. The second one need not be durable, since both versions describe the same object and modification time.

| Option | Verdict |
|---|---|
| Search for a probe key with the same hash | The hash needs the deployment id and the number of sets. With several pools, MinIO also picks the pool at random, weighted by free space |
| Refuse more than one set | Only administrative credentials show the layout, and a pool can be added later |
| PUT the key again with `If-None-Match` | It is refused before any write |
| Copy the object onto itself | It changes the modification time, on which the drives must agree, and which retention reads |
| **Delete the key's tags** | Chosen. It needs one more permission, and no probe objects or deletions |

- **A second fault.** If the server restarted between a PUT and its barrier, and lost the object, the old barrier still succeeded. The new one gets a 404, and the create is repeated.
- **Evidence.** The power loss was a SIGKILL and a copy of each loop device's image. With 18 drives, 8 power losses of the server and the node lost nothing, and neither did 8 of the
  server alone, each directly after the barrier of a pack. With MinIO alone on two pools of four drives, the old barrier lost the last object in 3 of 12 runs, and the new one in none of 12.
  With the earlier metadata put back on two of four drives, an inline and a 3 MiB object were read and listed unchanged.
- **Limits.** MinIO's own moves between pools get no barrier. The drives' file system must still commit in order, and only ext4 was tested.
- **Test.** `MinioWriteBarrierTest`, whose server now has two erasure sets.
