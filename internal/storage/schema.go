package storage

import (
	"encoding/binary"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// First byte of an index key. Integers in keys are big-endian.
const (
	tableAccepted   = 'A' // sequence -> operation; see acceptedTable
	tableBundle     = 'B' // number -> see deferredRows
	tableCheckpoint = 'C' // -> checkpoint
	tableDamage     = 'D' // row key -> operation
	tableExpiry     = 'E' // time on the expiry clock, blob key -> source ID
	tableDropped    = 'G' // keyspace -> first key that has not been swept
	tableKeyspace   = 'K' // keyspace, subtable, key -> see below
	tableRemoval    = 'M' // segment, removal segment, row key, first and last holder -> operation
	tableRecord     = 'R' // key -> operation
	tableSource     = 'S' // source ID -> sourceState
	tableUsage      = 'U' // segment -> segmentUsage
)

// Subtables of a keyspace. Those from subtableChunk on hold operations.
const (
	subtableBlob      = 'B' // blob ID -> blobState
	subtableFeed      = 'F' // sequence -> see appendFeedRow
	subtableChunk     = 'c' // chunk ID
	subtableLive      = 'l' // key
	subtableTombstone = 't' // key
)

const (
	tableKeyLength       = 9
	subtableOffset       = tableKeyLength
	keyspacePrefixLength = subtableOffset + 1
	chunkKeyLength       = len(object.BlobID{}) + 4
)

func buildTableKey[ID ~uint64 | ~uint32](table byte, id ID) []byte {
	return appendTableKey(make([]byte, 0, tableKeyLength), table, id)
}

func appendTableKey[ID ~uint64 | ~uint32](buffer []byte, table byte, id ID) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, table), uint64(id))
}

func parseTableKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func appendKeyspaceKey(buffer []byte, keyspace uint64, subtable byte, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, tableKeyspace), keyspace)
	return append(append(buffer, subtable), key...)
}

func buildKeyspaceKey(keyspace uint64, subtable byte, key string) []byte {
	return appendKeyspaceKey(make([]byte, 0, keyspacePrefixLength+len(key)+8), keyspace, subtable, key)
}

func buildFeedKey(keyspace, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendKeyspaceKey(make([]byte, 0, keyspacePrefixLength+8), keyspace, subtableFeed, ""), sequence)
}

func parseFeedKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[keyspacePrefixLength:]) }

func buildBlobKey(keyspace uint64, blob object.BlobID) []byte {
	return buildKeyspaceKey(keyspace, subtableBlob, string(blob[:]))
}

func buildChunkKey(keyspace uint64, id object.ChunkID) []byte {
	return buildKeyspaceKey(keyspace, subtableChunk, encodeChunkID(id))
}

func buildRecordKey(key string) []byte { return append([]byte{tableRecord}, key...) }

// buildRowKey returns the key of the index row that o writes or removes.
func buildRowKey(o *operation) []byte {
	return appendRowKey(make([]byte, 0, keyspacePrefixLength+len(o.Entry.Key)), o)
}

func appendRowKey(buffer []byte, o *operation) []byte {
	switch {
	case o.Kind == kindRecord:
		return append(buffer, buildRecordKey(o.Entry.Key)...)
	case o.Kind == kindSource:
		return append(buffer, buildTableKey(tableKeyspace, o.Keyspace)...)
	case o.Kind == kindChunk:
		return appendKeyspaceKey(buffer, o.Keyspace, subtableChunk, o.Entry.Key)
	case o.Entry.IsTombstone:
		return appendKeyspaceKey(buffer, o.Keyspace, subtableTombstone, o.Entry.Key)
	}
	return appendKeyspaceKey(buffer, o.Keyspace, subtableLive, o.Entry.Key)
}

func buildDamageKey(o *operation) []byte { return append([]byte{tableDamage}, buildRowKey(o)...) }

