# Verdicts on the recorded bugs

One verdict for each fault, limit and gap that the journal, the documents and the history recorded at commit dd8c34d9, and for later finds. A model wrote the table
from the bug files, the tests and the commits; "reproduced in a test" refers to the linked expected failure. "Not tried" means that no attempt to reproduce or fix the entry is
recorded since that commit. A missing feature is no bug. [Another table](closed-bugs-of-0.2.md) names the tests of the losses and hangs of version 0.2.0.

The [known issues](../../docs/known-issues.md) are the current list of open bugs. Each of the four tables replaces the rows of the later ones where they differ. The first three have the verdicts of formats 12, 11 and 10.

| Entry | Verdict |
|---|---|
| Lifecycle rules of an accepted bucket | [Fixed](bug-accepted-bucket-rule-unchecked.md) where a node can read them. Open for S3 Express |
| A resend with an equal checksum | [Fixed](bug-resend-with-equal-checksum.md) where the node reads the original |
| A paused node's DELETE after a repair | [Fixed](bug-delayed-deletion-after-repair.md), except for revived chunks of 2 MB or more |
| [A short lost journal tail](bug-repair-needs-reported-key.md); [a deleted segment returns](bug-deleted-segment-returns-suspended.md); [old restores](bug-repair-forgets-histories-before-a-restore.md) | Prototyped and rejected |
| An erasure's late PUT; retention splits a copy; the audit log of store commands; [a second restore](bug-second-restore-repeats-prefix.md) | Open, with tests. No fix was built |
| A consumer that runs through a restore or recovery | [Open](bug-kafka-running-consumer-skips-records.md), with two more cases, for which no fix was built |
| An owner that leaves a failing chunk bucket drops its log | Open. [Seen by a tester](bug-repair-omits-retired-log-chunks.md); not tried, and without a test |
| A route of a lost assignment; a silent second connection | [Fixed](bug-route-of-lost-assignment.md), with scripted nodes only; [fixed](bug-silent-second-connection-delays-failover.md) |
| A slow standalone ZooKeeper; a pause during its outage | [Tried and failed](bug-slow-standalone-zookeeper-delays-failover.md); [unsafe to fix](bug-paused-node-waits-for-peers.md) |
| A slow listing in a cold start | [Partly fixed](bug-slow-listing-blocks-cold-start.md) |
| The testers' other finds | [Listed with their checks](../experiments/checks-of-format-12.md) |

