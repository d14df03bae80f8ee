# A node that alone gets wrong reads keeps its container (open)

- **Found by** a model reviewer, and reproduced by an independent model tester of the recorded bugs.
- **Symptom.** One node gets 404s or corrupt bytes for intact objects. Requests fail until an operator moves the container.
- **Cause.** The controller takes reported damage for a property of the container, and tries no other node.
- **Tried.** No fix yet. One trial move for each new report would tell the two apart.
- **Test.** `ControllerTest.containerThatOnlyItsOwnerCannotReadMoves`, an expected failure.
