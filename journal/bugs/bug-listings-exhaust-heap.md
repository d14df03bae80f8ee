# Concurrent listings exhausted the heap

Found by an independent model tester of the clients.
With 450,000 long names in one container, 400 listings of 1,000 stalled the node, and once ended it.

**Cause.** A listing looked up all its rows at once, with a future for each row and each run of the tables. It was charged 256 bytes for a result.

**Fix.** It looks up 64 rows at a time, and is charged 512 bytes for a result.

**Cost.** A page of uncached rows takes up to 16 rounds of GETs, and half as many pages run at once.

**Test.** `QueryLimiterTest.pagesOfTheLongestNamesFitTheBudget` covers the charge. Only a run on real processes covers the lookups: the error of three heap measurements in the simulator exceeded the effect.
