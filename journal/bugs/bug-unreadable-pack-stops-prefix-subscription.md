# One unreadable pack stopped a prefix subscription of intact segments

- **Found by** an independent model tester (R58).
- **Symptom.** The store answered the GETs of one pack with 500. It had the first bytes of 400 segments. Ten other segments delivered nothing for 150 s, and the listener got no error.
- **Cause.** Four reads filled the window, each failed after 20 s, and the next four segments of the same pack followed. The failure was retryable, and was therefore not reported.
- **Fix.** A read that waits for 2 s leaves the window, and becomes the only probe of its object in that container. Other reads of the object fail at once, with the last probe's error, which the listener gets if that probe began after its own reads. An absence that no listing confirms is reported only after 15 s.
  A GET that hangs for 30 s before and after an answered probe of the store fails too. The intact segments of the tester's script now arrive within 6 s.
- **Rejected.** Failing each read of an object in `DamageRegistry`: its entry appears only after the first 20 s, misses GETs that hang, and can be stale, which would end a strict listener on a healthy store.
  Cancelling slow reads would serialize all reads of a pack on a slow store.
- **Cost.** A listener that throws now ends at failing GETs, which it used to wait out. If the store fails only a part of a pack, the other segments in it get the error too, until a probe succeeds.
- **Remains.** Each further unreadable object costs a read 2 s, and after 128 of them the reads wait in the window again, as in the outage of a whole chunk bucket. The listener then gets errors after a minute.
- **Tests.** `PrefixTest.unreadablePackBlocksOnlyItsSegments`, with failing, hanging and empty GETs, and `outageOfTheStoreIsNoErrorOfASegment`.
