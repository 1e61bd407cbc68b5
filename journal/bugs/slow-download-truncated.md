# A steady slow download lost its last bytes

Found by an independent model-run test of the S3 API.

**Symptom.** A client that read a 2 MiB object at 20 KB/s got 1,886,920 bytes.

**Cause.** Each write had 60 s, whatever the client received meanwhile. The last write waits until up to 2 MiB of earlier writes have
left the kernel. An inline body or a listing had one deadline for the whole response.

**Fix.** When a write's deadline expires, the socket asks TCP when it last sent data and last had an acknowledgement (`TCP_INFO`). The
write fails only if either was 60 s ago. Other systems than Linux keep the fixed deadline, and do not limit the unsent bytes either.

**Test.** `TestWriteTimesOutOnlyOnceClientStopsReceiving` in `internal/s3/httpconn`.
