# A webhook posted later writes under replaced rules, or to a replaced URL

Found by reading the code for other decisions on a copy of a record. A node whose copy of the directory lagged posted a write that followed the change to the old URL, and moved the cursor past it.

**Cause.** The worker took the rules and the URL from that copy.

**Fix.** It reads both from a quorum of the system bucket before each batch with events. Deliveries outlast an outage of that bucket, so after 1 s it uses the copy. A node that is cut off from the system bucket alone can thus still use replaced settings.

**Cost.** Two directory reads for each batch with events, and up to 1 s for each while the system bucket is down.

**Test.** `TestWebhookPostsNothingUnderReplacedSettings`.
