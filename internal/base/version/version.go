// Package version identifies the running binary.
package version

import (
	"cmp"
	"runtime"
	"runtime/debug"
)

// release is set by the linker in release archives.
var release string

// Info describes a build.
type Info struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// ClusterVersions are those in which the build can run a node.
	ClusterVersions string `json:"cluster_versions"`
}

// GetInfo describes the running binary.
func GetInfo() Info {
	info := Info{Version: release, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, ClusterVersions: GetClusterRange().String()}
	if build, isFound := debug.ReadBuildInfo(); isFound {
		info.Version = cmp.Or(release, build.Main.Version)
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				info.Commit = setting.Value
			}
		}
	}
	return info
}
