package rpc

// Bodies of these sizes are pooled, in buffers whose capacity is a power of two.
const (
	minPooledBodySize = 1 << 9
	maxPooledBodyBits = 18
)

func isPooledBodySize(size int) bool {
	return size >= minPooledBodySize && size <= 1<<maxPooledBodyBits
}

// isChunkSize reports whether a response's body gets a Response.Buffer, from any Pool.
func isChunkSize(size int) bool { return size > 1<<maxPooledBodyBits && size <= 1<<20 }

// getResponseBuffer returns the buffer of a body that a frameReader with isCaller has read.
func getResponseBuffer(body []byte) BodyBuffer {
	if !isChunkSize(len(body)) {
		return BodyBuffer{}
	}
	return BodyBuffer{bytes: new(body)}
}

// ReleaseBody lets a later response reuse body, which must be a whole Response.Body from a Pool with ReusesBodies.
// Nobody may use body afterwards. The call is optional.
func ReleaseBody(body []byte) {
	if isPooledBodySize(len(body)) {
		(&BodyBuffer{bytes: &body}).Release()
	}
}
