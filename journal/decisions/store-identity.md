# Store identity: copies, restores and two ZooKeepers

A node whose `store` named a copy of the bucket joined the cluster and was given containers. Acknowledged appends vanished, and nothing
was logged. The options below were compared by reasoning; only the chosen ones were built.

## Where the join check runs

1. **In the controller's admission.** The election would need the same rule, since an unadmitted node may replace a dead controller.
2. **Before the node registers (chosen).** The controller has no rule for it, because it never sees an unverified process. Any joined node
   may answer, since sharing a bucket is transitive, so a paused controller blocks no start.

When no member runs, nobody can read the object. The first plan relied on the claims alone. That was wrong twice: a copy from within the
current epoch has every claim, and a stale copy would become the controller and refuse the correct nodes. So evidence includes log and journal
positions, a stopping node records its sealed positions, and a first node with other bucket names must find all of them. Comparing endpoints too
was rejected: nodes may reach one store through different proxies, and a replacement node would then wait for an operator.

## Where the restore count lives

Not in the bucket: two restores from one backup would produce the same count, and the second acceptance would void nothing.
`StoreIdentityTest.eachRestoreInPlaceNeedsAcceptance` covers that.

## Two ZooKeepers

An empty ZooKeeper after a loss and a second ZooKeeper differ only in whether the first cluster still runs.

| Option | Drawback |
|---|---|
| The newest ensemble wins | One misconfigured node stops production |
| Both take over, and the newer yields when it is fenced | Two epochs a container for each attempt, and nobody learns when the other has stopped |
| A lease that the controller renews every 2 s | 43,000 PUTs and deletes a day, and finding the latest needs a listing or a clock |
| Request and refusal, in numbered create-once records (chosen) | One GET a node every 2 s; 5 s more for a start with an empty ZooKeeper; two permanent records every 20 s of a conflict |

Two rules were wrong at first:

- A node without ZooKeeper refused no request, since it cannot tell a second ensemble from its own after a loss of data. On real processes, a
  waiting second cluster then acquired the store during a 40 s outage of the first ZooKeeper. A node now remembers which ensembles are foreign.
- In 2 of 1,300 seeds of the cluster simulation, a paused member restored its assignment, with the old ensemble id, over one that a new node had
  created in an erased ZooKeeper. It then found the grant to the new id and stopped. A restored assignment now keeps ZooKeeper's ensemble id.
  ZooKeeper can lose that id too, so a running node now requests the store again, and stops only if a running ensemble refuses.

## DNS outages

A resolver class of our own would have needed adapters for Netty, gRPC and ZooKeeper. The JDK's `networkaddress.cache.stale.ttl` does the
same below all three, and lets only one thread wait for a failing lookup. It is set in `conf/*.jvm-options`.
