package storage

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

const defaultSeedCount = 24

var seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds for the randomized tests")

const modelSourceCount = 3

// modelRow is an entry, or a chunk if entry is nil.
type modelRow struct {
	entry    *object.Entry
	chunk    object.ChunkID
	body     []byte
	sequence uint64
}

type modelKey struct {
	source routing.SourceID
	key    string // Of an entry, or the encoded ID of a chunk.
}

// model is the specification of the store's content.
type model struct {
	rows     map[modelKey]modelRow
	heads    map[routing.SourceID]uint64
	records  map[string]string
	sequence uint64
}

func (m *model) clone() *model {
	return &model{maps.Clone(m.rows), maps.Clone(m.heads), maps.Clone(m.records), m.sequence}
}

func (m *model) putRow(key modelKey, row modelRow) {
	m.sequence++
	row.sequence, m.heads[key.source] = m.sequence, m.sequence
	m.rows[key] = row
}

// applyRandomChange makes one change in both t and m, and returns an error if they disagree on its result.
func (m *model) applyRandomChange(t *Transaction, random *rand.Rand) error {
	key := modelKey{routing.SourceID(1 + random.IntN(modelSourceCount)), fmt.Sprintf("d%d/k%d", random.IntN(4), random.IntN(8))}
	if random.IntN(10) == 0 {
		key.key = object.HiddenPrefix + key.key
	}
	blobIndex := random.IntN(12)
	chunk, chunkBody := object.ChunkID{Blob: object.BlobID{byte(blobIndex)}}, generateBody(uint64(blobIndex), 500+blobIndex)
	chunkKey := modelKey{key.source, encodeChunkID(chunk)}
	timestamp := max(m.sequence+uint64(random.IntN(60)), 31) - 30
	switch choice := random.IntN(300); {
	case choice >= 200:
		return m.applyInstanceChange(t, key, timestamp, random)
	case choice < 90:
		body := generateBody(timestamp, random.IntN(3000))
		return m.putEntry(t, key, buildEntry(key.key, timestamp, body), body, true)
	case choice < 110:
		return m.putEntry(t, key, buildTombstone(key.key, timestamp), nil, true)
	case choice < 125:
		entry := buildLargeEntry(key.key, timestamp, object.Extent{Blob: chunk.Blob, Size: int64(len(chunkBody))})
		return m.putEntry(t, key, entry, nil, m.rows[chunkKey].sequence != 0)
	case choice < 140:
		if m.rows[chunkKey].sequence == 0 {
			m.putRow(chunkKey, modelRow{chunk: chunk, body: chunkBody})
		}
		_, err := t.PutChunk(key.source, chunk, object.ComputeChecksum(chunkBody), chunkBody)
		return err
	case choice < 170:
		delete(m.rows, key)
		return t.RemoveEntry(key.source, key.key)
	case choice < 185:
		m.records[key.key] = fmt.Sprint(timestamp)
		t.PutRecord(key.key, []byte(m.records[key.key]))
	case choice < 198:
		if value, err := t.GetRecord(key.key); err != nil || string(value) != m.records[key.key] {
			return errors.Join(err, fmt.Errorf("record %q is %q, expected %q", key.key, value, m.records[key.key]))
		}
		delete(m.records, key.key)
		t.DeleteRecord(key.key)
	default:
		maps.DeleteFunc(m.rows, func(other modelKey, _ modelRow) bool { return other.source == key.source })
		delete(m.heads, key.source)
		t.DropSource(key.source)
	}
	return nil
}

func (m *model) putEntry(t *Transaction, key modelKey, entry *object.Entry, body []byte, hasChunks bool) error {
	previous := m.rows[key].entry
	isExpected := hasChunks && (previous == nil || previous.Version.IsBelow(entry.Version))
	isApplied, err := t.PutEntry(key.source, entry, body)
	if _, isMissing := errors.AsType[*MissingChunksError](err); isMissing && !hasChunks {
		return nil
	} else if err != nil || isApplied != isExpected {
		return errors.Join(err, fmt.Errorf("PutEntry of %v: isApplied is %v, expected %v", key, isApplied, isExpected))
	}
	if isApplied {
		m.putEntryRow(key, entry, body)
	}
	return nil
}

