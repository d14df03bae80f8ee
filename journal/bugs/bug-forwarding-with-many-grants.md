# Forwarded calls failed for a principal with many grants

- **Found by** an independent model tester of the node.
- **Symptom.** With 250 prefix grants, every forwarded call ended with `INTERNAL`.
- **Cause.** The relay put all prefixes in one header, above the owner's limit of 8 KiB.
- **Fix.** Above 4 KiB it sends their SHA-256 hash. The owner permits the call only if its own prefixes have that hash.
- **Cost.** While such a principal's grants differ between two nodes, calls between them are denied, where a smaller scope is intersected.
- **Test.** `ForwardingAuthorizationTest.scopeThatExceedsTheHeaderLimitIsForwardedIfBothNodesGrantIt`.
