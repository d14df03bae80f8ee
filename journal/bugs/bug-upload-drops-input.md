# `segment append` dropped the rest of its input

Found by an independent model tester of the clients.
Beside another writer it appended 262,144 of 1,988,895 bytes, and exited with 0. The fix of [the continued upload](bug-continued-upload-duplicates-bytes.md) had caused this; no release has it.

**Cause.** The loop read the failure of its writer twice. A refusal between the two reads ended the loop as if it were fatal, and the summary then recovered from it.

**Fix.** The loop ends normally only at the end of the input.

**Cost.** None.

**Test.** `InputAppenderTest`.
