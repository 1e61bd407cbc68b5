package client

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"

	"github.com/reelhouse/reelstore/internal/flow/congestion"
)

// clusterKey identifies a cluster and the route to it.
type clusterKey struct{ caCertificate, addresses string }

// congestionControllers maps a clusterKey to a weak.Pointer[congestion.Controller].
var congestionControllers sync.Map

// getCongestionController returns the controller that all clients of this process share for the cluster of options, since
// their packets wait in the same queues. It lasts until they have been garbage collected.
func getCongestionController(options *Options) *congestion.Controller {
	key := clusterKey{options.CACertificate, strings.Join(slices.Sorted(slices.Values(options.Addresses)), ",")}
	for created := new(congestion.Controller); ; {
		pointer, isLoaded := congestionControllers.LoadOrStore(key, weak.Make(created))
		if !isLoaded {
			runtime.AddCleanup(created, func(key clusterKey) { congestionControllers.CompareAndDelete(key, pointer) }, key)
			return created
		}
		if shared := pointer.(weak.Pointer[congestion.Controller]).Value(); shared != nil { //nolint:forcetypeassert // The map holds one type.
			return shared
		}
		congestionControllers.CompareAndDelete(key, pointer)
	}
}
