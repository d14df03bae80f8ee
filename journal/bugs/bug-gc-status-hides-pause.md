# `gc status` hid the pause of retention while table GETs hung

- **Found by** an independent model tester.
- **Symptom:** the command printed nothing for its timeout of 120 s.
- **Cause:** it measured the removed bytes, which reads the tables, before it printed the reports that it already had.
- **Fix:** it prints the number of paused containers on standard error before it measures. A shorter timeout would fail the measurement of large containers.
- **Test:** `ProtectionEndToEndTest.gcStatusPrintsAllContainersWhileTheTablesOfOneAreUnreadable`.
