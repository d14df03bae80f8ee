# An attribute lookup decoded the appends of the live log

An independent model tester suspected it from the code. With 20,000 appends and 20 puts of a segment in the live log, a lookup took 480 µs instead of 10.

**Cause.** A log section kept its decoded attributes only if it had over 16 attribute operations. Each lookup decoded the other sections whole.

**Fix.** A section with over 64 operations of any kind keeps them too. The lookup then took 10 µs.

**Test.** `AttributeLoadTest.timeOfALookupDoesNotGrowWithTheAppendsInTheLiveLog`.

**Cost.** Up to 16 attribute operations of such a section keep their full charge until the checkpoint.
