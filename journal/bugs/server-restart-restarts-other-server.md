# The restart of a server with many disks restarted another server's node

- **Script:** `maintenance/server-restart-restarts-other-server`, from an independent test of fbce5825.
- **Symptom:** requests to store-2 failed for up to 3 s during the planned restart of store-3, which had 12 disks.
- **Cause:** only zones took turns in the ranking of heartbeat partners, so all eight partners of store-2 were disks of store-3.
- **Fix:** the hosts of each zone take turns too.
- **Cost:** a small server is the partner of more nodes than before.
- **Test:** `TestPartnersSpreadOverHostsOfOneZone`.
