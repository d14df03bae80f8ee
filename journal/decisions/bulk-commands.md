# Commands on many segments, and the audit log

## Problem

An operator deleted 310 segments by script, at 1.5 to 3.4 s a command. `--max-age 24m` meant minutes and emptied segments within 20 s, and nothing showed who had done it.

## Where the loop runs

| Option | Cost | Chosen |
|---|---|---|
| A call for each prefix, which the owners apply | One commit for many segments. But the confirmed set and the changed set differ once a segment is created in between, and each operation needs a second authorization rule and a resumable cursor | No |
| The command lists once, and sends one ordinary call for each id | 100,000 calls. Holds, grants, the audit log and retries apply unchanged | Yes |

The first option was rejected from the design, without a measurement. A list of ids also cannot delete a segment that has replaced a selected one.

An empty `--prefix` is refused, because it is what an unset shell variable gives. A lower limit asks for confirmation even if it removes nothing yet, since it does so later.
A script that names one segment is not asked, so documented scripts keep working.

`export` first seemed to need only a loop. It recovered the container for each segment, at about 100 requests. One recovery is now shared, and each task has its own copy of
the version, so a task that meets a collected chunk cannot move another back to an older version.

## The audit log

A line is written before the call runs, and another with its result. One line at the end would be missing exactly when a node crashes after the commit.
A method is audited unless it is listed as harmless, so a new administrative call is audited without further code. The price is volume: a change of retention without a known version is two calls, so it has four lines.

A record in the store would survive the node's disk, but would keep the names of erased segments, and add a commit to calls that have none.

## Measurements and findings

On an idle machine, each command took 6 to 26 s for 100,000 segments, against a target of 30. `retention` is the slowest, because each segment needs three calls. At a load average of 60 without an AOT cache, it took 37 s, and `create` 33 s.

A segment's description now states the version of its policy, so `retention` needs one call unless the policy has changed since the listing. It also leaves two audit lines instead of four. Single runs on four cores, at load averages of 50 to 72, without an AOT cache:

| Seconds | `create` | `info` | `retention` | `export` | `seal` | `delete` |
|---|---|---|---|---|---|---|
| Three calls, beside another job | 29.2 | 5.8 | 37.0 | | 16.1 | 14.0 |
| Three calls | 19.7 | 5.0 | 30.0 | 23.8 | 14.0 | 14.0 |
| One call | 19.4 | 4.8 | 15.9 | 29.7 | 13.7 | 14.1 |

"Every segment" was a wrong default. An independent model tester ran `segment delete --all`, which also deleted the catalog of Kafka's topics. A prefix now selects internal names only if it starts with their prefix.
