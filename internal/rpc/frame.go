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
	kindThrottle  // A response that the caller repeats for similar requests; see Verdict.
	kindHeartbeat // From a server that owes responses, so that the caller can tell a slow call from a dead link.
)

const (
	prefixSize = 22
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
	timeout    time.Duration // What remained at sentAt of a request's timeout or of a throttle.
	sentAt     uint32        // The sender's monotonic clock in microseconds, modulo 2^32.
}

func (p *prefix) getPayloadSize() int { return p.headerSize + p.bodySize }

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
	return binary.BigEndian.AppendUint32(buffer, p.sentAt)
}

// frameReader parses frames from a stream.
type frameReader struct {
	stream  io.Reader
	scratch [max(prefixSize, HeaderPrefixSize)]byte
}

func (r *frameReader) readPrefix() (prefix, error) {
	encoded := r.scratch[:prefixSize]
	if _, err := io.ReadFull(r.stream, encoded); err != nil {
		return prefix{}, err
	}
	kind := frameKind(encoded[0] &^ retryFlag)
	headerSize, bodySize := binary.BigEndian.Uint32(encoded[6:]), binary.BigEndian.Uint32(encoded[10:])
	switch size := uint64(headerSize) + uint64(bodySize); {
	case kind < kindRequest || kind > kindHeartbeat:
		return prefix{}, fmt.Errorf("unknown frame kind %d", kind)
	case size > MaxFrameSize:
		return prefix{}, fmt.Errorf("frame has %d bytes; the limit is %d", size, MaxFrameSize)
	case kind == kindHeartbeat && size > 0:
		return prefix{}, fmt.Errorf("heartbeat has %d bytes, expected 0", size)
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
	}, nil
}

// readHeaderPrefix reads the start of the header without allocating. The result is valid until the next readPrefix.
func (r *frameReader) readHeaderPrefix(p *prefix) ([]byte, error) {
	headerPrefix := r.scratch[:min(p.headerSize, HeaderPrefixSize)]
	_, err := io.ReadFull(r.stream, headerPrefix)
	return headerPrefix, err
}

// readPayload reads the rest of a frame, of which headerPrefix is already consumed, into one new allocation.
func (r *frameReader) readPayload(p *prefix, headerPrefix []byte) (header, body []byte, err error) {
	payload := make([]byte, p.getPayloadSize())
	if _, err := io.ReadFull(r.stream, payload[copy(payload, headerPrefix):]); err != nil {
		return nil, nil, err
	}
	if p.bodySize > 0 {
		body = payload[p.headerSize:]
	}
	return payload[:p.headerSize:p.headerSize], body, nil
}

// discardPayload skips the rest of a frame, of which headerPrefix is already consumed.
func (r *frameReader) discardPayload(p *prefix, headerPrefix []byte) error {
	buffer := discardBuffers.get()
	defer discardBuffers.put(buffer)
	for remaining := p.getPayloadSize() - len(headerPrefix); remaining > 0; {
		count, err := io.ReadFull(r.stream, (*buffer)[:min(remaining, len(*buffer))])
		if err != nil {
			return err
		}
		remaining -= count
	}
	return nil
}
