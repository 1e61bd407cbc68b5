package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A new node cannot register while the system bucket has no quorum. It announces itself to that bucket's sources instead,
// so that a forced recovery can rebuild the bucket on it.

const (
	operationAnnounceNode     = "node.announce"
	operationListUnregistered = "node.list-unregistered"

	announcementInterval = time.Second
	announcementLifetime = 5 * announcementInterval
)

// unregisteredNodes holds the recent announcements, by node ID.
type unregisteredNodes struct {
	mutex         sync.Mutex
	announcements map[routing.NodeID]announcement
}

type announcement struct {
	node       *placement.Node
	receivedAt time.Time
}

// announceSelf returns once this node is registered, or when ctx ends.
func (s *Service) announceSelf(ctx context.Context) {
	for clock.Sleep(ctx, clock.AddJitter(announcementInterval)) == nil {
		if _, isRegistered := s.options.Directory.Nodes.Get(string(s.options.Self.NodeID)); isRegistered {
			return
		}
		statistics := s.options.Store.GetStatistics()
		s.callSystemSources(ctx, operationAnnounceNode, &placement.Node{Destination: s.options.Self,
			SpareBytes: placement.ComputeSpareBytes(statistics.UsedBytes, statistics.FreeBytes)})
	}
}

func (s *Service) serveAnnouncement(_ context.Context, _ caller, node *placement.Node) ([]*placement.Node, error) {
	s.unregistered.mutex.Lock()
	defer s.unregistered.mutex.Unlock()
	if s.unregistered.announcements == nil {
		s.unregistered.announcements = map[routing.NodeID]announcement{}
	}
	s.unregistered.announcements[node.NodeID] = announcement{node, time.Now()}
	return nil, nil
}

func (s *Service) listAnnouncedNodes(context.Context, caller, *empty) (nodes []*placement.Node, _ error) {
	s.unregistered.mutex.Lock()
	defer s.unregistered.mutex.Unlock()
	for _, received := range s.unregistered.announcements {
		if time.Since(received.receivedAt) < announcementLifetime {
			nodes = append(nodes, received.node)
		}
	}
	return nodes, nil
}

// listUnregisteredNodes returns the running nodes that wait for their registration, ordered by ID.
func (s *Service) listUnregisteredNodes(ctx context.Context) []*placement.Node {
	nodes := slices.DeleteFunc(s.callSystemSources(ctx, operationListUnregistered, empty{}), func(node *placement.Node) bool {
		_, isRegistered := s.options.Directory.Nodes.Get(string(node.NodeID))
		return isRegistered
	})
	slices.SortFunc(nodes, func(left, right *placement.Node) int { return cmp.Compare(left.NodeID, right.NodeID) })
	return slices.CompactFunc(nodes, func(left, right *placement.Node) bool { return left.NodeID == right.NodeID })
}

// callSystemSources performs operation on each source of the system bucket, and concatenates the replies of those that answer.
func (s *Service) callSystemSources(ctx context.Context, operation string, request any) []*placement.Node {
	system := s.options.Directory.GetSystemConfig()
	if system == nil {
		return nil
	}
	replies := make([][]*placement.Node, len(system.Sources))
	var group sync.WaitGroup
	for index, source := range system.Sources {
		group.Go(func() {
			address := s.options.Addresses.Resolve(source.NodeID, source.Address)
			if err := s.callPeer(ctx, address, announcementInterval, adminapi.Envelope{Operation: operation}, request, &replies[index]); err != nil {
				s.options.Logger.Debug("a source of the system bucket did not answer", "node_id", source.NodeID, "operation", operation, "error", err)
			}
		})
	}
	group.Wait()
	return slices.Concat(replies...)
}
