package spec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Load reads, parses and validates the workload file at path.
func Load(path string) (*Workload, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload file: %w", err)
	}
	return Parse(path, document)
}

// Parse parses and validates a workload file. Errors start with fileName and the line.
func Parse(fileName string, document []byte) (*Workload, error) {
	if bytes.HasPrefix(document, []byte("\xff\xfe")) || bytes.HasPrefix(document, []byte("\xfe\xff")) {
		return nil, fmt.Errorf("%s:1: the file is encoded as UTF-16; save it as UTF-8", fileName)
	}
	document = bytes.TrimPrefix(document, []byte("\xef\xbb\xbf"))
	workload := &Workload{MinSuccessRate: defaultMinSuccessRate, MaxSendLag: NewDuration(DefaultMaxSendLag), // 0 is valid for both.
		Cluster: Cluster{HasAutomaticSplits: true}}
	err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(workload)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("%s:%d: unknown field %q", fileName, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return nil, fmt.Errorf("%s:%d: %s", fileName, line, strings.TrimPrefix(invalid.Error(), "toml: "))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	workload.setDefaults()
	if err := workload.Validate(); err != nil {
		invalid, _ := errors.AsType[*FieldError](err)
		return nil, fmt.Errorf("%s:%d: %w", fileName, findLine(document, invalid.Path), err)
	}
	return workload, nil
}

func (w *Workload) setDefaults() {
	w.Timeout.Duration = cmp.Or(w.Timeout.Duration, 3*time.Second)
	w.MaxOutstanding = cmp.Or(w.MaxOutstanding, 100_000)
	w.Cluster.NodeCount = cmp.Or(w.Cluster.NodeCount, 6)
	for index := range w.Buckets {
		group := &w.Buckets[index]
		group.Count, group.Share = cmp.Or(group.Count, 1), cmp.Or(group.Share, 1)
		group.PartitionCount, group.UploadKeys = cmp.Or(group.PartitionCount, 1), cmp.Or(group.UploadKeys, SequentialKeys)
		group.KeyPattern = cmp.Or(group.KeyPattern, "objects/{n}")
		group.Size.Distribution, group.Size.Sigma = cmp.Or(group.Size.Distribution, Fixed), cmp.Or(group.Size.Sigma, 0.8)
	}
	for index := range w.Clients {
		group := &w.Clients[index]
		group.Name, group.Share = cmp.Or(group.Name, fmt.Sprintf("clients %d", index+1)), cmp.Or(group.Share, 1)
		group.Protocol, group.Retry = cmp.Or(group.Protocol, ProtocolNative), cmp.Or(group.Retry, RetryBackoff)
		group.MaxConnections = cmp.Or(group.MaxConnections, 64)
		group.AttemptTimeout.Duration = cmp.Or(group.AttemptTimeout.Duration, w.Timeout.Duration)
		if len(group.VersionsBehind) == 0 {
			group.VersionsBehind = []int{1}
		}
	}
	for index := range w.Events {
		event := &w.Events[index]
		if event.Action == ActionSplit {
			event.PartitionCount = cmp.Or(event.PartitionCount, 2)
		}
		event.Name = cmp.Or(event.Name, strings.Join(strings.Fields(event.Action+" "+event.Node+" "+event.Bucket), " "))
	}
}

// findLine returns the line that sets the field at path, or else the line of its nearest ancestor, or 1.
func findLine(document []byte, path string) int {
	lines, tableCounts, table := map[string]int{}, map[string]int{}, ""
	var parser unstable.Parser
	for parser.Reset(document); parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		line := 0
		for keys := expression.Key(); keys.Next(); {
			parts, line = append(parts, string(keys.Node().Data)), parser.Shape(keys.Node().Raw).Start.Line
		}
		name := strings.Join(parts, ".")
		switch expression.Kind {
		case unstable.KeyValue:
			name = table + name
		case unstable.ArrayTable:
			tableCounts[name]++
			name = fmt.Sprintf("%s[%d]", name, tableCounts[name]-1)
			table = name + "."
		default:
			if count := tableCounts[parts[0]]; count > 0 {
				name = fmt.Sprintf("%s[%d]%s", parts[0], count-1, name[len(parts[0]):])
			}
			table = name + "."
		}
		lines[name] = line
	}
	for path != "" && lines[path] == 0 {
		path = path[:max(strings.LastIndexAny(path, ".["), 0)]
	}
	return max(lines[path], 1)
}
