# The open metrics named buckets

Found by an independent model-run test of the access rules.

**Symptom.** `/metrics` and `/metrics/cluster` need no login, and showed the names, sizes and request rates of buckets. The released
manual promises that no label names a bucket. Elsewhere a name is hidden from keys without a right on it, since it locates public objects.

**Cause.** The metrics of buckets and of a standby's lag joined the existing registries. `TestAdminPort` was changed to allow them.

**Fix.** One filter moves every family with the label `bucket` to `/metrics/buckets` and `/metrics/cluster/buckets`, which need an
admin's key. The quota alert uses the new `cluster_quota_ratio`, so it fires without that key. Optional credentials on the old paths
were rejected: a wrong key would either hide the series silently, or break a scrape through a proxy that adds its own.

**Tests.** `TestAdminPort` has its earlier assertion again. `TestWebhook` has the same one.
