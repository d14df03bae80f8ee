# The subscription window did not bound memory

Found by an independent model tester of the clients.
1,000 subscriptions with a window of 16 KiB received events of 1 MB, and exhausted a heap of 512 MB.

**Cause.** An event could pass the limit by up to 4 MiB.

**Fix.** A node ends each event at the limit.

**Failed attempt.** At first a catch-up at its limit gave up its loaded buffer whenever others waited, so 600 subscriptions with small windows made 39,444 GETs instead of 602. An independent model tester found that.

**Cost.** A small window needs more round trips. A client that raised its limit by one byte for each event now gets one byte.

**Test.** `TailTest.noEventPassesTheLimit`.