func buildRemovalKey(o *operation) []byte {
	key := binary.BigEndian.AppendUint32(buildTableKey(tableRemoval, o.Position.GetSegment()), uint32(o.RemovalSegment))
	if key = append(key, buildRowKey(o)...); o.LastHolder == 0 { // As in formats 1 and 2.
		return key
	}
	// Two removals of one row key in one segment can cover different holders, and a rebuild may need both.
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, uint32(o.FirstHolder)), uint32(o.LastHolder))
}

// isOperationRow reports whether key belongs to an entry, chunk or record.
func isOperationRow(key []byte) bool {
	return key[0] == tableRecord || key[0] == tableKeyspace && key[subtableOffset] >= subtableChunk
}

// isEntryRow reports whether key belongs to a live entry or a tombstone.
func isEntryRow(key []byte) bool {
	return key[0] == tableKeyspace && key[subtableOffset] >= subtableLive
}

// computePrefixEnd returns the lowest key above every key that starts with prefix, whose first byte is below 0xFF.
func computePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return append(prefix[:length-1:length-1], prefix[length-1]+1)
}

func encodeChunkID(id object.ChunkID) string {
	return string(binary.BigEndian.AppendUint32(id.Blob[:], id.Index))
}

func decodeChunkID(key string) (id object.ChunkID) {
	id.Index = binary.BigEndian.Uint32([]byte(key[copy(id.Blob[:], key):]))
	return id
}

// encodeWords encodes the fixed-size index values, which are sequences of 64-bit integers.
func encodeWords(words ...uint64) []byte { return appendWords(make([]byte, 0, 8*len(words)), words...) }

func appendWords(encoded []byte, words ...uint64) []byte {
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return encoded
}

// decodeWord returns word number index of an encodeWords value, or 0 if value is too short, as an absent one is.
func decodeWord(value []byte, index int) uint64 {
	if len(value) < 8*index+8 {
		return 0
	}
	return binary.LittleEndian.Uint64(value[8*index:])
}

// checkpoint is written in every index batch: the index reflects exactly the log before position.
type checkpoint struct {
	position     seglog.Position
	sequence     uint64
	deletedCount uint32
}

// encode adds bundleCount to the salt, so that a version that does not read bundles rebuilds an index that has any.
func (c checkpoint) encode(salt uint64, bundleCount uint32) []byte {
	return encodeWords(salt+uint64(bundleCount), uint64(c.position), c.sequence, uint64(c.deletedCount), uint64(bundleCount), layoutAcceptedTable)
}

// layoutAcceptedTable marks the checkpoint of an index that has no accepted values among its entries, and counts the
// preceding uploads of each source.
const layoutAcceptedTable = 1

func decodeIndexLayout(checkpointValue []byte) uint64 { return decodeWord(checkpointValue, 5) }

func decodeCheckpoint(value []byte) (decoded checkpoint, salt uint64, bundleCount uint32) {
	decoded = checkpoint{seglog.Position(decodeWord(value, 1)), decodeWord(value, 2), uint32(decodeWord(value, 3))}
	return decoded, decodeWord(value, 0) - decodeWord(value, 4), uint32(decodeWord(value, 4))
}

// Summary describes the content of one source.
type Summary struct {
	Head uint64 // The last sequence assigned to the source.
	// Fingerprint is the sum of a hash of every (key, version) and chunk ID. Copies with equal content have equal ones.
	Fingerprint            [2]uint64
	ObjectCount, ByteCount int64 // Of live entries that are not hidden.
}

// sourceState is zero for a source that has no data.
type sourceState struct {
	Summary
	keyspace             uint64
	tombstoneCount       int64
	damagedChunkCount    int64
	unreferencedBytes    int64
	partBytes            int64 // Of open multipart uploads and archive rows. It omits the parts in a row that predates this field.
	lastDeletedAt        int64 // The highest ModifiedAt of an object's tombstone, with the same omission.
	precedingUploadCount int64 // Of the records for which object.MayPrecedeWrite holds.
}