| Entry | Verdict |
|---|---|
| A rollback while ZooKeeper is late; a paused owner after lost seals; MinIO's overwritten seal | Fixed by [peers](../decisions/witness-peers.md). [Open](bug-paused-owner-without-witness.md) for a node that reaches nobody, and after a loss of ZooKeeper's data |
| An outdated store with an empty ZooKeeper; a test cluster on a snapshot | Fixed for the source of a move, and beside an added bucket. [The rest cannot be told apart](bug-snapshot-at-original-endpoint.md) |
| Unsafe stores behind a proxy | [Fixed for MinIO](bug-proxy-hides-distributed-minio.md). Not tried for SeaweedFS, or for MinIO's moves between pools |
| Lifecycle rules of an accepted bucket | [Open](bug-accepted-bucket-rule-unchecked.md); options assessed, none built |
| A paused owner in a retired bucket | Fixed for commits, [open](bug-delayed-deletion-after-repair.md) for a DELETE that was sent |
| A step of all clocks without a record | [Fixed](bug-shared-clock-error.md) for the upgrade. Impossible for a copy |
| `repair` omits a segment without a trace; damage that the status omits | Impossible, by analysis: no object differs |
| A prune reads the holds of the original, [misses a promotion](bug-prune-sweeps-promoted-cluster.md) or [a repair](bug-prune-drops-backup-before-lost-rows.md) | [Fixed](bug-prune-reads-holds-of-original.md). [Open](bug-read-only-restore-has-no-lease.md) for a read-only restore |
| A corrupt last catalog; damage outside the recheck | The first is [fixed](bug-damaged-catalog-ends-repository.md). The second is [open](bug-repository-damage-spoils-later-backups.md), and needs parity |
| A delayed `DeleteTopics`; a consumer that does not validate | [Partly fixed](bug-kafka-delayed-deletion-deletes-later-topic.md); [tried and failed](bug-kafka-running-consumer-skips-records.md) |
| A prefix consumer misses a collected segment; an append behind a mismatched resend | [Fixed](bug-prefix-consumer-misses-collected-segment.md); [fixed](bug-mismatch-refusal-ends-at-takeover.md) |
| Resends after a reopening; with an equal checksum | [Fixed unless every trace is lost](bug-reopened-segment-stores-resend-twice.md); [open](bug-resend-with-equal-checksum.md), none built |
| A deleted segment returns; a short lost journal tail | Open. By analysis, the [first](bug-deleted-segment-returns-suspended.md) needs a second copy of the tables, and the [second](bug-repair-needs-reported-key.md) the witness |
| Outdated attributes of a recovered segment; needless suspensions; a lost checkpoint of format 1 or 2 | [Fixed](bug-recovery-after-repair-is-outdated.md); [partly fixed](bug-repair-suspends-intact-segments.md); [fixed](bug-lost-checkpoint-without-appends.md) |
| Corruption in the owner's memory; the heap with all budgets full; the lookup that differed between two old commits | Not tried |
| A damaged table block; a stalled large request; an unreadable object | [Fixed](bug-damaged-block-stops-mutations.md), but not for [a lost chunk](bug-lost-table-chunk-stops-mutations.md); [fixed](bug-stalled-large-request-exhausts-budget.md); [reported](bug-unreadable-object-hangs-requests.md) |
| A full store; MinIO's lock | [Tried and failed](bug-full-store-cannot-be-freed.md); [shortened by a setting of MinIO](bug-minio-lock-delays-takeover.md) |
| A bucket's outage; no takeover without ZooKeeper; hundreds of takeovers | Open. They need [replication](bug-bucket-outage-stops-takeovers.md), are [unsafe](bug-no-takeover-without-zookeeper.md), and need [fewer probes of losses](bug-concurrent-takeovers-exceed-bound.md) |
| A slow ZooKeeper; a restart of all nodes; a relocation through a port forward | Fixed for [an ensemble](bug-slow-zookeeper-repeats-failovers.md), but not for [one server](bug-slow-standalone-zookeeper-delays-failover.md); [faster](bug-repeated-crashes-exceed-call-bound.md); [fixed](bug-relocate-through-port-forward.md) |
| A route of a lost assignment | [Partly fixed](bug-route-of-lost-assignment.md); the rest was built and undone |
| One client delays all others | Fixed for [handshakes](bug-handshakes-delay-new-connections.md), and partly for [uploads](bug-slow-uploads-delay-large-appends.md) and [large requests](bug-large-requests-exclude-small-ones.md) |
| Gaps in the audit log | Fixed for [Kafka](bug-kafka-audit-omits-changes.md) and the HTTP port. No node can observe or authenticate a command that writes to the store |
| Leads | Fixed: [failing GETs in log buckets](bug-failing-gets-hold-compaction-memory.md), and [a desynchronized sequence](bug-kafka-sequence-desynchronization.md). Not reproduced: Netty's leaks, the append of 51 s, a missed takeover between two outages, and failures without compact object headers. Not tried: the repair that never ended, and the leaked table chunk |
| Gaps in the verifier; mutants | [Extended, and rerun](../experiments/checks-of-format-11.md) |

