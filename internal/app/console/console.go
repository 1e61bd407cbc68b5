// Package console serves the web console: embedded static pages, and a JSON API behind an admin login.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

//go:embed assets
var assets embed.FS

const (
	maxRequestSize = 16 << 10
	bucketPageSize = 50
	historyLimit   = 40
	busiestLimit   = 8
	replyTimeout   = time.Minute
	// contentSecurityPolicy allows no inline script or style, so that markup in a user's text could not run.
	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'"
)

// Admin is the part of adminapi.Client that the console uses.
type Admin interface {
	GetStatus(context.Context, adminapi.StatusRequest) (*adminapi.Status, error)
	ListBucketPage(context.Context, adminapi.BucketPageRequest) (*adminapi.Page[adminapi.BucketSummary], error)
	ShowBucket(context.Context, adminapi.ShowBucketRequest) (*adminapi.Bucket, error)
	MoveBucket(context.Context, adminapi.MoveRequest) (*adminapi.Change, error)
	StartSplit(context.Context, adminapi.SplitRequest) (*adminapi.SplitProgress, error)
	AbortMove(ctx context.Context, name string) (*adminapi.Change, error)
	DrainNode(context.Context, adminapi.DrainRequest) (*adminapi.DrainProgress, error)
	ListKeys(context.Context) ([]adminapi.Key, error)
	CreateKey(ctx context.Context, description string, rights map[string]adminapi.Right) (*adminapi.Key, error)
	RevokeKey(ctx context.Context, accessKey string) error
}

// Options configure New.
type Options struct {
	Admin   Admin
	Objects Objects
	// LookupAdminSecret returns the secret of accessKey, if that key exists and administers the cluster.
	LookupAdminSecret func(accessKey string) (secretKey string, isAdmin bool, err error)
	Logger            *slog.Logger
}

// Console is an http.Handler for the root of a site.
type Console struct {
	options  Options
	sessions sessionTable
	handler  http.Handler
}

// New returns a console.
func New(options Options) *Console {
	c := &Console{options: options}
	pages, _ := fs.Sub(assets, "assets") // The name is a valid path.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(pages))
	mux.HandleFunc("POST /api/login", c.serveLogin)
	mux.HandleFunc("POST /api/logout", c.serveLogout)

	admin := options.Admin
	registerQuery(c, mux, "status", func(r *http.Request) (any, error) {
		return admin.GetStatus(r.Context(), adminapi.StatusRequest{BusiestLimit: busiestLimit, BusiestNodeID: routing.NodeID(r.FormValue("node_id"))})
	})
	registerQuery(c, mux, "buckets", func(r *http.Request) (any, error) {
		return admin.ListBucketPage(r.Context(), adminapi.BucketPageRequest{Contains: r.FormValue("contains"), NodeID: routing.NodeID(r.FormValue("node_id")),
			PageRequest: adminapi.PageRequest{StartAfter: r.FormValue("start_after"), Limit: bucketPageSize}})
	})
	registerQuery(c, mux, "bucket", func(r *http.Request) (any, error) {
		return admin.ShowBucket(r.Context(), adminapi.ShowBucketRequest{Name: r.FormValue("name"), StartAt: r.FormValue("start_at"),
			PartitionLimit: 1, HistoryLimit: historyLimit})
	})
	registerQuery(c, mux, "partitions", func(r *http.Request) (any, error) {
		return admin.ShowBucket(r.Context(), adminapi.ShowBucketRequest{Name: r.FormValue("name")})
	})
	registerQuery(c, mux, "objects", c.listObjects)
	registerQuery(c, mux, "object", c.describeObject)
	mux.HandleFunc("GET /api/download", c.serveDownload)
	registerQuery(c, mux, "keys", func(r *http.Request) (any, error) { return admin.ListKeys(r.Context()) })
	registerAction(c, mux, "create-key", func(ctx context.Context, request adminapi.CreateKeyRequest) (*adminapi.Key, error) {
		return admin.CreateKey(ctx, request.Description, request.Rights)
	})
	registerAction(c, mux, "revoke-key", func(ctx context.Context, request adminapi.RevokeKeyRequest) (struct{}, error) {
		return struct{}{}, admin.RevokeKey(ctx, request.AccessKey)
	})
	registerAction(c, mux, "split", admin.StartSplit)
	registerAction(c, mux, "move", admin.MoveBucket)
	registerAction(c, mux, "drain", admin.DrainNode)
	registerAction(c, mux, "abort-move", func(ctx context.Context, request adminapi.BucketRequest) (*adminapi.Change, error) {
		return admin.AbortMove(ctx, request.Name)
	})
	c.handler = http.NewCrossOriginProtection().Handler(mux)
	return c
}

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	c.handler.ServeHTTP(w, r)
}

// registerQuery serves a read-only operation to admins.
func registerQuery(c *Console, mux *http.ServeMux, name string, query func(*http.Request) (any, error)) {
	mux.Handle("GET /api/"+name, c.requireSession(func(w http.ResponseWriter, r *http.Request, _ string) {
		reply, err := query(r)
		writeReply(w, reply, err)
	}))
}

// registerAction serves an operation that changes the cluster to admins, and logs who called it.
func registerAction[Request, Reply any](c *Console, mux *http.ServeMux, name string, action func(context.Context, Request) (Reply, error)) {
	mux.Handle("POST /api/"+name, c.requireSession(func(w http.ResponseWriter, r *http.Request, accessKey string) {
		var request Request
		if err := decodeRequest(w, r, &request); err != nil {
			writeReply(w, nil, err)
			return
		}
		// A move waits for as long as a split takes, so the write timeout covers only the reply. If the connection has
		// failed, so do these calls and the reply.
		controller := http.NewResponseController(w)
		_ = controller.SetWriteDeadline(time.Time{})
		reply, err := action(adminapi.WithAccessKey(r.Context(), accessKey), request)
		_ = controller.SetWriteDeadline(time.Now().Add(replyTimeout))
		c.options.Logger.Info("console action", "action", name, "access_key", accessKey, "request", request, "result", wire.GetCode(err).String())
		writeReply(w, reply, err)
	}))
}

// decodeRequest reads a JSON body. A form on another site cannot send that content type without a CORS preflight, which
// the console never grants.
func decodeRequest(w http.ResponseWriter, r *http.Request, request any) error {
	if r.Header.Get("Content-Type") != "application/json" {
		return wire.NewError(wire.CodeInvalid, "the content type must be application/json")
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(request); err != nil {
		return wire.NewError(wire.CodeInvalid, "malformed request body: %v", err)
	}
	return nil
}

func writeReply(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		w.WriteHeader(getHTTPStatus(wire.GetCode(err)))
		reply = map[string]string{"error": err.Error()}
	}
	_ = json.NewEncoder(w).Encode(reply) // It fails only if the browser has gone.
}

func getHTTPStatus(code wire.Code) int {
	switch code {
	case wire.CodeDenied:
		return http.StatusUnauthorized
	case wire.CodeInvalid:
		return http.StatusBadRequest
	case wire.CodeNoSuchBucket, wire.CodeNotFound:
		return http.StatusNotFound
	case wire.CodeConflict, wire.CodePreconditionFailed:
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}
