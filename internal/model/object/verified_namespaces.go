package object

// VerifiedNamespaces are the hidden namespaces that the verification of a bucket compares, in ascending order. Listing them
// needs the admin right.
var VerifiedNamespaces = []string{HistoryPrefix, PartPrefix, UploadPrefix, ArchivePrefix}