| Entry | Verdict |
|---|---|
| A lost last commit while ZooKeeper is late or down | [Fixed for one lost object](bug-late-witness-hides-lost-chunk.md). Open for a rollback, with [a fix left to try](claimed-impossible-review.md) |
| An outdated store with an empty ZooKeeper; a test cluster on a snapshot | [Open](bug-snapshot-at-original-endpoint.md). The claim that no fix exists is refuted, and none is built |
| The store destroys the only copy | Impossible without a second copy |
| Another tool's copy lacks appends | The loss is impossible to prevent. [`fsck` reports that it may have happened](bug-restore-discards-epoch-silently.md) |
| A paused node after lost seals and fences | [Fixed while ZooKeeper works](bug-suspension-bypasses-witness.md). Otherwise [open](bug-paused-owner-without-witness.md), with a design that is not built |
| Stopped clocks during a fence lease | [Fixed](bug-lease-outlasts-unrevoked-fence.md) by the bucket's time |
| The only log bucket is lost | [Partly fixed](bug-rejected-log-put-discards-log.md) |
| Unsafe stores behind a proxy; lifecycle rules of an accepted bucket; MinIO's overwrite after a read error | Not tried |
| `repair` omits a segment without any trace; a paused owner in a retired bucket; a step of all clocks without a record | Not tried |
| A lost chunk loses a hold | [Fixed](bug-lost-hold-omits-later-segments.md) |
| A late DELETE removes a repaired backup chunk; one damaged chunk spoils later backups | The first is fixed, and the second [partly](bug-repository-damage-spoils-later-backups.md) |
| Commands that destroy what they should save | Fixed for [restores](bug-restore-removes-restored-bytes.md), [test clusters](bug-test-cluster-replaces-latest-backup.md) and [recoveries](bug-grace-period-ends-during-recovery.md). [Partly](bug-prune-drops-held-or-read-backup.md) for prunes |
| A Kafka group skips records after a restore with a wrong clock | [Fixed](bug-offset-without-lineage-skips-records.md) |
| A prefix consumer misses a collected segment | [Fixed within the grace period](bug-prefix-consumer-misses-collected-segment.md) |
| A resend with equal length and checksum, or from a client of 0.2 | Not tried |
| A deleted segment returns after `repair` | [Fixed for a corrupt block](bug-deleted-segment-returns-suspended.md), open for a lost chunk |
| `fsck` passes a lost last log chunk | [Fixed once a node has tried to open the container](bug-repair-needs-reported-key.md) |
| Resends apply twice after a recovery | [Fixed for copies](bug-copy-applies-resends-twice.md), open after `repair resolve --reopen` |
| An old node drops an attribute update | [Fixed for the Java client](bug-old-node-drops-annotations.md) |
| Outdated attributes of a segment that is recovered after a repair; corruption in the owner's memory | Not tried |
| Retention splits a restored append | [Fixed](bug-retention-splits-restored-append.md) for new copies |
| A failed change of a topic's retention leaves different limits | [Fixed](../decisions/kafka-catalog-fencing.md) |
| Needless reports and suspensions; damage that the status omits; a lost checkpoint of format 1 or 2 | Not tried |
| An append behind a mismatched resend | [Fixed for one owner](bug-api-steps-omit-resend-rule.md), and [open across a takeover](bug-mismatch-refusal-ends-at-takeover.md) |
| Unknown segments after a restore, a retirement and a repair | Not reproduced as a fault. They were probably suspended segments under `lost+found/` |

