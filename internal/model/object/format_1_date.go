package object

// CorrectModifiedAt returns the time to report for the entry of key that stores version and modifiedAt. Disk format 1 stored the
// clock's nanoseconds, so a key's first write can look ambiguous. Format 2 stores the same fields for a write that is. The start
// of the next second is right for both, because no earlier content has that date.
func CorrectModifiedAt(key string, version Version, modifiedAt int64) int64 {
	mayBeFirstWrite := version == Version{CASCount: 1} || version.CASCount == 0 && version.Timestamp == uint64(modifiedAt)
	if mayBeFirstWrite && modifiedAt%microsecond == sharedSecondNanoseconds && !IsHiddenKey(key) {
		return modifiedAt - modifiedAt%second + second
	}
	return modifiedAt
}
