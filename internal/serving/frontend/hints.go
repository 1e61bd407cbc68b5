package frontend

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// completeReply adds a newer config and hints to the result of an admitted request.
func (f *Frontend) completeReply(admitted admittedRequest, reply wire.Reply, err error) (wire.Reply, error) {
	status, config := &reply.Status, admitted.config
	if err != nil {
		failure := *wire.GetStatus(err) // The error may be shared.
		status, err = &failure, &failure
	}
	if status.Code == wire.CodeDenied {
		status.Config = nil // The principal has lost the right to see it.
		return reply, err
	}
	if admitted.isForwarded {
		config = f.getNewestConfig(admitted)
	}
	if status.Config.GetVersion() > config.Version {
		config = status.Config
	}
	status.Config, status.Hints = nil, nil
	if config.Version > admitted.namedVersion {
		status.Config = config
	}
	if config.Version >= admitted.namedVersion { // Otherwise the client would apply the indexes to other sources.
		status.Hints = f.createHints(config, admitted.isForwarded)
	}
	if admitted.grant.GetPrefix() != "" {
		return f.restrictReply(admitted, reply, err)
	}
	return reply, err
}

// createHints returns nil, which means that all is well, unless there is something to report.
func (f *Frontend) createHints(config *routing.Config, isForwarded bool) *wire.Hints {
	var hints wire.Hints
	if isForwarded {
		hints = f.options.Dispatcher.GetHints(config)
	}
	now, ownIndex := time.Now(), config.FindIndex(f.options.NodeID)
	avoided := f.options.Coordinator.Caller.SelectAvoided(config)
	for index := range f.options.Coordinator.Caller.SelectSilentCellmates(config, avoided).All() {
		f.options.Dispatcher.ReportSilentNode(config.Sources[index].Address, now)
	}
	hints.Unreachable, hints.SilentNodes = hints.Unreachable|avoided, f.options.Dispatcher.ListSilentNodes(now)
	if f.slowReports.isNodeSlow.Load() {
		hints.Unreachable |= routing.NewSet(ownIndex) | routing.NewSet(wire.SenderIndex)
	}
	hints.IsHedgeForbidden = hints.IsHedgeForbidden || f.options.Admission.ShouldDelayHedges()
	hints.IsCrowded = hints.IsCrowded || f.options.IsCrowded()
	hints.MayConnect = isForwarded && !hints.IsCrowded && config.Interval.IsWhole()
	if sample := f.balancer.SampleCacheNodes(config.PartitionID); len(sample) > 0 {
		hints.CacheAddresses = sample
	}
	var loads [routing.MaxSourceCount]uint8
	copy(loads[:], hints.Loads)
	if ownLoad := f.balancer.GetLoad(); ownIndex >= 0 && (ownLoad >= hotcache.NoticeableLoad || len(hints.CacheAddresses) > 0) {
		for index := range config.Sources {
			loads[index] = f.balancer.GetPeerLoad(config.Sources[index].Address, now)
		}
		loads[ownIndex] = ownLoad
	}
	hints.StealPercent = uint8(f.steal.percent.Load())
	if hints.Unreachable == 0 && hints.StealPercent == 0 && !hints.IsHedgeForbidden && !hints.IsCrowded && !hints.MayConnect && len(hints.CacheAddresses)+len(hints.SilentNodes) == 0 && loads == [routing.MaxSourceCount]uint8{} {
		return nil
	}
	return &wire.Hints{Unreachable: hints.Unreachable, IsHedgeForbidden: hints.IsHedgeForbidden, IsCrowded: hints.IsCrowded, MayConnect: hints.MayConnect,
		CacheAddresses: hints.CacheAddresses, SilentNodes: hints.SilentNodes, StealPercent: hints.StealPercent,
		Loads: append([]uint8(nil), loads[:len(config.Sources)]...)}
}
