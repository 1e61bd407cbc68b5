package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/cors"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// maxStoredCORSSize bounds the normalized document, which is part of the bucket's config and so of every redirect.
const maxStoredCORSSize = 16 << 10

// corsCache is a direct-mapped cache of parsed configurations, by bucket.
type corsCache [1024]atomic.Pointer[parsedCORS]

type parsedCORS struct {
	document      string
	configuration *cors.Configuration // nil if document is malformed.
}

// findRule returns nil unless the bucket has a rule that allows the request.
func (c *corsCache) findRule(config *routing.Config, origin, method, headers string) *cors.Rule {
	slot := &c[uint64(config.GetBucketID())%uint64(len(c))]
	parsed := slot.Load()
	if parsed == nil || parsed.document != config.Settings.CORS {
		parsed = &parsedCORS{document: config.Settings.CORS}
		parsed.configuration, _ = cors.Parse(parsed.document)
		slot.Store(parsed)
	}
	if parsed.configuration == nil {
		return nil
	}
	return parsed.configuration.FindRule(origin, method, headers)
}

// findCORSRule returns the rule that allows the request, and the method that it allows.
func (r *request) findCORSRule() (rule *cors.Rule, method string) {
	origin, method := r.Headers.Get("origin"), cmp.Or(r.Headers.Get("access-control-request-method"), r.Method)
	if origin == "" || r.config.Settings.CORS == "" {
		return nil, ""
	}
	return r.server.corsCache.findRule(r.config, origin, method, r.Headers.Get("access-control-request-headers")), method
}

// addCORSHeaders applies to every response about a bucket, so that a script can read errors too.
func (r *request) addCORSHeaders() {
	if r.bucket != "" && r.Headers.Has("origin") {
		if r.config == nil { // The request was refused before the lookup of its bucket.
			r.config = r.server.options.Directory.GetConfigByName(r.bucket)
		}
		if r.config != nil { // This node's copy of the directory may be older than the config that has served the request.
			r.config = r.server.options.Dispatcher.GetNewestState(r.config)
		}
	}
	if r.config == nil || r.config.Status == routing.StatusDeleted || r.config.Settings.CORS == "" {
		return
	}
	// Vary is sent without an Origin too; a cache would otherwise serve that response to a cross-origin request.
	r.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	rule, method := r.findCORSRule()
	if rule == nil {
		return
	}
	if slices.Contains(rule.AllowedOrigins, "*") {
		r.setHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.setHeader("Access-Control-Allow-Origin", r.Headers.Get("origin"))
		r.setHeader("Access-Control-Allow-Credentials", "true")
	}
	r.setHeader("Access-Control-Allow-Methods", method)
	if headers := r.Headers.Get("access-control-request-headers"); headers != "" {
		r.setHeader("Access-Control-Allow-Headers", headers)
	}
	if len(rule.ExposeHeaders) > 0 {
		r.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		r.setHeader("Access-Control-Max-Age", fmt.Sprint(*rule.MaxAgeSeconds))
	}
}

func (r *request) servePreflight() error {
	if r.Headers.Get("origin") == "" || r.Headers.Get("access-control-request-method") == "" {
		return s3error.New(s3error.BadRequest, "a preflight request needs Origin and Access-Control-Request-Method")
	}
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	if confirmed, err := r.fetchConfig(ctx, r.config); err == nil { // Otherwise a script could not read the 503 of its request.
		r.config = confirmed
	}
	if rule, _ := r.findCORSRule(); rule == nil {
		return s3error.New(s3error.AccessForbidden, "no CORS rule of bucket %q allows this origin, method and headers", r.bucket)
	}
	return nil
}

func (r *request) getBucketCORS() error {
	if err := r.refreshConfig(); err != nil {
		return err
	}
	if r.config.Settings.CORS == "" {
		return s3error.New(s3error.NoSuchCORSConfiguration, "bucket %q has no CORS configuration", r.bucket)
	}
	r.http.SetContentType("application/xml")
	r.http.SetBodyString(xmlDeclaration + r.config.Settings.CORS)
	return nil
}

func (r *request) putBucketCORS() error {
	text, err := r.readBody(maxSettingsXMLSize)
	if err != nil {
		return err
	}
	configuration, err := cors.Parse(string(text))
	if err != nil {
		return err
	}
	if text, err = xml.Marshal(configuration); err != nil {
		return err
	}
	if len(text) > maxStoredCORSSize {
		return s3error.New(s3error.MaxMessageLengthExceeded, "the CORS rules have %d bytes; the limit is %d", len(text), maxStoredCORSSize)
	}
	return r.updateSettings(func(settings *routing.Settings) { settings.CORS = string(text) })
}

func (r *request) deleteBucketCORS() error {
	if err := r.updateSettings(func(settings *routing.Settings) { settings.CORS = "" }); err != nil {
		return err
	}
	return r.writeNoContent()
}
