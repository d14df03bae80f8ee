# Appends with attributes take the reserve of light tenants

Seen in [overloaded runs with event times](../decisions/metadata-path.md#remains), in which a light tenant waited for up to 3.4 s. Open.

**Cause.** A stream reads its next request when the append budget has room for the payloads and 1 KiB for each append. An append with an event time is charged 12.5 KiB, so one request can take 100 MiB after waiting for 8.
When a backlog of table writes has filled the budget, that exhausts the sixteenth that light tenants may overdraw. The simulator reproduces this overdraft. Whether it explains the whole delay is not proved.

**What stands in the way.** A stream could wait for the real charge of its previous request. That was not built: a wait charges nothing, so several streams would still pass together, and its cost in throughput is unmeasured.

**Test.** `AttributeLoadTest.backlogOfEventTimesLeavesTheReserveOfLightTenants`.
