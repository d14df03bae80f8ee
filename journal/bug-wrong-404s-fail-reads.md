# Temporary 404s fail reads permanently (open)

- **Found by** the model developers, on real processes.
- **Symptom.** While the store answers 404 for an existing object for over 4 s, reads fail with `DATA_CORRUPTED`, which clients do not retry.
- **Cause.** A query treats an absence as damage after its rereads. Only mutations get a retryable error for 90 s.
- **Tried.** No fix yet. [A starting node](bug-starting-node-exits.md) now outlasts such a fault.
- **Test.** `PersistentStoreFaultTest.readOutlastsThirtySecondsOfWrongAbsences`, an expected failure.
