# Compaction repeated a PUT that timed out

**Found by** a model's review, and reproduced by an independent model tester.

**Symptom.** Behind a buffering proxy of 0.8 MB/s, a compaction of 15 MB never ended.

**Cause.** Such a proxy hides the progress of an upload, and every attempt waited 10 s for its response. Checkpoints and log chunks had the same limit.

**Fix.** Each upload that is sent whole and gets no response doubles the response timeout for its key, up to 10 s for each 128 KiB. That is the slowest progress
that the stall timeout already accepts. A timeout by size alone was rejected, because it delays the first retry of every large upload.

**Cost.** If responses are dropped for a while, a large upload can wait about that long again. The attempts that time out are wasted.

**Test.** `HttpTransportTest.repeatedUploadOutlastsABufferingProxy`.
