# Waiting append streams overflowed an event loop's stack

- **Found by** an independent model tester of the node.
- **Symptom.** After hundreds of gRPC `Append` streams had waited for the append budget, some never got a reply, and others got `INTERNAL` or
  `INVALID_ARGUMENT`.
- **Cause.** A granted waiter requested its stream's next message on the releaser's stack. gRPC delivered it synchronously, and its wait granted
  the next stream's: 64 frames for each stream. The same path took an `AppendStream`'s monitor under a `GuardedCall`'s, against the order of a flush.
- **Fix.** A gRPC stream that has waited resumes in a new event loop task, as a frame connection does. That also ends the inverted lock order.
- **Failed attempt.** A first test filled the budget with small appends, and passed without the fix. It now uses one large append.
- **Cost.** One task for each wait.
- **Test.** `WaitingAppendStreamsTest`.
