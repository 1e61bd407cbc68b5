package object

// VerifiedNamespaces are the hidden namespaces that the verification of a bucket compares, in ascending order. The read right
// allows listing them in one copy.
var VerifiedNamespaces = []string{HistoryPrefix, PartPrefix, UploadPrefix, ArchivePrefix}
