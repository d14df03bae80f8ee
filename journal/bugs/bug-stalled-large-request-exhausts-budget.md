# A stalled container with a large request made its node refuse all others

- **Found by** the model developers, as the cost of [an earlier fix](bug-large-batch-starves.md).
- **Symptom.** While the container of a request of over half the append budget was stalled, the node's other containers got `OVERLOADED`, or their streams were not read.
- **Cause.** One request may exceed the budget. Its whole charge counted against all other containers until its checkpoint.
- **Fix.** The part of such a request above half the budget is an excess, which only its `MemoryAccount` counts. One account of a node may have one, and meanwhile no other
  request of that size may exceed the limits. The bound on the memory is therefore unchanged: 5/4 of the budget plus one request.
- **Cost.** While that container is stalled, another container's request of over half the budget is admitted only if it fits.
- **Test.** `AppendMemoryTest.stalledRequestOfOverHalfTheBudgetLeavesMemoryToOtherContainers`.
