package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/reelhouse/reelstore/internal/routing"
)

type configKey struct {
	partitionID routing.PartitionID
	version     uint64
}

type copyKey struct {
	partitionID routing.PartitionID
	address     string
}

// configIndex holds every config seen, and what each copy had reported at any time.
type configIndex struct {
	configs map[configKey]*routing.Config
	// advances holds, in the order of their end, the reports by which a copy showed a new version or incarnation.
	advances  map[copyKey][]*ConfigReport
	allowance int64 // How far apart two instants must be for their order to be known.
}

// checkConfigs checks promise 4. A copy with a new incarnation may have an old or empty disk, so it starts afresh.
func checkConfigs(reports []ConfigReport, allowance int64, result *Result) *configIndex {
	verdict := &result.Verdicts[PromiseConfigOrder]
	index := &configIndex{configs: map[configKey]*routing.Config{}, advances: map[copyKey][]*ConfigReport{}, allowance: allowance}
	slices.SortStableFunc(reports, func(a, b ConfigReport) int { return cmp.Compare(a.End, b.End) })
	for position := range reports {
		report := &reports[position]
		config := &report.Config
		verdict.CheckedCount++
		if first := index.configs[configKey{config.PartitionID, config.Version}]; first == nil {
			index.configs[configKey{config.PartitionID, config.Version}] = config
		} else if !first.IsEqual(config) {
			verdict.addViolation("one version has two configs: %s and %s", first, config)
		}
		if report.NodeID == "" {
			continue
		}
		key := copyKey{config.PartitionID, report.Address}
		if earlier := index.findReport(key, report.Start); earlier != nil && earlier.NodeID == report.NodeID &&
			earlier.Incarnation == report.Incarnation && earlier.Config.Version > config.Version {
			verdict.addViolation("node %s reported %s at %s and then %s at %s", report.NodeID, &earlier.Config,
				formatTime(earlier.End), config, formatTime(report.Start))
		}
		if last := index.findReport(key, never); last == nil || last.NodeID != report.NodeID ||
			last.Incarnation != report.Incarnation || last.Config.Version < config.Version {
			index.advances[key] = append(index.advances[key], report)
		}
	}
	return index
}

// findReport returns the copy's last advance that had certainly ended before instant, or nil.
func (c *configIndex) findReport(key copyKey, instant int64) *ConfigReport {
	advances := c.advances[key]
	count := sort.Search(len(advances), func(index int) bool { return advances[index].End+c.allowance >= instant })
	if count == 0 {
		return nil
	}
	return advances[count-1]
}

// isOutgoing reports whether the config is known, and has no source on address that stays.
func (c *configIndex) isOutgoing(partitionID routing.PartitionID, version uint64, address string) bool {
	config := c.configs[configKey{partitionID, version}]
	return config != nil && !slices.ContainsFunc(config.Sources, func(source routing.Source) bool {
		return source.Address == address && source.State != routing.StateLeaving
	})
}

// checkAttempt checks promise 3. The node handled the request under some version between the one that it is known to
// have reached before and the one in its reply. If it is outgoing in all of them, it had to refuse.
func (c *configIndex) checkAttempt(attempt *Attempt, result *Result) {
	verdict := &result.Verdicts[PromiseStaleClients]
	isLateStaleWrite := attempt.IsRedirected && attempt.ReplyVersion > attempt.NamedVersion &&
		c.isOutgoing(attempt.PartitionID, attempt.ReplyVersion, attempt.Address) &&
		!c.isOutgoing(attempt.PartitionID, attempt.NamedVersion, attempt.Address)
	if isLateStaleWrite {
		result.LateStaleWriteCount++
		verdict.CheckedCount++
	}
	lowestVersion := attempt.NamedVersion
	if report := c.findReport(copyKey{attempt.PartitionID, attempt.Address}, attempt.Start); report != nil {
		lowestVersion = max(lowestVersion, report.Config.Version)
	}
	for version := lowestVersion; version <= max(lowestVersion, attempt.ReplyVersion); version++ {
		if !c.isOutgoing(attempt.PartitionID, version, attempt.Address) {
			return
		}
	}
	if !isLateStaleWrite {
		verdict.CheckedCount++
	}
	config := c.configs[configKey{attempt.PartitionID, lowestVersion}]
	if attempt.IsStored && !attempt.MayForward {
		verdict.addViolation("%s accepted a write that named version %d at %s, although it had %s", attempt.Address,
			attempt.NamedVersion, formatTime(attempt.Start), config)
	}
	if attempt.IsRedirected && attempt.ReplyVersion == 0 && attempt.NamedVersion < lowestVersion {
		verdict.addViolation("%s refused a write that named version %d at %s without handing over %s", attempt.Address,
			attempt.NamedVersion, formatTime(attempt.Start), config)
	}
}
