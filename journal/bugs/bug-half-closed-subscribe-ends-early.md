# A half-closed `Subscribe` call ended with `OK` and no data

- **Found by** an independent model tester of the clients, with Python and `grpcurl`, which close the request stream after their request.
- **Symptom.** A subscription to a sealed segment with 4 bytes ended without an event or an error in 3 of 4 calls.
- **Cause.** `SubscribeCall` finished the call as soon as the request stream was closed.
- **Fix.** It waits for the last request, and then for the last event of every subscription.
- **Cost.** A program that closed the request stream to stop its subscriptions must cancel the call. So must one whose subscription has reached its limit.
- **Test.** `ProtocolTest.halfClosedCallEndsWithItsLastSubscription`.
