# An erasure reported success while a segment with a lost name or origin had the bytes

- **Found by** an independent model tester of the operator's tools; the lost origin by its reading of the code.
- **Symptom:** after a repair, `segment erase --prefix` exited with 0, and `lost+found/<id>-<n>` still served the bytes.
- **Cause:** an erasure selects by name, and finds copies by their origin attribute. A repair can lose both.
- **Fix:** the erasure names such segments and exits with 4, unless they are erased too or `--keep-unidentified` is given. A repair gives a possible copy an origin without a name if a lost chunk covers the keys of its origins.
- **Cost:** that includes ordinary segments whose row is lost, and about half of those of the Java client whose policy has changed, since their creation token looks like that of an import.
- **Test:** `SelectionEndToEndTest.erasureFailsWhileASegmentWithALostNameOrOriginRemains`, `RepairedBackupTest.repairMarksACopyWhoseOriginIsLost`.
