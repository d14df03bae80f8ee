# A read on a slow link never delivered a byte

- **Found by** an independent model tester of the clients.
- **Symptom.** At 200 kbit/s, `segment read` of 2.5 MB timed out with no output. So did ten readers that shared 2 Mbit/s.
- **Cause.** Only a complete response of 1 MiB counted as activity, and the answer to the ping waited behind it. The client thus replaced the connection, and discarded its bytes.
- **Fix.** Any bytes of a response prevent a stall. The pings continue, since they satisfy the node's keepalive. On a real node, the same reads succeeded within 112 s.
- **Limit.** Each response must still arrive within the request timeout. A relay forwards only complete responses, so a slow link from the owner to a relay still looks silent; that was not run.
- **Cost.** One stream tracer for each call.
- **Test.** `OwnerPathTest.keepsAConnectionOnWhichAResponseIsArriving`.
