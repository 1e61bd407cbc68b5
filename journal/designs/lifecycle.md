# Lifecycle rules

## Problem

Nothing expired, and with versioning a bucket only grows. An expiry deletes without a user who could notice a mistake, so it must not remove a newer write or trust one clock.

## Options

Only the chosen options were built. The others were rejected by argument.

| question | option | result |
|---|---|---|
| What is the delete's condition? | The ETag | A user uploads identical bytes after the scan, and loses the new object. |
| | **The version of the key's entry, and the bucket's state version** | Also covers tags, promotions and removed rules. |
| What does a sweep read? | The local index | It must rebuild A6 from one copy, and read the quorum again for each key. |
| | **A quorum's listing of versions** | Twice the scanning, three times a day, and no second implementation. |
| How is a slow writer's clock kept from ageing an object? | A clock in every version reply | Costs every bucket on the hot path. |
| | Feed positions with times | A move resets them, so weekly moves would postpone a 30-day rule for good. |
| | **A sample of the sources' clocks per minute, only in buckets with rules** | Does not cover objects from before the first rule. |
| How do tests shorten a day? | A server flag | One node with that flag would expire everything early. |
| | **A linker variable** | No released binary has it. |
| When is an object due? | After exactly that many days | Built first. It deletes up to a day before Amazon S3 would, and fails three tests of ceph/s3-tests on `x-amz-expiration`. |
| | **At the next midnight** | A day's deletes fall into one sweep of each partition. |

Without either condition of B1, `TestChangeAfterListingStopsExpiry` fails. Without either half of B2, `TestOneWrongClockExpiresNothingEarly` does.
