# A misread lifecycle filter deleted the wrong objects

Script: `combinations/misread-lifecycle-filter-empties-bucket`. An independent test of `fbce5825` found it.

`<Filter>logs/</Filter>` or `"prefix": null` was accepted as a rule without a filter, and the next sweep emptied the bucket.

**Cause.** `encoding/xml` skips text, attributes and unknown children, and `encoding/json` skips `null`. Both let the last of two fields win. The parsers caught only unknown names.

**Fix.** `readExactXML` compares every token of the body with the type that receives it, which replaces the fields for unknown elements. Notification rules had the same mistake, and use it too. `readRules` refuses `null`, repeated names, invalid UTF-8 and files above 1 MiB.

Rules that were stored before the fix stay as they were misread, so the changelog has a step for them.

Tests: `TestLifecycleRulesThatWouldBeMisappliedAreRefused`, `TestRulesThatWouldBeMisreadAreRefused`, `TestMisplacedNotificationFilterIsRefused`.
