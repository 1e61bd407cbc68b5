# Multipart uploads in a handover

A handover [dropped open uploads](../bugs/handover-drops-open-uploads.md). The options were compared by reasoning; none was timed.

## Finding the records and parts

| Option | Result |
|---|---|
| Refuse the handover while an upload is open | A busy bucket could never be handed over. |
| List both buckets under the fence | The refusal grows with the parts, the completed records of the last hour, and a round trip for each partition. |
| Add them to the watch of the objects | Every standby would always receive the bytes of an upload twice, and existing cursors would have skipped the open uploads. |
| **A second watch, from the first promotion on** | Its round runs beside that of the objects, and has only the changes since the last one. It starts at the beginning of the feeds, so it copies the tombstones of earlier parts too. |

Skipping the tombstones of keys that the standby lacks was rejected: a second worker's late copy could then revive an aborted upload.

The watch continues after an aborted promotion, so that the standby lists no outdated upload. The two watches have no common order,
so a promotion without a handover deletes the copied records. Otherwise a record could say "completed" without its object.

## Decided uploads

A decided record holds a token of the origin, whose instance no write of the new primary competes in.

| Option | Result |
|---|---|
| Copy it as an open record | The fence can fall between the object's write and the record's. A retry would then write the object again, over a later write. |
| Convert the records between the commit and the opening | It needs a listing during the refusal, and a version that the origin cannot have used. |
| Write the token, as for a decision of an earlier disk format | For a new key, a conditional write on the upgrade base could succeed too. |
| **Never write it** | The coordinator refuses the token. The upload is completed if the key has that write or its receipt exists, and is reopened otherwise. No client has seen such a decision succeed. |