// putEntryRow also removes the accepted values that entry supersedes.
func (m *model) putEntryRow(key modelKey, entry *object.Entry, body []byte) {
	m.putRow(key, modelRow{entry: entry, body: body})
	maps.DeleteFunc(m.rows, func(other modelKey, row modelRow) bool {
		objectKey, base, isInstance := object.ParseInstanceKey(other.key)
		return row.entry != nil && isInstance && other.source == key.source && objectKey == key.key && base.IsBelow(entry.Version)
	})
}

// applyInstanceChange accepts a value for the successor of the entry of key under ballot, or commits or removes that value.
func (m *model) applyInstanceChange(t *Transaction, key modelKey, ballot uint64, random *rand.Rand) error {
	base := cmp.Or(m.rows[key].entry, &object.Entry{}).Version
	base.CASCount += uint64(random.IntN(8) / 7) // A source that has missed a write accepts a later instance.
	instance := modelKey{key.source, object.FormatInstanceKey(key.key, base)}
	switch held, choice := m.rows[instance], random.IntN(10); {
	case held.entry != nil && choice == 0:
		delete(m.rows, instance)
		return t.RemoveEntry(instance.source, instance.key)
	case held.entry != nil && choice > 2:
		return m.commitAccepted(t, key, base, held.body)
	}
	body := generateBody(ballot, random.IntN(4)*random.IntN(1000))
	entry := buildEntry(instance.key, ballot, body)
	entry.IsTombstone = len(body) == 0
	if err := m.putEntry(t, instance, entry, body, true); err != nil || random.IntN(2) == 0 {
		return err
	}
	return m.commitAccepted(t, key, base, m.rows[instance].body)
}

func (m *model) commitAccepted(t *Transaction, key modelKey, base object.Version, body []byte) error {
	value := FindAccepted(t.GetAccepted(key.source, key.key), base)
	if value == nil {
		return fmt.Errorf("%v has no accepted value for base %v", key, base)
	}
	entry := value.GetEntry()
	_, err := t.PutEntry(key.source, &entry, nil)
	if errors.Is(err, ErrBodyRequired) {
		_, err = t.PutEntry(key.source, &entry, body)
	}
	m.putEntryRow(key, &entry, body)
	return err
}

// describeModel and describeStore produce equal lines if and only if the contents are equal.
func describeModel(m *model) (lines []string) {
	for key, value := range m.records {
		lines = append(lines, fmt.Sprintf("record %q %s", key, value))
	}
	for source := routing.SourceID(1); source <= modelSourceCount; source++ {
		var objectCount, byteCount int64
		for key, row := range m.rows {
			if key.source != source {
				continue
			}
			entry := cmp.Or(row.entry, &object.Entry{})
			lines = append(lines, describeFeedRow(source, FeedRow{row.sequence, entry.Key, entry.Version, row.chunk, int64(len(row.body))}, row.body))
			if row.entry != nil {
				lines = append(lines, fmt.Sprintf("scan %d %q %v %v %d", source, entry.Key, entry.Version, entry.IsTombstone, row.sequence))
			}
			if entry.IsLive() && !object.IsHiddenKey(entry.Key) {
				objectCount, byteCount = objectCount+1, byteCount+entry.Size
			}
		}
		lines = append(lines, fmt.Sprintf("summary %d %d %d %d", source, m.heads[source], objectCount, byteCount))
	}
	slices.Sort(lines)
	return lines
}

func describeFeedRow(source routing.SourceID, row FeedRow, body []byte) string {
	return fmt.Sprintf("feed %d %+v %08x", source, row, object.ComputeChecksum(body))
}

