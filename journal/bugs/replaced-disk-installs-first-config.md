# A node with a replaced disk never became ready

Found by an independent model-run test of the operator's tools.

**Symptom.** Buckets had moved off their first three nodes, and two of those were removed. With a new disk, the third answered `/readyz`
with 503 until another restart, at health `ok`.

**Cause.** The directory's name entry holds a bucket's first config. When one batch held that and the newest, `Registry.Install` kept the
first, which names the node, and skipped the newest, because the node had no state for that bucket yet. The recovery then waited for removed nodes.

**Fix.** A partition counts as known if any config of the same call involves the node. A first version looked only at earlier configs of the call, and so
failed if the newest came first; a review found that.

**Test.** `TestInstallOfOutdatedAndNewestConfigKeepsTheNewest`.
