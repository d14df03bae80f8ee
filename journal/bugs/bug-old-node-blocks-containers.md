# A node that survived an upgrade kept containers unavailable

- **Found by** the independent check of upgrades, and reproduced by an independent model tester of the recorded bugs.
- **Symptom.** A 0.1.0 node still ran beside the new ones. After a new node crashed, 2 of 12 containers had no serving owner for 60 s.
- **Cause.** The old node stayed live, and even the controller, so it received containers whose format it could not read. Only its readmission was refused.
- **Fix.** A node replaces a controller of an older format, and no member of an older format stays live.
- **Rejected.** A new node could wait while an old one is live. But after a crash of all new nodes, a survivor becomes live again, and nothing would serve.
- **Cost.** One new node that is started by mistake in a running old cluster takes all containers. Before, balancing gave it some, as irreversibly.
- **Test.** `ElectionTest.controllerOfOlderFormatIsReplacedAndLosesItsContainers`.
- **Regression.** [A loop of claims](bug-claim-loop-with-old-node.md).
