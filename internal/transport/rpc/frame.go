package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	kindThrottle     // A response that the caller repeats for similar requests; see Verdict. If empty, it ends all throttles.
	kindHeartbeat    // From a server that owes responses, so that the caller can tell a slow call from a dead link. See also throttle_probe.go.
	kindIntroduction // See exchange.go.
)

const (
	prefixSize = 30
	// retryFlag is a bit of the kind byte. It marks a request as a retry, and limits a throttle to retries.
	retryFlag = 0x80
)

// prefix is the fixed-size start of a frame. The header and the body follow it.
type prefix struct {
	kind       frameKind
	method     Method // For kindThrottle, the scope size.
	isRetry    bool
	id         uint32
	headerSize int
	bodySize   int
	timeout    time.Duration // What remained at sentAt of a request's timeout or of a throttle. For a response, its pacing delay.
	sentAt     uint32        // The sender's monotonic clock in microseconds, modulo 2^32.
	recipient  Recipient
}

func (p *prefix) getPayloadSize() int { return p.headerSize + p.bodySize }

// isFromServer reports whether the frame is for the caller's side of a connection. A caller's heartbeat has a call's ID.
func (p *prefix) isFromServer() bool {
	return p.kind == kindResponse || p.kind == kindThrottle || p.kind == kindHeartbeat && p.id == 0
}

func (p *prefix) appendTo(buffer []byte) []byte {
	kind := byte(p.kind)
	if p.isRetry {
		kind |= retryFlag
	}
	buffer = append(buffer, kind, byte(p.method))
	buffer = binary.BigEndian.AppendUint32(buffer, p.id)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.headerSize))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.bodySize))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(min(p.timeout.Microseconds(), math.MaxUint32)))
	buffer = binary.BigEndian.AppendUint32(buffer, p.sentAt)
	buffer = binary.BigEndian.AppendUint32(buffer, p.recipient.ClusterID)
	return binary.BigEndian.AppendUint32(buffer, p.recipient.NodeHash)
}

// frameReader parses frames from a stream. After errSuspended, calling the same methods again resumes the frame.
type frameReader struct {
	stream       io.Reader
	scratch      [prefixSize + HeaderPrefixSize]byte
	payload      []byte // While it is partly read.
	pooledBody   []byte // While it is partly read. payload then holds only the header.
	reusesBodies bool
	position     int // Bytes of the current frame that have been read.
}

// fillBuffer completes destination, which holds the frame's bytes from offset.
func (r *frameReader) fillBuffer(destination []byte, offset int) error {
	for end := offset + len(destination); r.position < end; {
		count, err := r.stream.Read(destination[r.position-offset:])
		if r.position += count; err != nil && r.position < end {
			return err
		}
	}
	return nil
}

// readPrefix starts a frame, which readPayload or discardPayload ends.
func (r *frameReader) readPrefix() (prefix, error) {
	encoded := r.scratch[:prefixSize]
	if err := r.fillBuffer(encoded, 0); err != nil {
		return prefix{}, err
	}
	kind := frameKind(encoded[0] &^ retryFlag)
	headerSize, bodySize := binary.BigEndian.Uint32(encoded[6:]), binary.BigEndian.Uint32(encoded[10:])
	switch size := uint64(headerSize) + uint64(bodySize); {
	case kind < kindRequest || kind > kindIntroduction:
		return prefix{}, fmt.Errorf("unknown frame kind %d", kind)
	case size > MaxFrameSize:
		return prefix{}, fmt.Errorf("frame has %d bytes; the limit is %d", size, MaxFrameSize)
	case kind == kindHeartbeat && size > 0:
		return prefix{}, fmt.Errorf("heartbeat has %d bytes, expected 0", size)
	case kind == kindIntroduction && (headerSize != introductionSize || bodySize > 0):
		return prefix{}, fmt.Errorf("introduction has a header of %d bytes and a body of %d, expected %d and 0", headerSize, bodySize, introductionSize)
	}
	return prefix{
		kind:       kind,
		method:     Method(encoded[1]),
		isRetry:    encoded[0]&retryFlag != 0,
		id:         binary.BigEndian.Uint32(encoded[2:]),
		headerSize: int(headerSize),
		bodySize:   int(bodySize),
		timeout:    time.Duration(binary.BigEndian.Uint32(encoded[14:])) * time.Microsecond,
		sentAt:     binary.BigEndian.Uint32(encoded[18:]),
		recipient:  Recipient{binary.BigEndian.Uint32(encoded[22:]), binary.BigEndian.Uint32(encoded[26:])},
	}, nil
}

// readHeaderPrefix reads the start of the header without allocating. The result is valid until the next frame.
func (r *frameReader) readHeaderPrefix(p *prefix) ([]byte, error) {
	headerPrefix := r.scratch[prefixSize:][:min(p.headerSize, HeaderPrefixSize)]
	return headerPrefix, r.fillBuffer(headerPrefix, prefixSize)
}

// startPayload makes readPayload use payload, which has the size of the header plus the body.
func (r *frameReader) startPayload(payload []byte) {
	r.payload = payload
	copy(payload, r.scratch[prefixSize:r.position])
}

// readPayload reads the header and the body into one new allocation, unless startPayload has preceded it.
func (r *frameReader) readPayload(p *prefix) (header, body []byte, err error) {
	if r.payload == nil {
		if r.reusesBodies && isPooledBodySize(p.bodySize) || p.kind != kindRequest && isChunkSize(p.bodySize) {
			r.pooledBody = new(BodyBuffer).Allocate(p.bodySize)
		}
		r.startPayload(make([]byte, p.getPayloadSize()-len(r.pooledBody)))
	}
	payload, body := r.payload, r.pooledBody
	if err := r.fillBuffer(payload, prefixSize); err != nil {
		return nil, nil, err
	}
	if err := r.fillBuffer(body, prefixSize+len(payload)); err != nil {
		return nil, nil, err
	}
	if r.payload, r.pooledBody, r.position = nil, nil, 0; len(payload) > p.headerSize {
		body = payload[p.headerSize:]
	}
	return payload[:p.headerSize:p.headerSize], body, nil
}

// discardPayload skips the rest of a frame.
func (r *frameReader) discardPayload(p *prefix) error {
	buffer := discardBuffers.get()
	defer discardBuffers.put(buffer)
	for end := prefixSize + p.getPayloadSize(); r.position < end; {
		if err := r.fillBuffer((*buffer)[:min(end-r.position, len(*buffer))], r.position); err != nil {
			return err
		}
	}
	r.position = 0
	return nil
}
