# Listings during an import

## Problem

A listing lacked the objects that had not arrived, and [a sync deleted them at the client](../bugs/deleting-sync-during-import-removes-files.md).

## Options

Only the last was built. The others were rejected by reasoning, and by the listings of SeaweedFS 4.18 below.

| option | verdict |
|---|---|
| Refuse every listing until the end | Safe, but a client could not list even its own new prefix, perhaps for days. |
| Merge the source's page into the reply | It needs a sorted source. An object that has not arrived has no version and no version ID, and an opaque ETag changes on arrival. |
| Refuse the pages beyond the worker's position | It needs a sorted source. One failed key blocks all later ones. |
| Ask the source for the page's range | It needs a sorted source and a reliable `start-after`. |
| Require every source key with the listing's prefix to be written | Chosen. It needs only prefixes and continuation tokens, and is independent of partitions, delimiters and versions. |

SeaweedFS lists `a/b` before `a b` and `a-c`, and omits it after `start-after=a-c`.

The check precedes the listing, so no object can arrive between the two unseen. Its result stays true until a forced recovery, so a
node keeps it by import, epoch and prefix. A refused check keeps its token and one missing key, and a retry reads only that key.
A listing fetches up to 32 missing objects with 32 MiB. Without a bound, each node would become a second worker.

The probes that confirm a bucket's settings, and HeadBucket, list an empty range, which needs no check. The expiry of objects lists
only what is stored.

## Wrong guesses

- A listing with a key as its prefix was to prove that key. SeaweedFS echoes the prefix `a//b` with the object `a/b`.
- The library was to keep sending the requests. Its call for one page has no context, and its iterator takes no token. The import now
  sends its own, which also ends the workarounds for blank keys and for `Expires`.
