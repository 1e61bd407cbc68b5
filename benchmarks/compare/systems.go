package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// system is a running store and the protocol through which it is measured.
type system struct {
	name     string
	protocol string
	target   workload.Target
	stop     func()
	dataSets [][]spec.BucketGroup // Those that have been preloaded.
}

// startSystem starts the system that name describes, with its data in a new directory.
func startSystem(ctx context.Context, settings *settings, name string) (*system, error) {
	directory, err := os.MkdirTemp(settings.directory, "system-")
	if err != nil {
		return nil, err
	}
	kind, binary, _ := strings.Cut(name, "=")
	started := &system{name: name, protocol: spec.ProtocolS3}
	group := &processGroup{programDirectory: settings.peerDirectory, directory: directory, cpuList: settings.serverCPUs}
	var peer endpoint
	switch kind {
	case "reelstore", "reelstore-tls", "reelstore-s3":
		return started, started.startReelstore(ctx, settings, kind, binary, directory)
	case "seaweedfs-s3":
		peer, err = startSeaweedFS(ctx, group)
	case seaweedVolumeProtocol:
		peer, err = startSeaweedFS(ctx, group)
		started.protocol, peer.urls = seaweedVolumeProtocol, seaweedVolumeURLs
	case "minio":
		peer, err = startMinIO(ctx, group)
	case "garage":
		peer, err = startGarage(ctx, group)
	default:
		err = fmt.Errorf("unknown system %q; see --help", kind)
	}
	if err != nil {
		group.stopProcesses()
		return nil, err
	}
	started.stop = group.stopProcesses
	started.target = workload.Target{Endpoints: peer.urls, AccessKey: peer.accessKey, SecretKey: peer.secretKey, ServerPIDs: group.listPIDs()}
	return started, nil
}

func (s *system) startReelstore(ctx context.Context, settings *settings, kind, binary, directory string) (err error) {
	if binary == "" {
		if binary, err = localcluster.BuildBinary(directory); err != nil {
			return err
		}
	}
	options := localcluster.Options{Binary: binary, Directory: directory, NodeCount: 3, IsPlaintext: kind != "reelstore-tls",
		ServerArguments: []string{"--cache-size", settings.cacheSize}, Environment: []string{fmt.Sprint("GOMAXPROCS=", settings.processorCount)}}
	for field := range strings.SplitSeq(settings.serverCPUs, ",") {
		cpu, err := strconv.Atoi(field)
		if err != nil {
			return fmt.Errorf("--server-cpus: %w", err)
		}
		options.CPUs = append(options.CPUs, cpu)
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	if kind != "reelstore-s3" {
		s.protocol = spec.ProtocolNative
	}
	s.target = workload.Target{Cluster: cluster.GetFile(), Local: cluster}
	s.stop = func() { _ = cluster.Destroy() } // The caller removes the directory anyway.
	return nil
}
