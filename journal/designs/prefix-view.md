# What temporary credentials learn about other keys

Phones run released clients, so both fixes had to work without a change of the client. Nothing here was timed.

| Blob IDs | Result |
|---|---|
| A MAC with each entry, which chunk requests return | Released clients do not send it. An uploader could still put a foreign ID into its own entry. Rejected. |
| A read of the key for each chunk | A quorum round for each MiB, and it fails after an overwrite. Rejected. |
| The ID is encrypted for the entry's key | No message changes, and the client never has the real ID. Chosen. |

An XOR mask would not do: an uploader knows the real IDs of its own objects, and so the mask of its own keys. The cipher's key derives
from the parent's secret, because the cluster secret rotates during downloads. The first version returned the real ID in the error for a
missing chunk.

| Split points | Result |
|---|---|
| A gateway routes for these credentials | A second hop for each request, and listings and watches across partitions on the node. Rejected. |
| Configs are clipped to the prefix | The client still reaches its sources directly. Chosen. |

A client caches partitions by their start. The owner of the prefix's first key gets that key as its start, so successive owners replace
each other by their versions. A former owner would replace its successor, so a config without a key of the prefix is never sent, except the root's.
Clipping alone was not enough: a binary search with lookups, or with the positions of listings, finds each bound. So those are clamped.
