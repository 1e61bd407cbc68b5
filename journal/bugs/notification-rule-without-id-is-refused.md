# A notification rule without an ID was refused for the ID that the server gave it

Found by an independent model-run test of fbce5825: `compatibility/notification-rule-without-id-is-refused`. `mc event add` got 400 after an earlier rule had been removed.

**Cause.** The ID was derived from the rule's index alone.

**Fix.** It is the first free number from that index on, at no cost.

**Test.** `TestWebhookEvents`.
