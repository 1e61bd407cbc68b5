package seglog

import (
	"bytes"
	"iter"

	"github.com/reelhouse/reelstore/internal/model/object"
)

const searchWindowSize = 64 << 10

// Frame is a frame whose header is valid.
type Frame struct {
	Header
	Metadata  []byte
	IsDamaged bool // The metadata is truncated or fails its checksum; Metadata is nil.
}

// IterateFrames yields every frame with a valid header from start to the end of its segment. It skips invalid bytes, so
// a frame that does not start at its predecessor's next position follows a gap. An error ends the iteration.
func (l *Log) IterateFrames(start Position) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		fileSize, err := l.GetFileSize(start.GetSegment())
		for position := start; err == nil; {
			var frame Frame
			var isFound bool
			if frame.Header, isFound, err = l.findHeader(position, fileSize); !isFound {
				break
			}
			if err = l.readMetadata(&frame, fileSize); err != nil {
				break
			}
			if !yield(frame, nil) || frame.IsLast || frame.GetEndOffset() >= fileSize {
				return
			}
			position = frame.GetNextPosition()
		}
		if err != nil {
			yield(Frame{}, err)
		}
	}
}

// findHeader returns the first valid header at or after position. If there is none and some bytes were unreadable, it
// returns their error, because they may have held frames.
func (l *Log) findHeader(position Position, fileSize int64) (header Header, isFound bool, lossErr error) {
	for windowSize := int64(HeaderSize); position.GetOffset()+HeaderSize <= fileSize; windowSize = searchWindowSize {
		window := make([]byte, min(windowSize, fileSize-position.GetOffset()))
		if err := l.ReadAt(window, position); IsDataLoss(err) {
			lossErr = err
		} else if err != nil {
			return Header{}, false, err
		}
		for offset := 0; ; offset++ {
			distance := bytes.Index(window[offset:], []byte(frameMagic))
			if distance < 0 {
				break
			}
			offset += distance
			if header, isValid := parseHeader(window[offset:], l.GetSalt(position+Position(offset)), position+Position(offset)); isValid {
				return header, true, nil
			}
		}
		position += Position(len(window) - HeaderSize + 1)
	}
	return Header{}, false, lossErr
}

func (l *Log) readMetadata(frame *Frame, fileSize int64) error {
	frame.IsDamaged = true
	if frame.GetEndOffset() > fileSize {
		return nil
	}
	metadata := make([]byte, frame.MetadataLength)
	err := l.ReadAt(metadata, frame.GetBodyEnd())
	if err != nil && !IsDataLoss(err) {
		return err
	}
	if err == nil && object.ComputeChecksum(metadata) == frame.metadataChecksum {
		frame.Metadata, frame.IsDamaged = metadata, false
	}
	return nil
}
