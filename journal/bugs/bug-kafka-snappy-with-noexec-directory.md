# Snappy failed with a noexec temporary directory

- **Found by** an independent model tester.
- **Symptom.** Snappy records timed out although `ZstdTempFolder` was set as documented.
- **Cause.** The snappy library has its own setting for its directory.
- **Fix.** It defaults to zstd's directory, without which a node does not start.
- **Cost.** None.
- **Test.** `KafkaAnswersTest.snappyLibraryUsesTheDirectoryOfTheZstdLibrary`.
