# `repair` gave up an object that was only temporarily absent

**Found by** the model developers, by reasoning, and reproduced in a simulated test.

**Symptom.** The store answered 404 for an existing chunk for over 4 s during a repair. Its bytes were reported as lost, and stayed unreadable when it returned.

**Cause.** Rereads of 4 s decided that an object is lost, even if a listing showed it, and a repair is final. A listed chunk without a row even passed
for a collected one, and was marked.

**Fix.** `AbsenceRecorder` records every key on whose absence a rebuild may rely. Before the commit, the repair lists them. If one is listed and still
unreadable, it fails; if it is readable by now, it starts again. The objects that the check reports as missing are listed before the repair fences anybody.
Checking only the reported damage would have missed the chunks without a row.

**Siblings.** `export` took a wrong 404 for the end of the log, and succeeded without the last appends. It now lists the ends, each only in its own bucket, so that
it still works while another bucket is lost. `fsck` reports such an object as missing, which changes nothing in the store. A bucket retirement is unchanged: an older
journal version needs the bucket at least as long as a newer one.

**Limit.** An object that both GETs and listings omit cannot be told from a lost one.

**Cost.** One listing for each prefix with an absent key in a repair, and three small listings in an export.

**Tests.** `RepairTest.listedObjectWhoseGetsFindNothingDuringARepairIsNotGivenUp` and `listedChunkWithoutARowIsNotGivenUp`;
`StoreToolsTest.exportDoesNotOmitAListedLogChunkWhoseGetsFindNothing`.
