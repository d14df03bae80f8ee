# Scans across expired rows held uncharged read-ahead

Found by a model that listed the allocations of queries.
A scan with a limit of 1 is charged 9 KB, but held up to 8 MB of table blocks.

**Cause.** Read-ahead grows with the rows that a scan crosses, and expired or deleted rows are no results.

**Fix.** An attribute scan or a listing that crosses more than its charge drops its blocks, and starts again with one of four permits of the node.

**Test.** `LimitHeapTest.scansThatCrossExpiredAttributesDoNotEachHoldTheirReadAhead`.

**Cost.** Such scans wait for each other, their tenants in turn.
