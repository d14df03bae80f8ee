# An erasure succeeded while a segment under `lost+found/` had the selected bytes

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A lost table chunk had a segment's name. After the repair, `segment erase` of that name exited with 0, and the bytes stayed readable under the substitute name.
- **Cause.** The erasure selects by name, and did not consider that a name can be lost.
- **Fix.** It fails after its deletions, as for a copy, while an affected container has an existing or recoverable segment with a substitute name that is not selected.
- **Cost.** Such a segment blocks the success of other erasures in its container until it is erased.
- **Limit.** A copy whose origin attribute was in the lost chunk is still missed.
- **Test.** `SelectionEndToEndTest.erasureFailsWhileASegmentWithALostNameRemains`.