func describeStore(t testing.TB, store *Store) (lines []string) {
	require.NoError(t, store.ScanRecords("", func(key string, value []byte) error {
		lines = append(lines, fmt.Sprintf("record %q %s", key, value))
		return nil
	}))
	for source := routing.SourceID(1); source <= modelSourceCount; source++ {
		summary := store.GetSummary(source)
		for page, cursor := (FeedPage{}), uint64(0); !page.IsEnd; {
			var err error
			page, err = store.ReadFeed(source, cursor, 7)
			require.NoError(t, err)
			require.Equal(t, summary.Head, page.Head)
			for _, row := range page.Rows {
				require.Greater(t, row.Sequence, cursor)
				var body []byte
				if cursor = row.Sequence; row.Key == "" {
					body, err = store.ReadChunk(source, row.Chunk, object.Range{})
				} else {
					_, body, err = store.ReadEntry(source, row.Key, object.Range{})
				}
				require.NoError(t, err)
				lines = append(lines, describeFeedRow(source, row, body))
			}
		}
		rows, _, err := store.Scan(source, ScanOptions{IncludeTombstones: true, IncludeHidden: true})
		require.NoError(t, err)
		for _, row := range rows {
			lines = append(lines, fmt.Sprintf("scan %d %q %v %v %d", source, row.Key, row.Version, row.IsTombstone, row.Sequence))
		}
		lines = append(lines, fmt.Sprintf("summary %d %d %d %d", source, summary.Head, summary.ObjectCount, summary.ByteCount))
	}
	slices.Sort(lines)
	return lines
}

// modelRun drives a store and its model.
type modelRun struct {
	*fixture
	model  *model
	random *rand.Rand
}

func newModelRun(t *testing.T, seed uint64, configure ...func(*fixture)) *modelRun {
	configure = append(configure, func(f *fixture) {
		f.options.SegmentBytes, f.options.BlobLifetime = 12<<10, maxBlobLifetime
	})
	return &modelRun{
		fixture: newFixture(t, configure...), random: rand.New(rand.NewPCG(seed, 1)),
		model: &model{rows: map[modelKey]modelRow{}, heads: map[routing.SourceID]uint64{}, records: map[string]string{}},
	}
}

var errAborted = errors.New("transaction aborted by the test")

// runRandomUpdate returns the model after the transaction, which the store reaches unless there is an error.
func (r *modelRun) runRandomUpdate() (*model, error) {
	next := r.model.clone()
	err := r.Update(func(t *Transaction) error {
		for range 1 + r.random.IntN(6) {
			if err := next.applyRandomChange(t, r.random); err != nil {
				return err
			}
		}
		if r.random.IntN(10) == 0 {
			next = r.model
			return errAborted
		}
		return nil
	})
	if errors.Is(err, errAborted) {
		return next, nil
	}
	return next, err
}

func (r *modelRun) commitRandomUpdates(count int) {
	for range count {
		next, err := r.runRandomUpdate()
		require.NoError(r.t, err)
		r.model = next
	}
}

func (r *modelRun) requireModel() {
	r.t.Helper()
	require.Equal(r.t, strings.Join(describeModel(r.model), "\n"), strings.Join(describeStore(r.t, r.Store), "\n"))
}

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *testing.T) { run(t, seed) })
		})
	}
}

func TestStoreMatchesModelThroughCrashesCompactionAndRebuilds(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newModelRun(t, seed)
		identity, compactedCount := r.GetIdentity(), uint64(0)
		for range 30 {
			r.commitRandomUpdates(r.random.IntN(30))
			fingerprint := r.GetSummary(1).Fingerprint
			switch r.random.IntN(6) {
			case 0:
				r.crashStore(r.random.IntN(2)*50, r.random)
				r.openStore()
			case 1:
				r.rebuildIndex()
			case 2:
				time.Sleep(r.getRandomDelay())
			default:
				require.NoError(t, r.Compact(t.Context()))
				compactedCount += r.GetStatistics().CompactedSegmentCount
			}
			r.requireModel()
			require.Equal(t, fingerprint, r.GetSummary(1).Fingerprint)
		}
		r.rebuildIndex()
		requireContinuation(t, identity, r.GetIdentity())
		require.Positive(t, compactedCount)
	})
}

// getRandomDelay often ends at the instant at which background maintenance starts, so that it overlaps the next step.
func (r *modelRun) getRandomDelay() time.Duration {
	return time.Duration(r.random.IntN(100)) * time.Second
}
