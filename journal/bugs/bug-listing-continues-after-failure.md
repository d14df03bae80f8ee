# A listing omitted a container after a failed page

- **Found by** an independent model tester of the clients.
- **Symptom.** A caller that continued the iterator of `listSegments` after an `UnavailableException` received 1,998 of 5,000 segments, and no further error.
- **Cause.** Guava's merge drops an iterator that throws.
- **Fix.** Every later step throws the same exception. This has no cost.
- **Test.** `SegmentReadTest.listingDoesNotContinueWithoutAContainerWhosePageFailed`.
