package storage

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/base/version"
)

// FormatVersion is the version that Open gives a new or earlier data directory. Versions 2 to 4 only add kinds of
// operation, records and trailing fields, so an earlier directory needs nothing but the new number, which keeps older builds out.
// From 4 on, it is a cluster version, and only RaiseFormatVersion goes beyond this one.
const FormatVersion = version.MinCluster

// checkFormatVersion returns an error unless this build can open a directory whose file fileName has formatVersion.
func checkFormatVersion(fileName string, formatVersion int) error {
	maxVersion := int(version.GetClusterRange().Max)
	if 1 <= formatVersion && formatVersion <= maxVersion {
		return nil
	}
	err := fmt.Errorf("%s has format version %d; this build supports versions 1 to %d", fileName, formatVersion, maxVersion)
	if formatVersion > maxVersion {
		return fmt.Errorf("%w. A node cannot roll back after `reelstore cluster upgrade finalize`: start a build with cluster version %d", err, formatVersion)
	}
	return err
}

// GetOpenedFormatVersion returns the format version with which Open has left the directory.
func (s *Store) GetOpenedFormatVersion() uint8 { return uint8(s.identity.FormatVersion) }

// RaiseFormatVersion durably keeps the builds out that do not support formatVersion.
func (s *Store) RaiseFormatVersion(formatVersion uint8) error {
	if err := checkFormatVersion("the request", int(formatVersion)); err != nil {
		return err
	}
	if err := s.beginRead(); err != nil {
		return err
	}
	defer s.endRead()
	return s.updateIdentityFiles(func(next *identityFile) { next.FormatVersion = max(next.FormatVersion, int(formatVersion)) })
}
