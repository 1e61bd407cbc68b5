# Abandoned commands, revocation and rights

None of the options below was timed. They were compared by the interleavings that they leave open.

## Abandoned commands

A paused gateway applied `PutBucketAcl public-read` after its client had given up and set `private` elsewhere.

| Option | Result |
|---|---|
| A deadline in the request | Depends on clocks, and a pause after the check defeats it. |
| The client sends the bucket ID and version that it expects | S3 cannot. Each admin command needs its own field, and a drain touches many buckets. |
| The server refuses with the version, and the client repeats the request with it | Stateless, but the repetition reads everything else anew, at any later time. |
| Read the version, check that the client waits, write conditionally | Chosen. Two call sites, `Propose` and `updateItem`, cover nearly all commands. |

The native connection outlives a call, and a relay has its own, so the socket shows nothing there: hence the challenge. A later
command that changes nothing must still write, or a held proposal is chosen after it. That concerns repeated limits and aborts.

## Revocation

Sending the key with each forwarded request would let the sources refuse it, but a cache node's batch mixes the reads of many
keys, and the sources' copies of the directory lag too. Storing the tombstone on every node costs the data path nothing.
Its price is that the command fails while any node is down, because that node would start with the key.

## Rights and re-created names

Binding a right to a bucket ID excludes keys that are made before their bucket, and needs a migration. Editing all keys at a
deletion races with stale copies of the directory. A generation per name has neither problem: old configs and old keys both decode to 0.
