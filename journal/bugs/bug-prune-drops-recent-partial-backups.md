# `backup prune --keep-within` dropped recent backups

- **Found by** an independent model tester, on real processes.
- **Symptom.** `--keep-within 60s` dropped a backup that was 31 s old, with the only copy of a segment.
- **Cause.** A backup that [repeats a container](bug-unavailable-container-stops-backups.md) has the start time of its predecessor, and a prune aged it from that.
- **Fix.** A backup ages from its end. Each one therefore stays longer by its own duration.
- **Test.** `PruneOptionsTest`.
