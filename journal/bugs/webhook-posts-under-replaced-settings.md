# A webhook posted later writes under replaced rules, or to a replaced URL

Found by reading the code for other decisions on a copy of a record. A node whose copy of the directory lagged posted a write that followed the change to the old URL, and moved the cursor past it.

**Cause.** The worker took the rules and the URL from that copy.

**Fix.** It reads both from a quorum of the system bucket before each batch with events. This also fixes `clients/replaced-rules-still-deliver`. For an outage of that bucket, see `replaced-url-receives-events-in-partition.md`.

**Cost.** Two directory reads for each batch with events.

**Test.** `TestWebhookPostsNothingUnderReplacedSettings`.
