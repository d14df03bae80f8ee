# A fenced owner reported a collected table chunk as missing

**Found by** the container simulation in CI (`DamageIsContained`). A paused owner answered an audit with `DATA_CORRUPTED`.

**Cause.** An owner probes for its successor at a key's second absence. A key that is known to be damaged is confirmed at its second
failure of any kind. The store had refused the first read, and the successor had collected the chunk before the second.

**Fix.** An absence after any failure of the key causes the probe. No cost.

**Test.** `ContainerStoreTest`.
