# `repair` listed the bytes of a deleted segment in lost+found without a cause

- **Found by** more seeds of `RepairSimulationTest`, after a harmless change of the schedule had failed it with "excess loss". That exact schedule was not reproduced.
- **Symptom.** After the loss of one table chunk, `repair adopt --all` brought back a deleted segment whose bytes were still in a pack. The loss of each live table chunk of 88 histories failed the check in 6 of them. No retained byte was lost.
- **Cause 1, in the product.** The lost chunk's bounds included table 22, so the repair assumed that it might have listed the segment in lost+found. A container that has never been repaired or restored has no such row.
  The repair now uses that.
- **Cause 2, in the checker.** Once a deleted segment is marked, only the absence of its row proves the deletion. A lost chunk whose bounds include that row ends the proof, although it never mentioned the segment,
  and the bytes rightly go to lost+found. The checker now accepts exactly that: the segment is deleted, was reported as `NO_SEGMENT`, and its row's key lies between the first and last rows of a damaged chunk.
- **Afterwards,** that search passed in over 250 histories, and 146 runs of the tests with several damaged objects or rebuilt tables passed with new seeds.
- **Test.** `RepairSimulationTest.lostTableChunkHidesOnlyTheDeletionsWithinItsBounds`.
