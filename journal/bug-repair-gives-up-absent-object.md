# `repair` gives up an object that is only temporarily absent (open)

- **Found by** the model developers, by reasoning, and reproduced in a simulated test.
- **Symptom.** The store answers 404 for an existing chunk for over 4 s during a repair. Its bytes are reported as lost, and stay unreadable when it returns.
- **Cause.** Rereads of 4 s decide that an object is lost, even if a listing shows it, and a repair is final.
- **Tried.** No fix yet.
- **Test.** `RepairTest.listedObjectWhoseGetsFindNothingDuringARepairIsNotGivenUp`, an expected failure.
