# A prefix with an unpaired surrogate listed other names

Found by an independent model tester of the clients.
The Java client returned a name with a question mark in that position.

**Cause.** It validated names but not prefixes, and the encoder replaced the character.

**Fix.** It refuses the prefix.

**Cost.** None.

**Test.** `SegmentReadTest.listingRefusesAPrefixWithAnUnpairedSurrogate`.
