# Two seals hid the only copy of an inherited log slot

**Found by** tracing a failure of the container simulation (1 of 2,000 seeds).

**Symptom.** A contender saw two copies of an unacknowledged slot, and inherited it. One bucket then lost its copy, and a contender that
lost the claim sealed that key and the third. The next takeover reported the slot as missing, and the container stayed `DAMAGED`.

**Cause.** A read of a slot that is known to be part of the log let a majority of seals outvote the content that it had found.

**Fix.** There, content decides. Only the owner writes it, so all copies are equal. No cost.

**Tests.** `LogCopyDamageTest.inheritedSlotIsReadFromItsOnlyCopyBesideTwoSeals`. `StoreMonitor` counts the copies of an inherited slot
that were stored with content. It had counted a lost seal as a copy, and a lost copy only until a seal replaced it.
