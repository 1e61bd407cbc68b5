# Nodes near their connection limit never recover

Found by an independent model-run test at scale. Open.

**Symptom.** Six nodes shared one processor and had room for 608 connections each. 3,400 phones started together, and 13 to 26% of their
requests still failed after 60 to 90 s. With a high limit, all succeeded within 30 s.

**Cause.** Each dial evicts an idle connection, often another phone's only one. That phone dials up to four nodes, because they greet
late, so each eviction causes several more. Admission sees no queue, and does not limit the accepts.

**Test.** `TestPhonesRecoverNearTheConnectionLimit` in `test/bulk` has a tenth of the phones, in virtual time. About 12% of its reads
fail, and none with a limit of 4,000.
