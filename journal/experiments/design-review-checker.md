# Design review of the verifier

The module reads in one direction: `scenario` injects faults, `recorder` writes a `history`, and `check` has one class for each
guarantee. That structure stays. [independent-check.md](independent-check.md#the-check-on-real-machines) has the gaps in the checks.

| Finding | Change |
|---|---|
| `Writers` generated payloads, and drove both Java and raw clients | `PayloadGenerator`, `Writers` and `RawWriters` |
| Each scenario repeated the steps from starting the nodes to listing the store, and the recording of a fault | `ScenarioCluster.recordHistory`, `HistoryFile.addFault` |
| `UploadProxy` had a special case for epoch records | `StoreProxy` blocks any kind of key |
| `hasSucceeded` was derived from `mayHaveEffect`, so a refusal could never have had an effect | They are independent |
| `Recorder.startWorkers` started the workers of both kinds of client | One method for each |

Left as they are:

- `StoreProxy` parses HTTP heads by hand. It must stop within a body and forward signed bytes unchanged.
- The checks overlap with those of `harness` on purpose: they must share no code.
- `RawClient` has no handshake timeout. A stuck connection turns its calls into unknown outcomes, which weakens a run but cannot fail it.
- A spurious `WRITER_FENCED` or `SEGMENT_EXISTS` is not detected.
