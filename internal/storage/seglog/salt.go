package seglog

import "sort"

// SaltChange replaces the salt of the frames from Start on.
type SaltChange struct {
	Start Position
	Salt  uint64
}

// GetSalt returns the salt of the frame that contains position.
func (l *Log) GetSalt(position Position) uint64 {
	changeCount := sort.Search(len(l.SaltChanges), func(index int) bool { return l.SaltChanges[index].Start > position })
	if changeCount == 0 {
		return l.salt
	}
	return l.SaltChanges[changeCount-1].Salt
}
