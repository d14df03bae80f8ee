# `ImportMetadata` made retention destroy the bytes of any segment

- **Found by** an independent model tester.
- **How it showed.** One call backdated an ordinary segment, whose bytes expired without a grace period. A change of retention also ended an interrupted restore, which then counted as complete.
- **Cause.** A retention version of 1 stood for an open import.
- **Fix.** [The stored state of an import](../decisions/import-state.md). Entries of the event time index are validated.
- **Test.** `SegmentImportTest`.
- **Cost.** Format 9. A restore whose container moves from a node of format 8 to one of format 9 can fail once, and continues when repeated.
