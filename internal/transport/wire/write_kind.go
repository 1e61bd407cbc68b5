package wire

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
)

//go:generate go tool msgp -io=false -tests=false

// WriteKind tells a source what an entry would store, so that it can say beforehand whether it has the space.
type WriteKind uint8

const (
	// WriteNothing asks for no space.
	WriteNothing WriteKind = iota
	// WriteBody is an entry with an inline body, or a chunk.
	WriteBody
	// WriteReference is an entry whose body is in chunks that are stored already.
	WriteReference
	// WriteTombstone is a delete, the entry that deletes a version (A3), or the unsettled record that an Abort stores before its delete (R6).
	WriteTombstone
)

// GetWriteKind returns the kind of entry.
func GetWriteKind(entry *object.Entry) WriteKind {
	if state := entry.GetAttribute(object.VersionStateAttribute); state != "" && object.DecodeVersionState(state).IsRemoval {
		return WriteTombstone
	}
	return GetContentKind(entry)
}

// GetContentKind returns the kind of another write with the content of entry.
func GetContentKind(entry *object.Entry) WriteKind {
	switch {
	case entry.IsTombstone, object.IsUnsettledUploadMD5(entry.MD5) && strings.HasPrefix(entry.Key, object.UploadPrefix):
		return WriteTombstone
	case entry.IsInline():
		return WriteBody
	}
	return WriteReference
}
