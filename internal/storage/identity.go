package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const maxDamageIncrement = 1 << 48

// The identity is stored twice, because the log cannot be read without its salt.
var identityFileNames = [...]string{"IDENTITY", "IDENTITY.copy"}

// Identity says which incarnation the node has, and which earlier ones its disk continues.
type Identity struct {
	Incarnation routing.Incarnation
	// Lineage lists the earlier incarnations since the disk was last lost, oldest first. A loss clears it.
	Lineage []IncarnationEnd
	// DamageCount rises whenever log records were lost to damage that could not be traced to entries, or may have
	// been, because the disk is a restored copy. It rises by a random amount, because a restore can reset it while
	// records with a later value remain in the log.
	DamageCount uint64
}

// IncarnationEnd is the last feed sequence of an earlier incarnation on this disk.
type IncarnationEnd struct {
	Incarnation routing.Incarnation
	Sequence    uint64
}

// GetIdentity returns the identity that Open determined.
func (s *Store) GetIdentity() Identity {
	identity := s.identity.Identity
	identity.Lineage = slices.Clone(identity.Lineage)
	return identity
}

// identityFile is stored as one line of JSON, followed by a line with its CRC32C.
type identityFile struct {
	FormatVersion int
	NodeID        routing.NodeID
	Salt          uint64
	Generation    uint64 // Rises with every write.
	// NeedsChunkCheck is set from untraced damage until markMissingChunks has finished.
	NeedsChunkCheck bool
	// UncheckedSegment is the newest segment at a start without a mark or with a lost disk, until finishBodyCheck has read it. Otherwise it is 0.
	UncheckedSegment seglog.SegmentID `json:",omitempty"`
	// HasSegmentList is false while the log has only counted its deleted segments, as in formats 1 and 2.
	HasSegmentList bool
	// EndPositions are the log positions at which the incarnations in Lineage ended. Formats 1 and 2 recorded none.
	EndPositions map[routing.Incarnation]seglog.Position `json:",omitempty"`
	// SaltChanges has one element for each such start. Salt applies before the first.
	SaltChanges []seglog.SaltChange `json:",omitempty"`
	Identity
	// foundFormatVersion is the format in which Open has found the directory. It is not stored.
	foundFormatVersion int
}

// GetProvenUpgrade returns the incarnation under which the disk ran last, if Open has found it in format 1 or 2 and at its mark.
// Otherwise it returns 0.
func (s *Store) GetProvenUpgrade() routing.Incarnation { return s.upgradedIncarnation }

// diskStanding is what start-up can conclude about the disk. No conclusion lets the node keep its incarnation, because a
// snapshot of the machine restores the mark too (R11).
type diskStanding string

const (
	diskAtMark       diskStanding = "unproven: at its mark"
	diskUnmarked     diskStanding = "unproven: no mark"
	diskEmpty        diskStanding = "lost: empty"
	diskContradicted diskStanding = "lost: contradicts the mark"
	diskDamaged      diskStanding = "lost: untraced damage"
)

// classifyDisk compares an intact disk, whose log ends at end, with the mark.
func (f *identityFile) classifyDisk(mark MarkValue, end seglog.Position) diskStanding {
	markedEnd, isEndKnown := f.EndPositions[mark.Incarnation]
	isContinued := slices.ContainsFunc(f.Lineage, func(end IncarnationEnd) bool { return end.Incarnation == mark.Incarnation })
	switch {
	case mark.NodeIDHash != hashNodeID(f.NodeID):
		return diskUnmarked
	case isContinued && (!isEndKnown || mark.Position <= uint64(markedEnd)): // The node has run with another mark, or none, since.
		return diskUnmarked
	case mark.Incarnation != f.Incarnation || mark.Position > uint64(end):
		return diskContradicted
	}
	return diskAtMark
}

// startIncarnation takes a new incarnation. end is where the previous one ended.
func (f *identityFile) startIncarnation(standing diskStanding, end checkpoint) {
	if standing == diskAtMark || standing == diskUnmarked {
		if f.EndPositions == nil {
			f.EndPositions = map[routing.Incarnation]seglog.Position{}
		}
		f.EndPositions[f.Incarnation] = end.position
		f.Lineage = append(f.Lineage, IncarnationEnd{f.Incarnation, end.sequence})
	} else {
		f.Lineage, f.EndPositions = nil, nil
	}
	f.Incarnation = routing.DrawID[routing.Incarnation]()
	if standing == diskDamaged || standing == diskContradicted {
		f.DamageCount += 1 + uint64(f.Incarnation)%maxDamageIncrement
		f.NeedsChunkCheck = f.NeedsChunkCheck || standing == diskDamaged
	}
}