| Entry | Verdict | Evidence or reason |
|---|---|---|
| **Lost data** | | |
| Lost last log chunk | [Detected](bug-lost-last-log-chunk.md) | The witness reports it. Three log buckets keep the bytes |
| Recent copy serves after a crash of all nodes | Fixed | [By its identity](bug-outdated-copy-serves.md) at another endpoint, [by the witness](bug-snapshot-at-original-endpoint.md) at the original's URI |
| Old copy serves with an empty ZooKeeper | Stated limit | The same two files, and the [fault model](../../docs/guarantees.md#fault-model). A client with a later receipt is refused |
| Cluster on a copy uses the original's added buckets | Fixed | [By owner records](bug-snapshot-uses-original-buckets.md), [and at the URI of a running original](bug-snapshot-at-original-endpoint.md) |
| Lost permanent log seal | [Fixed](bug-lost-log-seal.md) | Also [with a second loss in the journal](bug-lost-log-seal-and-journal-slot.md), and for [overwritten seals](bug-minio-read-error-overwrites-seal.md). [By the witness](bug-lost-seals-and-fences.md) if the fences are lost too |
| Two owners of one epoch | [Fixed](bug-two-owners-after-two-losses.md) | By reads of later slots, and by the witness |
| Replaced epoch record unprotects seals | [Fixed](bug-replaced-record-unprotects-seals.md) | |
| Run of lost slots passes for the end | [Fixed](bug-lost-run-of-slots.md) | By records of the progress, and by the witness |
| Distributed MinIO passes the store check behind a proxy | [Fixed](bug-proxy-hides-distributed-minio.md) | Also if the proxy removes the headers that identify MinIO |
| Bucket settings are checked only at start-up | [Fixed](bug-unchecked-buckets.md) | Except for a bucket that is accepted as unsafe |
| Tools read one copy of a damaged extent | [Fixed](bug-repair-ignores-intact-copies.md) | |
| `repair` makes a temporary absence permanent | [Fixed](bug-repair-gives-up-absent-object.md) | Unless listings omit the object too |
| `repair` does not report every lost row | [Fixed](bug-repair-hides-lost-table-chunk.md) | By [repair by proof](../decisions/repair-by-proof.md) |
| A lost last checkpoint of format 1 or 2 without appends undoes a seal | [Fixed](bug-lost-checkpoint-without-appends.md) | |
| A container stays closed after a lossless repair | [Fixed](bug-lossless-repair-needs-seals.md) | Unless every record that shows the checkpoint's end is lost |
| Retention continues after an acknowledged pause | [Fixed](bug-truncation-after-pause.md) | |
| Older resumption supersedes a retention pause | No bug in a release | It takes a pause by a build that writes only to ZooKeeper. Every release, from 0.1.0 on, merges the stored update count at its start and before each update, and then stores the pause. [A superseded pause fails](bug-truncation-after-pause.md) |
| Two equally wrong clocks | [Fixed](bug-shared-clock-error.md) | A node that reaches no member reads the stored history |
| A power loss of MinIO loses acknowledged appends | [Fixed](bug-minio-power-loss.md) | On ext4, unless a proxy hides MinIO |
| A backup around a checkpoint lacks earlier appends | [Reported](bug-restore-discards-epoch-silently.md) | An import states each fork length; the built-in backup has the appends |
| `repair` marks the output of a published compaction | [Fixed](bug-repair-marks-published-compaction.md) | |
| A lost table chunk hides the chunks of a retired bucket | [Fixed](bug-lost-table-hides-retired-chunks.md) | |
| After a restore, a compaction deletes the only copy | [Fixed](../decisions/histories.md) | An inconsistent copy has no owner before its repair |
| A restore misses distant discarded epochs in a large bucket | [Fixed](../decisions/histories.md) | A history needs no skipped epochs |
| **Wrong answers** | | |
| Stale read after two wrong 404s | [Fixed](bug-next-epoch-probed-by-one-key.md) | It now takes three wrong responses, for two keys |
| Other probes of the next epoch trust one GET | [Fixed](bug-next-epoch-probed-by-one-key.md) | |
| `repair` restores a deleted segment | [Partly open](bug-deleted-segment-returns-suspended.md) | [No footer creates a segment](bug-lost-table-restores-deleted-segment.md). An older row returns as suspended, which a test reproduces |
| A half-closed `Subscribe` call ends without data | [Fixed](bug-half-closed-subscribe-ends-early.md) | |
| A listing omits a container after a failed page | [Fixed](bug-listing-continues-after-failure.md) | |
| `container collect` succeeds while a log bucket keeps garbage | [Fixed](bug-collect-skips-unreachable-log-bucket.md) | |
| False statements in the documents | Documents corrected | [A rule for resends](bug-api-steps-omit-resend-rule.md), and [minor ones](bug-minor-false-statements.md). Only `--since` changed in the system |
| Old resend with another payload succeeds | [Fixed](bug-expired-resend-not-compared.md) | A digest verifies replays. A client of version 0.2 still reports success |
| Refusal of a call that applied | [Fixed](bug-refusal-of-applied-call.md) | |
| Lookup by time skips appends | [Fixed](bug-late-commit-dated-early.md) | |
| `FindOffset` as an end bound omits records | No bug | It rounds down, as documented. An upper bound is a missing feature |
| Inexact damage status | [Fixed](bug-damage-status-is-inexact.md) | A table keeps the keys for the next epoch |
| A request failed on damage that only an earlier prefetch had read | [Fixed](bug-claim-reuses-failed-prefetch.md) | |
| `gc status` omits deleted bytes in shared packs | [Fixed](bug-gc-status-omits-packed-bytes.md) | Also for the truncated part of an extent |
| False critical alert, and a killed node missing from the status | Fixed | [The alert](bug-alert-for-unscraped-node.md), and [the status page](bug-killed-node-leaves-status-page.md) |
| One lookup by time differed between two old commits | Open | Not tried; its seed is unknown. It skipped nothing |
| **Crashes and hangs** | | |
| Starting node exits on temporary store errors | [Fixed](bug-starting-node-exits.md) | |
| Heap with all budgets full | Not reproduced | A real node with the default memory, whose checkpoints failed, was sent three logs of 1.5 million appends to inherit, 224,000 subscriptions, 600 idle connections, 102,400 writers, and both tiny and 16 MiB appends. In that one run it charged 842 MB to appends, 94 to takeovers, 69 to calls and 32 to anonymous clients at once, and recovered. Table merges did not fill their share, and a log of 3.8 million appends could not be moved to it within 90 s. Its shares still do not cover the largest overdraft. [One table merge](bug-many-names-exhaust-heap.md) that exhausted it is fixed |
| Takeovers wait for memory without a bound | [Fixed](bug-takeover-waits-for-memory.md) | By [eviction](../decisions/evictable-log.md) |
| Failing checkpoints hold the recovery budget | [Fixed](bug-stalled-checkpoints-hold-recovery-memory.md) | By [eviction](../decisions/evictable-log.md) |
| Failing GETs of one container stop the compaction of others | [Fixed](bug-failing-gets-hold-compaction-memory.md) | Its batches release their memory, and none starts until its prefix answers. Eviction covers failing uploads |
| The takeover reserve opened one container every 3 s | [Fixed](bug-admissions-postpone-reserve.md) | |
| Surviving 0.1.0 process blocks containers | [Fixed](bug-old-node-blocks-containers.md) | |
| Calls exceed 30 s after a restart of all nodes | [Fixed](bug-restart-delays-add-up.md) | Each paused node costs 4.5 s instead of 12 s. The slow calls after successive crashes spanned two restarts of all nodes |
| One damaged table block stops all mutations of a container | [Open](bug-damaged-block-stops-mutations.md) | Appending without the counters only postponed it, and is unsafe |
| Node that alone gets wrong reads keeps its containers | [Fixed](bug-node-with-wrong-reads-keeps-container.md) | |
| Node that alone cannot checkpoint keeps its containers | [Fixed](bug-failing-checkpoints-keep-container.md) | Also if its uploads get 503 |
| Node whose chunk GETs alone time out is excluded late | [Fixed](bug-timed-out-reads-delay-exclusion.md) | The store probe excludes it |
| Node that starts during a bucket outage fails the others over | [Fixed](bug-new-node-verifies-silent-bucket.md) | |
| A trial move ends on a second faulty node | [Fixed](bug-trial-ends-on-second-faulty-node.md) | By the probes and [one rule for stalls](../decisions/stall-rule.md) |
| Without ZooKeeper, a failed claim blocks the reopening | [Fixed](bug-own-claim-blocks-reopening.md) | A process recognizes its own claims |
| A new log bucket that the nodes cannot use stops the containers | [Fixed](bug-unusable-new-log-bucket.md) | A start without ZooKeeper's data still waits for an only log bucket |
| A client on a saturated uplink gets healthy nodes excluded | [Fixed](bug-slow-uplink-excludes-node.md) | A client's report alone no longer excludes a node. Not rerun on real nodes |
| The eviction of a call closes its connection | [Fixed](bug-eviction-closes-connection.md) | |
| Temporary 404s fail reads and end a starting node | Fixed | For [the start](bug-starting-node-exits.md) and for [requests](bug-wrong-404s-fail-reads.md) |
| Bucket outage stops containers and their takeovers | Partly open | [Fixed](bug-epoch-probes-wait-for-other-buckets.md) for containers with nothing in it, otherwise [open](bug-bucket-outage-stops-takeovers.md) |
| No failover during a bucket fault | [Fixed](bug-no-failover-during-bucket-outage.md) | |
| Large batch is refused indefinitely | [Fixed](bug-large-batch-starves.md) | So is [a similar livelock with renewals](bug-renewal-refuses-waiting-chunk.md) |
| One simulated repair never ended | Open | Not tried; its seed is unknown |
| Refused certificate exits with 5 | [Fixed](bug-refused-certificate-exit-code.md) | `connect` treats the node's TLS alert as a denial |
| Client trusts one of two authorities with one subject | [Fixed](bug-client-trusts-last-authority.md) | It builds its trust store as nodes do |
| Absent node hides a removed token | [Fixed](bug-absent-node-hides-denial.md) | Two denials suffice if no other node is reachable |
| Another thread runs an append's callback | [Fixed](bug-other-thread-runs-callback.md) | Except for the stages that follow `thenCompose` |
| `connect` is denied during a slow handshake | [Fixed](bug-slow-handshake-denies-connect.md) | Silence no longer counts as a failure |
| Concurrent uploads time out | [Fixed](bug-concurrent-uploads-time-out.md) | By [credits and fair queues](../decisions/credits.md). The link must carry one append of each within the timeout |
| Paused input stream retains the bytes of others | [Fixed](bug-paused-stream-retains-memory.md) | |
| Read on a slow link never delivers a byte | [Fixed](bug-receiving-connection-replaced.md) | An owner sends a relay small responses; a slow link between them was not run |
| Dropped large packets stall appends | [Fixed](bug-dropped-large-packets-stall-appends.md) | Padded probes fail, and a relay forwards |
| A move fails a delayed create | [Fixed](bug-move-fails-create.md) | A handoff transfers the deletions, and the client still receives the previous owner's reply |
| `flush` and `close` deadlock under a callback's lock | [Fixed](bug-flush-waits-for-callbacks.md) | They detect the deadlock, and then wait only for durability. A callback's [`join` of `allOf`](bug-composed-join-deadlocks.md) is fixed too |
| Unavailable container blocks a client's other large appends | [Fixed](bug-oversized-append-blocks-others.md) | One oversized append for each container |
| No takeover while ZooKeeper is down | [Open](bug-no-takeover-without-zookeeper.md) | Reproduced in a test. It needs a second way to assign containers, which was not built |
| Paused owner delays a takeover by 30 s on MinIO | [Open](bug-minio-lock-delays-takeover.md) | [Two locks no longer add up](bug-minio-locks-add-up.md); one still delays it |
| Healthy nodes fail over under congestion | [Fixed](bug-congestion-causes-failover.md) | By the [probes](../decisions/active-probes.md) |
| Slow inbound link, and other late detections | [Fixed](bug-slow-inbound-link.md) | So is [one client's slow path](bug-slow-client-path.md) |
| Move of a hot container stalls appends for 7 s | [Fixed](bug-inherited-log-stalls-hot-container.md) | In a simulation. `hot-container` was not repeated |
| Small appends time out in the buffer of an overloaded node's client | [Partly fixed](bug-small-appends-time-out-in-buffer.md) | The client follows the container's rate, apart from a first burst |
| The backlog of a burst keeps growing | [Fixed](bug-backlog-outlasts-burst.md) | Two runs of six nodes drained within twice the ideal time. A bucket that is slow for some nodes remains open |
| One append of 51 s on an overloaded machine | Open | Not tried |
| Many silent addresses delay a client's reconnection | [Fixed](bug-silent-addresses-delay-reconnection.md) | |
| After a restore, two segments were absent until a second repair | [Fixed](bug-repair-drops-restored-bytes.md) | By [repair by proof](../decisions/repair-by-proof.md) |
| `repair` recreates a segment of a discarded history | [Fixed](bug-repair-recreates-discarded-segment.md) | |
| 40,000 concurrent reads exclude each node in turn | [Fixed](bug-saturated-node-is-failed-over.md) | By [credits and fair queues](../decisions/credits.md) |
| SIGTERM drains of 256 containers time out | No bug | On the same cluster with no idle CPU, one of four drains reached the documented limit of 25 s. Without load, a drain took 5 s |
| Relay keeps a silent connection to the owner | [Fixed](bug-relay-keeps-silent-connection.md) | |
| Forwarded append on a slow link fails its keepalive | [Fixed](bug-slow-append-fails-keepalive.md) | A regression of the previous fix |
| Collector prints an uncaught `CancellationException` | [Fixed](bug-uncaught-cancellation-at-epoch-end.md) | Repeated only in a unit test |
| Compaction repeats a PUT that times out | [Fixed](bug-compaction-repeats-timed-out-put.md) | |
| Late clock keeps expired store credentials | [Fixed](bug-late-clock-keeps-credentials.md) | |
| Two benchmark runs failed without compact object headers | Open | Not tried. The launcher sets that option |
| **Security** | | |
| Read-only principal excludes a working node | [Fixed](bug-report-excludes-working-node.md) | |
| A node's certificate can act as any principal | [Fixed](bug-zookeeper-holds-node-certificate.md) | For ZooKeeper's hosts. Nodes keep that right, and can write to the store anyway |
| Revoked credentials work until a restart | No bug | Documented. Reloading and revocation lists are missing features |
| TLS handshakes are not limited | No bug | Documented. A rate limit is a missing feature |
| Transfers on a saturated link evict each other | [Fixed](bug-slow-transfers-evict-each-other.md) | Unless one would take over 2 minutes. Slow uploads now [delay other large appends](bug-slow-uploads-delay-large-appends.md), which a test reproduces |
| One principal can delay all others | [Fixed](bug-principal-delays-others.md) | By [credits and fair queues](../decisions/credits.md) |
| Slow catch-ups exclude later ones | [Fixed](bug-slow-catch-ups-keep-permits.md) | By [credits and fair queues](../decisions/credits.md) |
| Listings of a damaged container exhaust the calls budget | [Fixed](bug-damaged-container-holds-calls-budget.md) | A page is charged only once its container serves |
| One replay starves another | [Fixed](bug-replay-starves-other-replays.md) | Waiting replays get a reservation in rotation, and paused live subscriptions a third buffer |
| Existing znodes keep their open ACLs | [Fixed](bug-existing-znodes-stay-open.md) | |
| **Leaks and other promises** | | |
| Fenced owner's table chunk leaked in one simulation | Open | Not tried; its seed belongs to an earlier build |
| Some orphans stay for days | No bug | The audit's rotation deletes them, as documented |
| Failing listings of one bucket stop the audit of all | [Fixed](bug-failing-listing-stops-audit.md) | |
| Permanent objects grow with each epoch | No bug | They fence earlier owners, and their growth is documented |
| Writer rows and empty segments stay | No bug | They last until their removal or deletion. Expiry is a missing feature |
| Suspect interval rows are never removed | [Fixed](bug-suspect-intervals-stay.md) | The rows of deleted bytes are removed in the background |
| Removed bytes stay in a partly truncated, quarantined or locked object | No bug | Documented: collection deletes whole objects |
| A node overtakes `repair --object` with the next journal key | [Fixed](bug-node-overtakes-repair.md) | By [repair by proof](../decisions/repair-by-proof.md) |
| `repair` ignores an unreferenced copy after a restore | [Fixed](bug-repair-ignores-unreferenced-copies.md) | |
| A backup that overlapped `bucket add` or `replace` could not be restored | [Fixed](bug-bucket-change-during-backup.md) | |
| The loss of an added chunk bucket had no recovery | [Fixed](bug-lost-chunk-bucket.md) | |
| A chunk bucket that has lost only its identity must be restored or given up whole | [Fixed](bug-chunk-bucket-without-identity.md) | `repair` copies its intact chunks after the retirement |
| An added bucket's endpoint could not change | [Fixed](bug-added-bucket-endpoint-change.md) | A first fix lost data, and was undone |
| A renewal away from a failing bucket could block all requests | [Fixed](bug-renewal-races-with-journal-outage.md) | Also for the renewal of a full journal |
| Retention kept owners in a lost log bucket | [Fixed](bug-retention-writes-to-lost-log-bucket.md) | A truncation in the first seconds of the outage still causes a repair |
| A corrupt log chunk on MinIO is taken for an outage | [Fixed](bug-unreadable-object-taken-for-outage.md) | |
| An owner that left a lost log bucket discarded the last copy of its log | [Fixed](bug-renewal-discards-lost-log.md) | |
| A 403 from the only log bucket discards the owner's copy of the log | [Fixed](bug-rejected-log-put-discards-log.md) | So are a failover and a handoff during that bucket's outage. The [fault model](../../docs/guarantees.md#the-store-destroys-every-copy-of-a-commit) has the remaining cases |
| A restore of one bucket drops a whole epoch | [Fixed](bug-restore-drops-collected-epoch.md) | [Unless](bug-restore-discards-epoch-silently.md) its journal was partly copied, or none of its chunks survives |
| After a restore, the audit deletes an earlier epoch's only copy | [Fixed](bug-audit-deletes-earlier-epoch-copy.md) | |
| `repair` restores discarded bytes after the loss of a table chunk | [Fixed](bug-repair-restores-discarded-bytes.md) | By [repair by proof](../decisions/repair-by-proof.md) |
| `repair` ignores a discarded compaction's only copy | [Fixed](bug-repair-ignores-discarded-compaction.md) | By [repair by proof](../decisions/repair-by-proof.md) |
| `repair` uses a chunk that followed another restore | [Fixed](bug-repair-uses-chunk-of-another-restore.md) | |
| The collector misses a restore | [Fixed](bug-collector-misses-restore.md) | |
| `repair` discards the checkpoints of a lost journal tail | [Fixed](bug-repair-discards-lost-journal-tail.md) | If a marker or `--object` shows the loss. Seals all segments if no log chunk survives |
| A container stays closed after the repair of a short lost journal tail | [Partly open](bug-repair-needs-reported-key.md) | [Fixed](bug-repair-leaves-lost-tail-closed.md) if an object shows the loss, or with `--object`. Reproduced in a test otherwise |
| `repair` suspends segments that lost nothing | [Open](bug-repair-suspends-intact-segments.md) | Reproduced in a test, for consecutive lost journal records |
| `repair` releases a permanent journal slot | [Fixed](bug-repair-frees-first-journal-slot.md) | |
| RSS can exceed the memory size | Not reproduced | The run for the heap, above, peaked at 1,403 of 2,048 MiB, and one with 176 MB of unread deliveries at 1,560. Neither filled the request budget or ran compactions |
| Takeover bound excludes retries and waits | [Open](bug-concurrent-takeovers-exceed-bound.md) | Reproduced in a test for many takeovers at once |
| Append outlasts its request timeout | [Fixed](bug-request-outlasts-timeout.md) | By [one deadline](../decisions/deadlines.md), which also fails a request that is still progressing |
| Resumed client fences healthy writers | No bug | Opening a writer id fences its previous holder, as documented |
| Fallback to gRPC is silent and permanent | No bug | It costs only speed. A metric is a missing feature |
| Node without a token receives containers | [Fixed](bug-drain-to-node-without-token.md) | Unless no other node can take them |
| Amazon S3 and the deployment files were never run | Open | Not tried. Tests of [MinIO under a power loss](bug-minio-power-loss.md) and of [SeaweedFS](bug-seaweedfs-power-loss.md) found losses |
| Documented check on separate machines is of older code | Fixed | [The guarantees](../../docs/guarantees.md) name its commit. It was not repeated |
| **Gaps in the checks** | | |
| `verify buckets` fails intermittently | [Fixed](bug-starting-node-exits.md) | CI runs it |
| Repair simulation with six buckets fails outside CI | [Fixed](bug-repair-restores-deleted-segment.md) | CI runs its three failing seeds |
| Unknown segments after a restore, a retirement and a repair | Open | In two runs, a model tester found segments that its own model lacked. Not traced |
| Long simulations were not repeated | Open | In 307,000 takeovers, [two of 11,000 seeds failed](failing-simulation-seeds.md) |
| Simulated client of large batches was changed | [Fixed](bug-large-batch-starves.md) | The change hid the refusal above, and is undone |
| Refusals of a container that was damaged are excused | Fixed | The excuse now has an age limit, which [a model reviewed](../experiments/changed-checks-review.md) |
| Cluster simulation was narrowed | Fixed | The exemptions for broken links and failing log PUTs are removed. That of a controller without ZooKeeper [hid a bug](bug-failover-to-node-without-zookeeper.md), and now covers only entries that it cannot learn of |
| Controller tests were deleted | No bug | A model's review found that their rules were removed, and that the replacement is tested |
| Four checks excuse one more case | No bug | Reviewed when they changed; a model's review accepted three of them again |
| Tests that check less than before | Partly open | `BackpressureTest`, `QueryLimiterTest`, `StalledReaderTest` and `RequestHedgingTest` assert the dropped properties again. Consumable content in the simulated store is checked less |
| Simulations omit known failing faults | Partly open | Lost runs of slots and lost log seals are now injected. A trial of 240 seeds added lasting 500s for one object, and 403s for epoch, journal and log keys. Only `ContainerRecoversFromFaults` failed, first on a takeover that a 403 ended by design, or on a retryable error. Keeping them would need new excuses, so they and the others were not added |
| Mutants were not all rerun | Fixed | All 126 ran at 6c195712. One only made its test throw, which does not count, and a new assertion now catches it. A later one is caught too |
| Checks that did not run on the final code | Open | No run of the fleet, of 600 simulated nodes or on separate machines is recorded since |
| Gaps in the verifier | Open | Not tried |
| Earlier checks changed without a review | Open | Not tried |
| Three-year check changed after it failed | No bug | Reviewed when it changed |
| Benchmark passes with unverified bytes | Open | Not tried |
| Code that the reviews did not cover | Open | Model testers have since found bugs in the client, the controller, table merges and `fsck`. No complete review was made |
| Tests that are skipped by default | Open | Not tried |
