package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/reelhouse/reelstore/internal/model/routing"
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
		index.addConfig(config.GetChosen(), verdict)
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
	checkOwners(index.configs, verdict)
	return index
}

// addConfig adds a chosen config and the child that it carries.
func (c *configIndex) addConfig(config *routing.Config, verdict *Verdict) {
	if first := c.configs[configKey{config.PartitionID, config.Version}]; first == nil {
		c.configs[configKey{config.PartitionID, config.Version}] = config
	} else if !first.IsEqual(config) {
		verdict.addViolation("one version has two configs: %s and %s", first, config)
	}
	if child := config.GetCarriedChild(); child != nil {
		c.addConfig(child, verdict)
	}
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

// hasLostKey reports whether the attempt's partition is known not to cover its key in version. It never will again.
func (c *configIndex) hasLostKey(attempt *Attempt, version uint64) bool {
	config := c.configs[configKey{attempt.PartitionID, version}]
	return config != nil && attempt.Key != "" && !config.Interval.ContainsKey(attempt.Key)
}

// isOutgoing reports whether that version of the attempt's partition is known, and has lost the key or has no source on
// the attempt's address that stays.
func (c *configIndex) isOutgoing(attempt *Attempt, version uint64) bool {
	config := c.configs[configKey{attempt.PartitionID, version}]
	return c.hasLostKey(attempt, version) || config != nil && !slices.ContainsFunc(config.Sources, func(source routing.Source) bool {
		return source.Address == attempt.Address && source.State != routing.StateLeaving
	})
}

// checkAttempt checks promise 3. The node handled the request under some version between the one that it is known to
// have reached before and the one in its reply. If it is outgoing in all of them, it had to refuse.
func (c *configIndex) checkAttempt(attempt *Attempt, result *Result) {
	verdict := &result.Verdicts[PromiseStaleClients]
	isLateStaleWrite := attempt.IsRedirected && attempt.ReplyVersion > attempt.NamedVersion &&
		(cmp.Or(attempt.ReplyPartitionID, attempt.PartitionID) != attempt.PartitionID || c.isOutgoing(attempt, attempt.ReplyVersion)) &&
		!c.isOutgoing(attempt, attempt.NamedVersion)
	if isLateStaleWrite {
		result.LateStaleWriteCount++
		verdict.CheckedCount++
	}
	lowestVersion := attempt.NamedVersion
	if report := c.findReport(copyKey{attempt.PartitionID, attempt.Address}, attempt.Start); report != nil {
		lowestVersion = max(lowestVersion, report.Config.Version)
	}
	for version := lowestVersion; version <= max(lowestVersion, attempt.ReplyVersion) && !c.hasLostKey(attempt, version); version++ {
		if !c.isOutgoing(attempt, version) {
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
