package seglog

import "bytes"

// FindFrameStart returns the position of the last valid frame header that ends at or before position and starts at most
// maxDistance bytes before it.
func (l *Log) FindFrameStart(position Position, maxDistance int64) (start Position, isFound bool) {
	buffer := make([]byte, searchWindowSize)
	lowest := max(position.GetOffset()-maxDistance, 0)
	for end := position.GetOffset(); end-lowest >= HeaderSize; {
		window := buffer[:min(searchWindowSize, end-lowest)]
		start = NewPosition(position.GetSegment(), end-int64(len(window)))
		if l.ReadAt(window, start) != nil {
			break
		}
		if header, isFound := l.findLastHeader(window, start); isFound {
			return header, true
		}
		end = start.GetOffset() + HeaderSize - 1
	}
	return 0, false
}

// findLastHeader searches forward, because bytes.LastIndex is not vectorized.
func (l *Log) findLastHeader(window []byte, start Position) (last Position, isFound bool) {
	for offset := 0; ; offset++ {
		distance := bytes.Index(window[offset:], []byte(frameMagic))
		if distance < 0 {
			return last, isFound
		}
		offset += distance
		if _, isValid := parseHeader(window[offset:], l.GetSalt(start+Position(offset)), start+Position(offset)); isValid {
			last, isFound = start+Position(offset), true
		}
	}
}
