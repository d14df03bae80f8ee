# Forwarded calls reached the waiting duplicate of a node id

- **Found by** an independent model tester of the node.
- **Symptom.** While a second process waited with the owner's node id, every forwarded call was told that the node had no such container.
- **Cause.** The relay chose the entry that was admitted last, live or not.
- **Fix.** It prefers the live entry.
- **Test.** `ForwardingAuthorizationTest.forwardsToTheLiveProcessAndNotToItsWaitingDuplicate`.
