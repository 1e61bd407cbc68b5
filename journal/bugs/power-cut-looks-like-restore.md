# A power cut during `key revoke` made intact disks count as restored

Found by an independent model-run test of restores.

**How it showed.** Two sources that were killed during a revocation refused a valid admin key after their reboot.

**Cause.** `RenewStamp` replaced the stamp file before the record of its ctime was durable.

**Fix.** It creates the stamp under the other of two names, records it, and then removes the previous one. That costs one unlink.

**Test.** `TestInterruptedRenewalOfStampIsNoCopy`.
