package rpc

import "github.com/reelhouse/reelstore/internal/model/object"

// chunkReader checksums the body of a request in steps, as it arrives.
type chunkReader struct {
	checksums *object.BlockChecksums // While a body is partly read.
}

// readChunk fills the payload that frames has started, if p has a chunk. Otherwise it does nothing and returns nil.
// After errSuspended, another call resumes the frame.
func (r *chunkReader) readChunk(frames *frameReader, p *prefix) (checksums *object.BlockChecksums, err error) {
	if !isChunkSize(p.bodySize) || frames.payload == nil {
		return nil, nil
	}
	if r.checksums == nil {
		r.checksums = new(object.BlockChecksums)
	}
	for end := 0; end < len(frames.payload); {
		end = min(max(frames.position-prefixSize, p.headerSize)+object.ChecksumStepSize, len(frames.payload))
		if err := frames.fillBuffer(frames.payload[:end], prefixSize); err != nil {
			return nil, err
		}
		r.checksums.Extend(frames.payload[p.headerSize:end])
	}
	checksums, r.checksums = r.checksums, nil
	return checksums, nil
}
