# `container collect` neither reported denied deletions nor exited

**Found by** an independent model tester.

**Symptom.** With `AccessDenied` for every deletion, the command printed nothing for 90 s.

**Cause.** The owner reported a permanent refusal as `OVERLOADED`, which the client repeats for up to an hour.

**Fix.** A refusal that is not retryable is `INTERNAL`, with the store's message.

**Cost.** None.

**Test.** `BlockedContainerTest.deniedDeletionFailsARequestedCollectionPermanently`.
