# A handover dropped open multipart uploads

Script `suspected/handover-drops-open-uploads`, from an independent test of fbce5825. Complete got 403 from the origin and 404 from the new primary.

**Cause.** The standby copied no records or parts of uploads.

**Fix.** A second watch copies them from the first promotion on, and the final round includes it. See [the design](../designs/uploads-in-handover.md).

**Cost.** From then on, the bytes of an upload cross the link as parts and again as the object. The first promotion also copies one tombstone for each earlier part. Both clusters need version 5.

**Test.** `TestHandoverCarriesOpenUploadsOver`, `TestHandoverSettlesDecidedUploads`, `TestForcedPromotionKeepsNoOutdatedUpload`, `TestHandoverUploadSeeds`.
