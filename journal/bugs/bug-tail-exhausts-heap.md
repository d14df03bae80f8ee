# `segment tail` ran out of memory, and exited with "not found"

Found by an independent model tester of the clients.
It happened with a slow pipe on a machine of 512 MB.

**Cause.** The window was 128 MiB whatever the heap, and the JVM exits with 3 after an `OutOfMemoryError`.

**Fix.** The window is at most an eighth of the heap. An exhausted heap ends a command with 1.

**Cost.** A command prints no report if its JVM crashes.

**Test.** `ConnectionOptionsTest`.
