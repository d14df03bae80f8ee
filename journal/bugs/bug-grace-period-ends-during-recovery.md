# A grace period could end during a recovery

- **Found by** a model that listed the documented limits.
- **How it showed.** The documents advised a hold.
- **Cause.** Retention did not know of the recovery.
- **Fix.** The client renews the period, in the log. A count in the row refuses an end that retention computed from older tables.
- **Test.** `SegmentImportTest.confirmedRenewalPostponesTheEndOfAGracePeriod`.
- **Cost.** A commit for each recovered segment. Its source can stay up to an hour longer.