func (s *sourceState) appendEncoding(buffer []byte) []byte {
	return appendWords(buffer, s.Head, s.Fingerprint[0], s.Fingerprint[1], uint64(s.ObjectCount), uint64(s.ByteCount),
		s.keyspace, uint64(s.tombstoneCount), uint64(s.damagedChunkCount), uint64(s.unreferencedBytes), uint64(s.partBytes), uint64(s.lastDeletedAt),
		uint64(s.precedingUploadCount))
}

func decodeSourceState(value []byte) sourceState {
	fingerprint := [2]uint64{decodeWord(value, 1), decodeWord(value, 2)}
	summary := Summary{decodeWord(value, 0), fingerprint, int64(decodeWord(value, 3)), int64(decodeWord(value, 4))}
	return sourceState{summary, decodeWord(value, 5), int64(decodeWord(value, 6)), int64(decodeWord(value, 7)), int64(decodeWord(value, 8)),
		int64(decodeWord(value, 9)), int64(decodeWord(value, 10)), int64(decodeWord(value, 11))}
}

// addRow adds an entry or chunk to the totals if sign is 1, and subtracts it if sign is -1.
func (s *sourceState) addRow(o *operation, sign int64) {
	var buffer [128]byte
	identity := append(buffer[:0], byte(o.Kind))
	for _, word := range [...]uint64{o.Entry.Version.Timestamp, o.Entry.Version.OperationID, o.Entry.Version.CASCount} {
		identity = binary.LittleEndian.AppendUint64(identity, word)
	}
	hash := xxh3.Hash128(append(identity, o.Entry.Key...))
	s.Fingerprint[0] += uint64(sign) * hash.Lo
	s.Fingerprint[1] += uint64(sign) * hash.Hi
	switch {
	case o.Kind == kindChunk && o.IsDamaged:
		s.damagedChunkCount += sign
	case o.Entry.IsTombstone:
		s.tombstoneCount += sign
		if !object.IsHiddenKey(o.Entry.Key) {
			s.lastDeletedAt = max(s.lastDeletedAt, o.Entry.ModifiedAt)
		}
	case o.Kind == kindEntry && !object.IsHiddenKey(o.Entry.Key):
		s.ObjectCount += sign
		s.ByteCount += sign * o.Entry.Size
	case o.Kind == kindEntry && (strings.HasPrefix(o.Entry.Key, object.PartPrefix) || strings.HasPrefix(o.Entry.Key, object.LegacyPartPrefix) ||
		strings.HasPrefix(o.Entry.Key, object.ArchivePrefix)):
		s.partBytes = max(s.partBytes+sign*o.Entry.Size, 0)
	case o.Kind == kindEntry && object.MayPrecedeWrite(&o.Entry):
		s.precedingUploadCount += sign
	}
}

// getSourceState returns the durable state of source. The result must not be modified.
func (s *Store) getSourceState(source routing.SourceID) *sourceState {
	if state := s.sources.Load(source); state != nil {
		return state
	}
	return &sourceState{}
}

// GetSummary returns the durable totals of source from memory. They are zero for a source that has no data.
func (s *Store) GetSummary(source routing.SourceID) Summary { return s.getSourceState(source).Summary }

// GetLastDeletedAt returns the highest ModifiedAt of the tombstones that source has stored, or 0.
func (s *Store) GetLastDeletedAt(source routing.SourceID) int64 {
	return s.getSourceState(source).lastDeletedAt
}

// HasPrecedingUploads reports whether source durably holds a record for which object.MayPrecedeWrite is true.
func (s *Store) HasPrecedingUploads(source routing.SourceID) bool {
	return s.getSourceState(source).precedingUploadCount != 0
}

// GetPartBytes returns the size of the parts of the open multipart uploads of source, and of its noncurrent versions.
func (s *Store) GetPartBytes(source routing.SourceID) int64 {
	return s.getSourceState(source).partBytes
}
