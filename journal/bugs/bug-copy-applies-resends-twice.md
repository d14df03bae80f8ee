# A resend applied twice in a restored or recovered segment

- **Found by** a model that listed the documented limits.
- **How it showed.** A writer of the original started at sequence 0 in the copy.
- **Cause.** Writers were not copied.
- **Fix.** The import copies each writer that has appended only within the copy, with its digest and retryable appends.
- **Test.** `SegmentImportTest.copyRecognizesTheResendsOfTheWritersOfItsOriginal`.
- **Cost.** A log operation.
