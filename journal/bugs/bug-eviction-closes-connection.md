# The eviction of a call closed its connection

- **Found by** a model developer, in the log of a real node under [thousands of concurrent reads](bug-saturated-node-is-failed-over.md).
- **Symptom.** The connection failed with "Stream 249 sent too many headers", which ended all its other calls.
- **Cause.** A stream stays open until the socket has accepted its trailers. `InboundFrameMeter` sent an evicted one trailers again, which Netty treats as an error of the connection.
- **Fix.** A stream whose trailers are queued is only reset.
- **Test.** `ListenerMemoryTest.evictionOfAStreamWithQueuedTrailersKeepsItsConnection`.
