package s3

// isPeerClosed cannot tell on Windows, where the binary serves only as a client.
func isPeerClosed(uintptr) bool { return false }

// limitUnsentBytes is implemented only on Linux.
func limitUnsentBytes(uintptr) {}
