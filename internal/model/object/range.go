package object

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Range

// Range selects bytes of a body. The zero Range selects all of them.
type Range struct {
	Offset int64 // A negative offset selects the last -Offset bytes.
	Length int64 // 0 selects everything from Offset on.
}

// Resolve returns the half-open interval that r selects in a body of size bytes. The interval is empty if r starts at
// or after the end.
func (r Range) Resolve(size int64) (start, end int64) {
	if start = min(r.Offset, size); start < 0 {
		start = max(size+r.Offset, 0)
	}
	if r.Length <= 0 || r.Length > size-start {
		return start, size
	}
	return start, start + r.Length
}

// Slice returns the bytes of body that r selects.
func (r Range) Slice(body []byte) []byte {
	start, end := r.Resolve(int64(len(body)))
	return body[start:end]
}
