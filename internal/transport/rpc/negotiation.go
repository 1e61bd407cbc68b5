package rpc

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/base/version"
)

// The versions of Go clients and the command line. Nodes speak cluster versions instead, so that a change of the messages
// between them keeps clients working. Nodes of disk format 3 used client version 3 for each other.
const (
	minClientProtocolVersion = 3
	clientProtocolVersion    = 3
)

// The upper bits of a preamble's flags count the versions below its Version that the caller speaks too.
const (
	versionCountShift      = 4
	maxEarlierVersionCount = 1<<(8-versionCountShift) - 1
)

// getLocalVersions returns the versions that this program speaks on a connection from a node, or else from a client.
func getLocalVersions(isNode bool, bound *version.LowerBound) version.Range {
	if isNode {
		return bound.GetRange()
	}
	return version.Range{Min: minClientProtocolVersion, Max: clientProtocolVersion}
}

func (p *preamble) isFromNode() bool { return p.Flags&flagNode != 0 }

func (p *preamble) offerVersions(isNode bool, versions version.Range) {
	if isNode {
		p.Flags |= flagNode
	}
	p.Version, p.Flags = versions.Max, p.Flags|min(versions.Max-versions.Min, maxEarlierVersionCount)<<versionCountShift
}

func (p *preamble) getVersions() version.Range {
	return version.Range{Min: p.Version - min(p.Flags>>versionCountShift, p.Version), Max: p.Version}
}

// VersionError is the failure of a handshake whose sides have no version in common.
type VersionError struct {
	remoteRole string
	// A caller learns only the server's version that is nearest to its own.
	Remote, Local version.Range
}

// IsLocalOutdated reports whether this program is the side to upgrade.
func (e *VersionError) IsLocalOutdated() bool { return e.Remote.Min > e.Local.Max }

func (e *VersionError) Error() string {
	outdated := "the " + e.remoteRole
	if e.IsLocalOutdated() {
		outdated = "this program"
	}
	return fmt.Sprintf("the %s speaks protocol version %s, and this program version %s: upgrade %s", e.remoteRole, e.Remote, e.Local, outdated)
}
