# A refused subscription was retried silently

- **Found by** the check of the limits that followed the same fault of prefix subscriptions.
- **Symptom.** Beyond about 180,000 subscriptions on a default node, further ones delivered neither data nor an error.
- **Cause.** The Java client retries `OVERLOADED` without a timeout, and `SubscriptionListener` had no method for an error.
- **Fix.** The default method `onRefused` receives the first of consecutive refusals, and may throw to end the subscription. The client also logs one a minute.
- **Rejected.** Failing the subscription would end released programs in a temporary overload. A delay before the report needs to know that a retry was accepted, and a node does not confirm an idle subscription.
- **Test.** `SegmentReadTest.listenerIsToldOnceOfConsecutiveRefusalsAndGetsDataAfterThem`.
