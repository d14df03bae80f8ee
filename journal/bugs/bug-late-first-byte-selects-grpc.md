# A Kafka client whose first request was late got HTTP/2 bytes

- **Found by** one failure of `KafkaNodeTest` on a loaded machine.
- **Symptom.** A `SyncGroup` response did not parse: "non-nullable field assignment was serialized as null". Four later tests timed out, because the failed one left its store fault in place.
- **Cause.** The listener gave a plaintext connection to gRPC if it had sent nothing for 2 s. The test connects, creates two other clients, and only then sends. It parsed gRPC's `SETTINGS` frame as its response. A pause of 3 s at that line gave the same exception. By the code, the same happened to any Kafka or frame client after a pause or packet loss at that point.
- **Wrong guess.** A response buffer that is released before its write.
- **Fix.** Only the first byte selects the protocol. The timer was meant for an HTTP/2 client that waits for the server's settings, but RFC 9113, section 3.4, has the client send its preface first.
- **Cost.** A plaintext connection that never sends is closed after the 5 minutes of a connection without calls, no longer by gRPC's keepalive. At the connection limit, a new connection still replaces it after 3 s.
- **Test.** `ListenerProtocolsTest`. `ConnectionLimitTest` relied on the timer, and now sends the HTTP/2 preface.