// loadIdentity reads the newest valid copy, or creates an identity in memory if the directory is empty. It reports
// whether the copies must be written.
func (s *Store) loadIdentity() (needsSave bool, err error) {
	var generations []uint64
	for _, name := range identityFileNames {
		loaded, err := s.readIdentityFile(name)
		if err != nil {
			return false, err
		} else if loaded == nil {
			continue
		}
		if generations = append(generations, loaded.Generation); loaded.Generation > s.identity.Generation {
			s.identity = *loaded
		}
	}
	if len(generations) == 0 {
		if names, err := s.options.FS.List(s.getPath(logDirectoryName)); err != nil || len(names) > 0 {
			return false, errors.Join(err, fmt.Errorf("the directory has a log, but %s and %s are missing or damaged; "+
				"empty it to recover from the peers", identityFileNames[0], identityFileNames[1]))
		}
		s.identity = identityFile{FormatVersion: FormatVersion, NodeID: s.options.NodeID, Salt: rand.Uint64(), HasSegmentList: true}
	}
	if s.identity.NodeID != s.options.NodeID {
		return false, fmt.Errorf("the directory belongs to node %q, not to node %q", s.identity.NodeID, s.options.NodeID)
	}
	needsSave = len(generations) < 2 || generations[0] != generations[1] || s.identity.FormatVersion < FormatVersion
	s.identity.foundFormatVersion, s.identity.FormatVersion = s.identity.FormatVersion, max(s.identity.FormatVersion, FormatVersion)
	return needsSave, nil
}

// readIdentityFile returns nil if the file is missing or damaged.
func (s *Store) readIdentityFile(name string) (*identityFile, error) {
	file, err := s.options.FS.Open(s.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil && !seglog.IsDataLoss(err) {
		return nil, err
	}
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(content, appendChecksumLine(slices.Clone(line))) {
		s.options.Logger.Warn("identity file is damaged", "path", s.getPath(name))
		return nil, nil
	}
	var loaded identityFile
	err = json.Unmarshal(line, &loaded)
	if err := checkFormatVersion(name, loaded.FormatVersion); err != nil {
		return nil, err
	}
	return &loaded, err
}

func appendChecksumLine(line []byte) []byte {
	return fmt.Appendf(line, "\n%08x\n", object.ComputeChecksum(line))
}

// DeclareLost fails the store with cause. The next Open treats the disk as lost.
func (s *Store) DeclareLost(cause error) {
	s.declareLostOnce.Do(func() {
		if s.beginRead() != nil { // Another process may have the directory.
			return
		}
		defer s.endRead()
		s.options.Mark.Reset(MarkValue{NodeIDHash: hashNodeID(s.identity.NodeID)}) // It contradicts the disk even if the write fails.
		s.recordFailure(errors.Join(cause, s.updateIdentityFiles(func(next *identityFile) { next.startIncarnation(diskContradicted, checkpoint{}) })))
	})
}

// updateIdentityFiles changes the identity that the next Open finds. It keeps the changes of earlier calls.
func (s *Store) updateIdentityFiles(modify func(*identityFile)) error {
	s.nextIdentityMutex.Lock()
	defer s.nextIdentityMutex.Unlock()
	if s.nextIdentity == nil {
		s.nextIdentity = new(s.identity)
	}
	modify(s.nextIdentity)
	return s.writeIdentity(s.nextIdentity)
}

func (s *Store) saveIdentity() error { return s.writeIdentity(&s.identity) }

func (s *Store) writeIdentity(identity *identityFile) error {
	identity.Generation++
	line, err := json.Marshal(identity)
	for _, name := range identityFileNames {
		if err == nil {
			err = s.replaceFile(name, appendChecksumLine(slices.Clone(line)))
		}
	}
	if err != nil {
		return fmt.Errorf("save the identity: %w", err)
	}
	return seglog.SyncDirectory(s.options.FS, s.options.Directory)
}

func (s *Store) replaceFile(name string, content []byte) error {
	temporaryPath := s.getPath(name + ".tmp")
	file, err := s.getBallastFS().Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return s.getBallastFS().Rename(temporaryPath, s.getPath(name))
}
