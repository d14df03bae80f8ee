# Design review: object store, runtime, simulator, CLI, monitoring, emulator and build

The review read these parts, resolved every bytecode reference of the repository to find unused members, and ran
`mvn dependency:analyze`. [s3-transport.md](../decisions/s3-transport.md) has the measurements of libraries against our own code.

## Faults

| Fault | Fix |
|---|---|
| The bucket check failed open. After one 503 or 403, a node started on a bucket whose lifecycle rule expires live objects | The checks retry, and a setting that cannot be read is refused. A directory bucket, whose rules are unreadable, therefore needs `--accept-unsafe-bucket` |
| Versioning that frees no space was only a warning. A rule with `NewerNoncurrentVersions` or a size filter counted as freeing it, although a key has only one version | Refused |
| Intelligent-Tiering's archive tiers, which make old data unreadable, were not checked | Checked if a rule moves objects to that class |
| `fsck`, `format`, `bench`, `verify` and `node --check` exited with 0 when their output could not be written | One check in `Main` |

The bucket checks have run against a stub, the emulator and MinIO, and not against Amazon S3. They run only when a node starts.

## Changes

| Finding | Change |
|---|---|
| `S3ObjectStore` built requests, signed and sent them, and read bucket settings. It had the non-blocking path twice | It builds an `S3Call`, which `BucketClient` executes. `BucketInspector` builds its own |
| `HttpTransport` was pool, connector and timer | `Connector`, and Netty's handlers |
| Five decorators repeated their pass-through methods | `ForwardingObjectStore`. It does not forward `createAsync`, which would bypass a decorator's `create` |
| `Parallel` was in `core.layout`, so the object store forked and awaited by hand twice | It is in `runtime` |
| The node and the emulator each bound `aligned_alloc` and `madvise` | `runtime.memory.NativeMemory`. The emulator still shares no S3 code with the client that it tests |
| Commands added retries to the buckets, and two classes chose between one bucket and stripes | `S3Stores.getRetryingStore`, `StripedObjectStore.of` |
| `NodeCommand` also checked and wrapped buckets | `BucketOptions` |
| `curator-recipes`, the server's test dependency on the emulator, and jqwik in nine modules were unused | Removed |
| No test covered the exit of `epochstore zookeeper`, a node's refusal of a bucket's settings, a slow transfer or an idle connection | Added |

## Left as it is

- The client's `Backoff` follows the length of an outage, and the runtime's doubles. They share only a name, and the client, which
  compiles for Java 17, cannot depend on `runtime`.
- The harness's `Tasks.runForEach` resembles `Parallel.forEach`, but its workers throw checked exceptions and stop by interruption, which a
  `Scheduler` does not offer.
- The emulator's `Crc64Nvme` and `AwsChunkedDecoder` are 109 lines that neither the JDK nor Netty provides.
- Modules use transitive dependencies, such as `netty-buffer`, without declaring them. Imported BOMs fix most of those versions.
- The simulator, `server.security`, `server.monitoring` and `server.metrics` needed no restructuring.

The review also found that a GET of a whole object was not hedged, because its size is unknown. That includes epoch and journal
records, so one stalled connection could add the 10 s stall timeout to a takeover. Such a GET now counts as small.
