package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/console"
	"github.com/reelhouse/reelstore/internal/app/metrics"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	clusterScrapeTimeout = 8 * time.Second // Below Prometheus's default of 10 s.
	maxScrapeCount       = 4
	// adminClientTimeout ends a stalled request, which may hold one of maxScrapeCount. A profile adds its own duration.
	adminClientTimeout = time.Minute
	// measuredBucketCount is a third of the buckets that the metrics of the cluster name.
	measuredBucketCount = 100
)

// adminPort is the HTTP server for health checks, metrics, profiles and the console. It listens before the node has started.
type adminPort struct {
	*http.Server
	handler  atomic.Pointer[http.ServeMux] // Nil until the node has started.
	progress atomic.Pointer[string]
}

func newAdminPort(logger *slog.Logger) *adminPort {
	p := new(adminPort)
	p.setProgress("opening the data directory")
	p.Server = &http.Server{Handler: p, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ReadTimeout: adminClientTimeout, WriteTimeout: adminClientTimeout, ConnState: new(adminConnections).observeState,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	return p
}

func (p *adminPort) setProgress(progress string) { p.progress.Store(&progress) }

// ServeHTTP passes only /healthz during the start, so that a liveness probe does not kill a node that reads its log.
func (p *adminPort) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if handler := p.handler.Load(); handler != nil {
		handler.ServeHTTP(w, request)
	} else if request.URL.Path == "/healthz" {
		fmt.Fprintln(w, "starting:", *p.progress.Load())
	} else {
		http.Error(w, "starting: "+*p.progress.Load(), http.StatusServiceUnavailable)
	}
}

// newAdminHandler returns the routes of the admin port of a node that has started.
func (s *server) newAdminHandler() *http.ServeMux {
	admin := adminapi.NewClient(s.unprovenPool, []string{s.config.Address})
	site := console.New(console.Options{Admin: admin, Objects: s.node.Dispatcher, LookupAdminSecret: s.lookupAdminSecret, Logger: s.logger})

	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("/", site)
	mux.Handle("GET /debug/pprof/", site.RequireBasicAuth(profiles))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	registerMetrics(mux, site, "/metrics", s.requests, s.requests.Buckets.NewCollector(s.getBucketName),
		metrics.NewNodeCollector(s.node, s.rpcServer, s.peerPool), metrics.NewPacketCollector(s.config.Address),
		metrics.NewNetworkCollector(&s.traffic, s.peerPool, s.eventLoop), metrics.NewRuntimeCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerMetrics(mux, site, "/metrics/cluster", metrics.NewClusterCollector(func() (*adminapi.Status, error) {
		ctx, cancel := context.WithTimeout(context.Background(), clusterScrapeTimeout)
		defer cancel()
		return admin.GetStatus(ctx, adminapi.StatusRequest{BucketLimit: 1, UsageLimit: measuredBucketCount})
	}))
	return mux
}

// getBucketName returns "" unless partitionID belongs to a user's bucket.
func (s *server) getBucketName(partitionID routing.PartitionID) string {
	config := s.node.Directory.GetConfig(partitionID)
	if config == nil || partitionID == routing.SystemBucketID {
		return ""
	}
	return config.Name
}

// registerMetrics serves the families of sources at path. Those that name buckets are at path/buckets instead, and need an admin's key.
func registerMetrics(mux *http.ServeMux, site *console.Console, path string, sources ...prometheus.Collector) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(sources...)
	newHandler := func(namesBuckets bool) http.Handler {
		return promhttp.HandlerFor(metrics.SelectFamilies(registry, namesBuckets), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})
	}
	mux.Handle("GET "+path, newHandler(false))
	mux.Handle("GET "+path+"/buckets", site.RequireBasicAuth(newHandler(true)))
}

func (s *server) lookupAdminSecret(accessKey string) (secretKey string, isAdmin bool, err error) {
	key, err := s.node.LookupAccessKey(accessKey)
	if key == nil || !key.IsClusterAdmin() {
		return "", false, err
	}
	return key.Secret, true, nil
}
