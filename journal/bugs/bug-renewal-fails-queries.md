# Each renewal failed the running queries and range reads

**Found by** the container simulation. With a low journal limit an idle owner renewed its epoch every 12 s, and a longer read-back never ended.

**Cause.** Queries and readers are tasks of one epoch, and got `NOT_OWNER` at its end, although the instance still owned the container.

**Fix.** `SegmentContainer` repeats an interrupted query in the next epoch, as it did for audits. `ResumingRangeRead` reopens a read at its offset, with
its original end. Subscriptions and other maintenance requests still get `NOT_OWNER`.

**Failed attempt.** Resuming the simulation's read-back changed the check, and was reverted.

**Cost.** One more future for each buffer of a range read.

**Test.** `LifecycleTest.queriesAndRangeReadsContinueAcrossRenewals`.
