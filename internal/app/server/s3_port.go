package server

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/storage"
)

func (s *server) startS3(listener net.Listener, tlsConfig *tls.Config) {
	gateway := s3.NewServer(s3.Options{
		Dispatcher: s.node.Dispatcher, Directory: s.node.Directory, Admin: s.node.Admin, Admission: s.node.Admission, Notifications: s.node.Webhooks,
		TLS: tlsConfig, Domains: s.config.S3Domains, IsBehindProxy: s.config.IsBehindProxy, MaxConnections: s.config.MaxS3Connections,
		GetConnectionLimit: s.descriptors.getS3Limit, MemoryBudget: &s.memory,
		SourceReader: sourceReader{s.node.Directory, s.node.Expiry.Coordinator},
		// The system's temporary directory may be in memory.
		SpillDirectory: s.config.DataDirectory,
		GetSpillSpace:  func() int64 { return s.node.Store.GetSpareBytes(storage.ClassBody) },
		Logger:         s.logger, AuditLog: s.auditLog, OnRequest: s.requests.ObserveS3Request, OnBucketRequest: s.requests.Buckets.ObserveS3Request,
		SharedClocks: s.node.ClientClocks,
	})
	s.drainS3, s.descriptors.countS3Connections = gateway.Shutdown, gateway.CountConnections
	s.addCloser(gateway.Close)
	s.serveListener(listener, func(listener net.Listener) error { return gateway.Serve(listener.(*net.TCPListener)) })
}

// sweepUploads expires the abandoned multipart uploads of this node's partitions. Any gateway may have created them,
// so it runs also on a node without S3.
func (s *server) sweepUploads(ctx context.Context) {
	sweeper := multipart.NewSweeper(multipart.SweeperOptions{
		NodeID: routing.NodeID(s.config.NodeID), Dispatcher: s.node.Dispatcher, Store: s.node.Store, ListPartitions: s.node.Directory.ListPartitions,
		Logger: s.logger, Expiry: s.config.MultipartExpiry, ReadClockHistory: s.node.Expiry.Coordinator.ReadClockHistory,
	})
	sweeper.Run(ctx)
}
