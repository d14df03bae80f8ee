# An unlimited timeout hung the client on Java 17

Found by an independent model tester of the clients.
With a request timeout of `Long.MAX_VALUE` ms, all calls blocked.

**Cause.** A delay of `Long.MAX_VALUE` ns overflows the comparison of scheduled tasks in that release, so due tasks waited behind it.

**Fix.** Delays are limited to half of that, 146 years.

**Cost.** None.

**Test.** `SystemTransportTest` checks the limit. The hang itself needs a Java 17 runtime.
