package object

// The high bits of Version.CASCount hold the epoch of the bucket's config (R7).

const (
	// lastWideEpoch is the last epoch with the wide step that stored versions use. Later epochs need a narrower one,
	// because they count seconds.
	lastWideEpoch = 1024
	// The number of values of CASCount in one epoch.
	wideCASCountStep   = 1 << 40
	narrowCASCountStep = 1 << 32
)

// ScaleEpoch returns where epoch starts in a counter that advances by wideStep for each of the first 1,024 epochs, and then by narrowStep.
func ScaleEpoch(epoch, wideStep, narrowStep uint64) uint64 {
	wideCount := min(epoch, lastWideEpoch)
	return wideCount*wideStep + (epoch-wideCount)*narrowStep
}

// GetEpoch returns the epoch under which R7 chose v, or 0.
func (v Version) GetEpoch() uint64 {
	wideCount := min(v.CASCount/wideCASCountStep, lastWideEpoch)
	return wideCount + (max(v.CASCount, lastWideEpoch*wideCASCountStep)-lastWideEpoch*wideCASCountStep)/narrowCASCountStep
}
