# A hold that failed part way is listed as complete

- **Found by** a model, by reading the code.
- **Symptom.** If `hold set` with several segments failed in one container, `hold list` showed the others as in force, and exited with 0.
- **Cause.** A listing finds a prefix that some containers lack, but not a selector that none has received.
- **Fix.** Each container gets a marker together with its first part of the hold. The client removes the markers once all have committed. A listing shows a marker as `PARTIAL`, also in an older client unless every container has it. A container that reaches its limit of rules drops its marker. A hold is still not atomic across containers.
- **Test.** `SelectionEndToEndTest.holdThatFailedInOneContainerIsNotListedAsComplete` and `holdCanReachTheLimitOfRules`.
- **Cost.** One more change of rules in each affected container, for a hold of several selectors.
