# A paused input stream retained the bytes of other streams

- **Found by** an independent model tester of the clients.
- **Symptom.** Six streams, each paused while 20 others were read, held 1,242 MiB of direct memory. With a heap of 400 MiB, the other reads failed.
- **Cause.** gRPC keeps unread DATA frames as slices of socket buffers, which also contain the frames of the other streams.
- **Fix.** The client copies each DATA frame, as a node does. The same case on a real node needed 112 MiB, including Netty's pools, and no read failed with that heap.
- **Cost.** One more copy of each gRPC response, and the use of gRPC's internal negotiator interface. One stream read 440 to 620 MB/s instead of 750 to 930, in two short runs with the C1 compiler on three cores shared with the node.
  Credentials that are neither plaintext nor `TlsChannelCredentials` get no copy.
- **Test.** `ChannelPoolTest.pausedStreamRetainsOnlyItsOwnBytes`.
