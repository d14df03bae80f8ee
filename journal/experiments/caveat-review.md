# Review of the documented caveats

A caveat that excuses a wrong result, a loss or a leak under default settings is a fault, and a warning does not fix it. A model
that had written none of the code read the caveats of the README, `docs/`, the `.proto` files, `conf/` and `--help` with that
test, and searched the Javadoc and the logged warnings for more.

## Faults

| Caveat | Consequence | Fix |
|---|---|---|
| After a suspension, age retention "can expire its next appends early" | Loss | Each checkpoint compares commit times with the store's time; see [commit-clock.md](../decisions/commit-clock.md) |
| "If the nodes were lost too, repeat any `cluster pause-retention`" | Loss: retention runs within seconds of a takeover, before an operator can repeat anything | The pause is an object in the store, which an owner without ZooKeeper polls |
| After a store clock was ahead, later appends "expire that much late" | Leak: one wrong `Date` header delays all later expiry by its error | Commits take the earlier clock while the two disagree |
| A bucket check that fails "logs a warning" | Loss: one 503 let a node start under an expiring lifecycle rule | The check is retried, and an unreadable setting is refused |
| Versioning without expiration is a "warning" | Leak: no deletion frees space | Refused |
| `segment retention` "keeps the other" limit | Loss: it read the policy and then replaced it, so it could restore a shorter limit that another call had just raised | `updateRetention` reads the version before the policy, and repeats on a mismatch. That needed no protocol change |
| A retried `CreateSegment` "creates a new, empty segment" after a deletion | Wrong result | Applied at most once; see [delayed-requests.md](../decisions/delayed-requests.md) |
| The node keeps up to 4,096 offsets for each writer | Heap use outside every budget | The offsets are no longer cached, and cached rows and publications have heap budgets |

Following the docs as a new user found one more wrong result: under `LC_ALL=C`, `segment list` with a non-ASCII prefix printed
nothing and succeeded. It now fails, as a name does.

## Open

| Caveat | Consequence |
|---|---|
| `cluster pause-retention` returns before every owner has applied the pause | An owner that cannot reach ZooKeeper can truncate bytes that are past their limit for about 6 s longer. `gc status` shows when it has stopped |

## Accepted

| Caveat | Why it is no fault |
|---|---|
| A resent payload is not compared with the original | The caller has asked to resend that sequence. A comparison needs a stored checksum for each retryable append, which is a format change |
| `UNKNOWN_OFFSET` and `SEQUENCE_EXPIRED` | They are explicit, and the append applies once |
| An absent `expected_version` checks nothing | The Java client, the commands and the example always send one, and the API page requires it |
| `segment append` can interleave with other writers, and a failure leaves a prefix | Every byte is stored once and in order, and the error states the acknowledged count |
| `FindOffset` may return an earlier offset; retention keeps more than its limit | Both err toward more data |
| A node's clock and the store's with the same error | No third clock exists to detect it |
| The store loses its last slots before a takeover, or a permanent seal | The guarantees assume a store that keeps its objects |
| Each takeover leaves three permanent objects | They are the fence, and hold no user data |
| A writer's row stays while its last append is retained | Deduplication needs it, and it expires with the data |
| Unknown keys under a container's prefix are never deleted | Epochstore did not write them |
| Object Lock is not checked | It delays the freeing of space by a period that the operator chose |
| No failover without ZooKeeper; damped failover; a node whose large requests fail; a slow bucket; MinIO's upload lock | They cost time. Appends wait or fail explicitly |
| Listeners on loopback are open to local users | Any other address is refused without TLS |
| `insecure`, `zookeeper-plaintext`, `accept-unsafe-bucket`, `emulator --memory`, the sampling options of `fsck` | All are off by default |
