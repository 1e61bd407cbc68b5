# Transfers below 16 KiB fail on a slow link

Found by an independent model-run test of the [fixes for slow links](bug-transfers-on-slow-links.md). Open; no fix has been tried.

**How it showed.** At 2 Mbit/s, 7% of 40 concurrent loops of 7,000-byte gets failed with `ErrOverloaded`, and 8 to 13% of such puts. With 20,000 bytes none failed.

**Cause.** The client measures its link only on larger bodies. Its window therefore takes the link's queue for congestion, serves the newest request first, and the oldest starve.

**Test.** `TestRepeatedThumbnailTransfersDoNotStarveInTheWindow`, an expected failure.
