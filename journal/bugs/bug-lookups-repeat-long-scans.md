# A burst of lookups blocked a container's later ones for minutes

Found by a model that reviewed the [limits on scans](bug-long-scans-block-other-containers.md). Each of 1,500 lookups crossed the same million truncated attributes, one at a time, also after its call had ended.

**Cause.** Expired rows stay for the grace period, and nothing remembered that a range had no other. A query did not know its call. Unary calls also passed no tenant, so the queue was not fair.

**Fix.** `AttributeGapCache` keeps up to 256 such ranges for one version of the tables. A long scan checks its call before each GET, and waits as the call's tenant.

**Tests.** `AttributeLoadTest.burstOfLookupsCrossesExpiredAttributesOnce`, in which 100 lookups read 624 MB before, and now less than 49 MB; `longScansEndWithTheirCalls`. No test covers the path from a gRPC call.

**Limit.** Each checkpoint, merge or marking batch makes a new version, and so costs one more scan.
