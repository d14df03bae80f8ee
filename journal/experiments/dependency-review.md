# Assumptions about S3, ZooKeeper and gRPC

The tests run against our own emulator, which shares our reading of S3. A model that wrote none of the code therefore compared
each assumption with the dependency's documentation or source. Nothing here ran against Amazon S3. "Wrong" means fixed, with a
test that failed before the fix, unless the row says otherwise.

## S3

Sources: the API reference text in botocore's S3 model (*API*), botocore's `handlers.py`, the AWS SDK for Java (`aws-core` 2.59.7,
other files from earlier versions), and the issues named.

| Assumption | Source | Verdict |
|---|---|---|
| A conditional PUT gets 412 for an existing key, and 409, to be retried, in a race | SDK reference, `ifNoneMatch` | Holds |
| Status 200 to a PUT means that the object exists | botocore looks for an error in every 200 whose body is not an object | **Wrong.** An error document or a proxy's page acknowledged a log chunk. Only an empty body counts now. We found no report of Amazon S3 doing this to a PutObject |
| DeleteObjects reports throttling by status | aws-sdk-rust 873, arrow-rs-object-store 733 | **Wrong.** `SlowDown` can come inside a 200. No key counted as deleted, but the collectors did not slow down |
| DeleteObjects takes 1,000 keys and `Content-MD5`; quiet mode lists only failures; an absent key is a success | API | Holds, for directory buckets too |
| A listing with status 200 can be invalid XML | API | Holds: it is retried |
| Listed keys are URL-encoded on request | API | Holds. The continuation token is passed on unchanged |
| Only 404 with `NoSuchKey` means absent; without `s3:ListBucket` it is 403 | API | Holds. The error now names the permission |
| Throttling is 429, 503 or `SlowDown` | `AwsErrorCode`; AWS's article on KMS throttling | **Wrong.** `ThrottlingException` has status 400, and counted as permanent |
| `RequestTimeout`, `ExpiredToken` and `RequestTimeTooSkewed` pass | `AwsErrorCode`, API | Holds. The next request is signed with the store's time |
| Redirects are permanent errors | API | **Wrong** for 307, which is now retried at the same endpoint. A 301 now names the bucket's region |
| A body without `Content-Range` is the whole object | Test with fixed responses | **Wrong** for a 206, or a body that only the connection's end delimits, as a proxy could send |
| Signatures follow Signature Version 4 | The SDK's signer, in `RequestSignerTest` | Holds |
| A failed credential refresh is an `SdkException` | `AwsCredentialsProviderChain`, `CachedSupplier`, `ProcessCredentialsProvider` | **Wrong.** After its first success the chain passes on any exception, which was not retried |
| A refresh can block its caller | `CachedSupplier` | Holds: event loops use only cached credentials. The SDK times refreshes by the node's wall clock, so a node that was far behind [kept expired ones](../bugs/bug-late-clock-keeps-credentials.md) |
| S3 keeps an idle connection for over 15 s | Reports of 5 s (AWSCore.jl 35) and 20 s (vector 9703) | Uncertain, and harmless: a closed connection leaves the pool, and the race costs one retry |
| Every address of the store's name accepts connections | `DnsRotationTest` | **Wrong**, as for `localhost` with an IPv4 server. The others are now tried |
| Connections follow DNS changes | `DnsRotationTest`; the SDK's guide advises a 5 s cache | Holds within 2 minutes plus the JVM's 30 s cache. A shorter cache would also admit a restarted node before clients can resolve it |
| TLS verifies the host name | `HttpTransportTest` | Holds |
| Directory buckets list in any order, and only prefixes that end in `/` | API | Holds; the in-memory store enforces both |
| Directory buckets accept requests without a session | aws-sdk-java-v2 5887, opendal 6152 | Holds, but latency may be higher. Sessions are not implemented |
| A directory bucket's endpoint serves its lifecycle rules | API | **Wrong.** The check could pass silently. It now warns that it cannot run |

## ZooKeeper 3.9.6 and Curator 5.9.0

| Assumption | Source | Verdict |
|---|---|---|
| After an expiry, Curator starts a new session | `ConnectionState`, `ConnectionStateManager` | Holds. The old registration can outlive the local expiry; its watch re-creates it |
| Clients reconnect to a server that lost its data | `ZooKeeperServer` | Holds, after the session timeout: the server refuses a client that has seen a later transaction |
| A write that loses its connection may have been applied | `ClientCnxn` | Holds: nothing is retried blindly, all znodes are read again, and the revision identifies the content |
| Watches can be lost with a session | `ClientCnxn` | Holds: every change of the connection's state reads all znodes again |
| A read after Curator's `sync` is current | `SyncBuilderImpl` | **Wrong** if the sync fails, which Curator does not report. The node now calls ZooKeeper's blocking `sync`. It could only cause a needless takeover. `CoordinatorTest.failedSyncIsReported` fails with Curator's |
| The assignment fits in a request of 1 MB | `NIOServerCnxn`, `CoordinatorTest` | **Wrong** for the 65,536 containers that `format` accepted: the write ended in `ConnectionLoss`. The limit is now 16,384 |
| A 6 s session is granted | `ZooKeeperServer` | Holds for a `tickTime` of 300 to 3,000 ms |
| Server names are resolved again | `StaticHostProvider` | Holds |

## gRPC

The source is grpc-java's main branch (1.88), since the source jars of the core and Netty modules of 1.85.1 were not available.

| Assumption | Source | Verdict |
|---|---|---|
| An unread stream does not block its connection | `NettyServerHandler`, `NettyClientHandler` | Holds: both refill the connection's window on arrival |
| Client pings every 15 s are permitted | `KeepAliveManager`, `KeepAliveEnforcer` | Holds: the library's minimum is 10 s and the node's 5 s |
| Any status that the node did not choose, as after GOAWAY, leaves the outcome unknown | The client's `Errors` | Holds, and is conservative. Only a failed connection or handshake counts as unsent |
| Answering a cancelled or expired call does not throw | `ServerCalls` | Holds for unary calls, and for streams because each has a cancel handler |
| The largest append and a full batch fit in 17 MiB, which also bounds a decompressed message | `MessageDeframer` | Holds |
| `resetConnectBackoff` finds a restarted node at once | `ManagedChannelImpl`, `DnsNameResolver`, `PickFirstLoadBalancer` | **Wrong** if its IP address changed: the channel caches the old one for 30 s, on top of the JVM's cache. A failing channel is now replaced, at most once a second |
| Connecting to a vanished address fails promptly | `NettyClientTransport` sets no timeout | **Wrong**: Netty's default of 30 s applied. It is now 4 s. No test |
