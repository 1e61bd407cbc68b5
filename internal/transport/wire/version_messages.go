package wire

import "sync"

// VersionMessages is reusable memory for the decoded messages of MethodVersions.
type VersionMessages struct {
	Request VersionsRequest
	Reply   VersionsReply
}

var versionMessages = sync.Pool{New: func() any { return new(VersionMessages) }}

// AcquireVersionMessages returns empty messages.
func AcquireVersionMessages() *VersionMessages { return versionMessages.Get().(*VersionMessages) }

// Release ends the use of m and its slices. Copies of their elements stay valid.
func (m *VersionMessages) Release() {
	clear(m.Request.Queries)
	clear(m.Reply.Answers) // The decoder would overwrite the config to which an answer still points.
	*m = VersionMessages{VersionsRequest{Queries: m.Request.Queries[:0]}, VersionsReply{Answers: m.Reply.Answers[:0]}}
	versionMessages.Put(m)
}
