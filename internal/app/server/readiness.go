package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	firstWarningDelay     = 2 * time.Second
	warningInterval       = 30 * time.Second
	seedPingTimeout       = time.Second
)

func (s *server) serveReadiness(w http.ResponseWriter, request *http.Request) {
	check := s.node.CheckReadiness
	if request.URL.Query().Get("exclude") == "waiting" {
		check = s.node.CheckService
	}
	switch err := check(); {
	case s.isStopping.Load():
		http.Error(w, "shutting down", http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}

// reportReadiness logs when the node becomes ready, and until then what it waits for.
func (s *server) reportReadiness(ctx context.Context) {
	for nextWarning := time.Now().Add(firstWarningDelay); s.node.CheckReadiness() != nil; {
		if time.Now().After(nextWarning) {
			if err := s.checkBuildIsAccepted(ctx); err != nil {
				s.reportFailure(err)
				return
			}
			s.logger.Warn("not ready", "reason", s.diagnoseWait(ctx))
			nextWarning = time.Now().Add(warningInterval)
		}
		if clock.Sleep(ctx, readinessPollInterval) != nil {
			return
		}
	}
	s.logger.Info("ready")
	if reason := diagnoseRegistration(routing.NodeID(s.config.NodeID), s.node.Directory.Nodes.List()); reason != "" {
		s.logger.Warn("the cluster cannot use this node", "reason", reason)
	}
}

// diagnoseRegistration returns why the node called self will receive no copies although it is among nodes, or "".
func diagnoseRegistration(self routing.NodeID, nodes []*directory.NodeRecord) string {
	isRemote := func(node *directory.NodeRecord) bool {
		host, _, _ := net.SplitHostPort(node.Address)
		return !isLoopbackHost(host)
	}
	for _, node := range nodes {
		switch {
		case node.NodeID != self:
		case node.IsRemoved:
			return fmt.Sprintf("the ID %s was removed from the cluster; start with another --id and an empty --data-dir", self)
		case !isRemote(node) && slices.ContainsFunc(nodes, isRemote):
			return fmt.Sprintf("other machines cannot reach %s; set --address", node.Address)
		}
	}
	return ""
}

// diagnoseWait returns why the node is not ready.
func (s *server) diagnoseWait(ctx context.Context) string {
	if err := s.node.CheckReadiness(); err != nil && s.node.IsRegistered() {
		return err.Error()
	}
	if s.node.Directory.GetSystemConfig() != nil {
		return "the system bucket has not accepted this node's registration; see `reelstore cluster status`"
	}
	reason := "waiting for `reelstore cluster init`; to join an existing cluster, set --join"
	for _, seed := range s.config.Seeds {
		if seed == s.config.Address {
			continue
		}
		err := adminapi.Send(ctx, s.unprovenPool, seed, seedPingTimeout, adminapi.Envelope{Operation: adminapi.OperationPing}, nil, nil)
		switch {
		case err == nil:
			return fmt.Sprintf("%s answers and is in no cluster; waiting for `reelstore cluster init`", seed)
		case errors.Is(err, rpc.ErrUnauthenticated):
			return fmt.Sprintf("%s has another cluster secret than %s: %v", seed, s.config.SecretFile, err)
		}
		reason = fmt.Sprintf("no node of --join answers; %s: %v", seed, err)
	}
	return reason
}
