package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// VersionKind is the type of an operation on the versions of a key.
type VersionKind uint8

// Kinds of VersionOperation.
const (
	VersionAdd    VersionKind = iota // A put, or a delete that adds a marker.
	VersionRemove                    // The delete of Versions[0] by its ID.
	VersionTag                       // Versions[0] gets its Tags.
	VersionRead                      // A read or a listing.
)

// SeenVersion is what an operation has sent or received of one version.
type SeenVersion struct {
	ID      object.Version // Zero if a write has returned none.
	IsNull  bool
	Value   uint64 // Unique to its put, or 0 for a delete marker.
	Tags    string
	HasTags bool // Tags is known.
}

// VersionOperation is one call on a key of a bucket that has, or gets, versioning. Times are as in Operation.
type VersionOperation struct {
	Kind       VersionKind
	Key        string
	Start, End int64
	Outcome    Outcome
	// Versions is the one that a write concerns, or those that a read has returned, in their order.
	Versions []SeenVersion
	// A read claims that the key has no other version with an ID from Oldest to Newest. With IsNullOnly, no other null version.
	Oldest, Newest object.Version
	IsNullOnly     bool
}

// mayHaveEffect is false for a write that was refused.
func (o *VersionOperation) mayHaveEffect() bool {
	return o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown
}

// getLatestEffect returns the time by which a write has had any effect that it will have.
func (o *VersionOperation) getLatestEffect() int64 {
	if o.Outcome == OutcomeOK {
		return o.End
	}
	return math.MaxInt64
}

func (o *VersionOperation) findVersion(id object.Version) *SeenVersion {
	if index := slices.IndexFunc(o.Versions, func(seen SeenVersion) bool { return seen.ID == id }); index >= 0 {
		return &o.Versions[index]
	}
	return nil
}

// knownVersion is a version that a client has been shown.
type knownVersion struct {
	SeenVersion
	createdBy   int64 // The first end of an operation that has shown it.
	createdFrom int64 // The first start of a write that may have created it.
}

// CheckVersions returns every violation among operations: a version that is lost, has come back, has changed its content,
// is out of order, has outdated tags, or that no write may have created. Its time is quadratic in the operations of a key.
func CheckVersions(operations []VersionOperation) error {
	byKey := map[string][]*VersionOperation{}
	for index := range operations {
		if operation := &operations[index]; operation.Kind != VersionRead || operation.Outcome == OutcomeOK {
			byKey[operation.Key] = append(byKey[operation.Key], operation)
		}
	}
	var violations []error
	for key, operations := range byKey {
		checker := versionChecker{key: key, operations: operations, versions: map[object.Version]*knownVersion{}}
		checker.collectVersions()
		for _, version := range checker.versions {
			checker.checkOrigin(version)
			checker.checkLifetime(version)
			checker.checkTags(version)
		}
		violations = append(violations, checker.violations...)
	}
	return errors.Join(violations...)
}

type versionChecker struct {
	key        string
	operations []*VersionOperation
	versions   map[object.Version]*knownVersion
	violations []error
}

func (c *versionChecker) reportViolation(id object.Version, format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Errorf("version %s of key %q %s", id, c.key, fmt.Sprintf(format, arguments...)))
}

func (c *versionChecker) collectVersions() {
	for _, operation := range c.operations {
		if operation.Outcome != OutcomeOK || operation.Kind != VersionAdd && operation.Kind != VersionRead {
			continue
		}
		for index, seen := range operation.Versions {
			if index > 0 && !seen.ID.IsBelow(operation.Versions[index-1].ID) {
				c.reportViolation(seen.ID, "is repeated or out of order in the listing of %s", formatTime(operation.Start))
			}
			switch known := c.versions[seen.ID]; {
			case seen.ID.IsZero():
			case known == nil:
				c.versions[seen.ID] = &knownVersion{SeenVersion: seen, createdBy: operation.End}
			case known.Value != seen.Value || known.IsNull != seen.IsNull:
				c.reportViolation(seen.ID, "is both %+v and %+v", known.SeenVersion, seen)
			default:
				known.createdBy = min(known.createdBy, operation.End)
			}
		}
	}
}

// checkOrigin requires a write that may have created version, and that began before every later version existed.
func (c *versionChecker) checkOrigin(version *knownVersion) {
	earliestStart := int64(math.MaxInt64)
	for _, write := range c.operations {
		if write.Kind == VersionAdd && write.mayHaveEffect() && write.Versions[0].Value == version.Value &&
			(write.Versions[0].ID == version.ID || write.Versions[0].ID.IsZero()) {
			earliestStart = min(earliestStart, write.Start)
		}
	}
	if version.createdFrom = earliestStart; earliestStart > version.createdBy {
		c.reportViolation(version.ID, "has %s, which no accepted write had begun to store under that ID", formatValue(version.Value))
		return
	}
	for _, other := range c.versions {
		if version.ID.IsBelow(other.ID) && other.createdBy < earliestStart {
			c.reportViolation(version.ID, "is below version %s, which existed before its write began", other.ID)
		} else if version.ID.IsBelow(other.ID) && other.Value == version.Value && version.Value != 0 {
			c.reportViolation(version.ID, "and version %s come from one put", other.ID)
		}
	}
}

// checkLifetime requires that version exists from its creation until a delete or a later null version, and never again.
func (c *versionChecker) checkLifetime(version *knownVersion) {
	removableFrom, removedBy := c.findRemovalBounds(version)
	for _, read := range c.operations {
		isCovered := !version.ID.IsBelow(read.Oldest) && !read.Newest.IsBelow(version.ID) && (version.IsNull || !read.IsNullOnly)
		if read.Kind != VersionRead || read.Start <= version.createdBy || !isCovered || read.findVersion(version.ID) != nil {
			continue
		}
		if removedBy = min(removedBy, read.End); read.End < removableFrom {
			c.reportViolation(version.ID, "is lost: it existed by %s, and the read of %s lacks it", formatTime(version.createdBy), formatTime(read.Start))
		}
	}
	for _, read := range c.operations {
		if read.Kind == VersionRead && read.Start > removedBy && read.findVersion(version.ID) != nil {
			c.reportViolation(version.ID, "has come back: it was gone by %s, and the read of %s has it", formatTime(removedBy), formatTime(read.Start))
		}
	}
}

// findRemovalBounds returns the first time at which writes may have removed version, and the first by which they have.
func (c *versionChecker) findRemovalBounds(version *knownVersion) (removableFrom, removedBy int64) {
	removableFrom, removedBy = math.MaxInt64, math.MaxInt64
	for _, write := range c.operations {
		if write.Kind == VersionRead || !write.mayHaveEffect() {
			continue
		}
		written := write.Versions[0]
		mayBeLaterNull := written.ID.IsZero() && write.getLatestEffect() >= version.createdFrom || written.IsNull && version.ID.IsBelow(written.ID)
		if write.Kind == VersionRemove && written.ID == version.ID {
			if removableFrom = min(removableFrom, write.Start); write.Start > version.createdBy {
				removedBy = min(removedBy, write.getLatestEffect())
			}
		} else if write.Kind == VersionAdd && version.IsNull && mayBeLaterNull {
			removableFrom = min(removableFrom, write.Start)
		}
	}
	for _, other := range c.versions {
		if version.IsNull && other.IsNull && version.ID.IsBelow(other.ID) {
			removedBy = min(removedBy, other.createdBy)
		}
	}
	return removableFrom, removedBy
}

// checkTags requires that each read has tags that were written, and not replaced before it began. A version starts without tags.
func (c *versionChecker) checkTags(version *knownVersion) {
	writes := slices.DeleteFunc(slices.Clone(c.operations), func(write *VersionOperation) bool {
		return write.Kind != VersionTag || !write.mayHaveEffect() || write.Versions[0].ID != version.ID
	})
	for _, read := range c.operations {
		seen := read.findVersion(version.ID)
		if read.Kind != VersionRead || seen == nil || !seen.HasTags {
			continue
		}
		writtenBy := int64(math.MinInt64)
		if index := slices.IndexFunc(writes, func(write *VersionOperation) bool {
			return write.Versions[0].Tags == seen.Tags && write.Start <= read.End
		}); index >= 0 {
			writtenBy = writes[index].getLatestEffect()
		} else if seen.Tags != "" {
			c.reportViolation(version.ID, "has the tags %q, which no accepted write had begun to give it", seen.Tags)
		}
		if slices.ContainsFunc(writes, func(write *VersionOperation) bool {
			return write.Start > writtenBy && write.getLatestEffect() < read.Start
		}) {
			c.reportViolation(version.ID, "has the outdated tags %q in the read of %s", seen.Tags, formatTime(read.Start))
		}
	}
}
