package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// metric describes one metric family. Its name omits the namespace.
type metric struct {
	name, kind, help string
	labels           []string
}

// parseMetrics returns the metrics that the Go files in directory define, sorted by name. It reads the source because a
// scrape omits the families that have no series yet.
func parseMetrics(directory string) (metrics []metric, err error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			metrics = append(metrics, findMetrics(declaration)...)
		}
	}
	slices.SortStableFunc(metrics, func(a, b metric) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(metrics, func(a, b metric) bool { return a.name == b.name }), nil
}

// findMetrics returns the metrics of the calls in declaration whose name and help are string literals.
func findMetrics(declaration ast.Decl) (metrics []metric) {
	for node := range ast.Preorder(declaration) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		literals := listStringLiterals(call)
		if len(literals) < 2 {
			continue
		}
		found := metric{name: strings.TrimPrefix(literals[0], "_"), help: literals[1]}
		switch function := getSelectorName(call.Fun); function {
		case "addGauge", "addCounter":
			found.kind = strings.TrimPrefix(function, "add")
		case "addGauges", "addCounters":
			found.kind, found.labels = strings.TrimSuffix(strings.TrimPrefix(function, "add"), "s"), listStringLiterals(call.Args[2])
		case "addSample":
			found.kind, found.labels = strings.TrimSuffix(getSelectorName(call.Args[0]), "Value"), listLabelNames(declaration)
		case "NewCounterVec", "NewGaugeVec", "NewHistogramVec":
			found.kind, found.labels = strings.TrimSuffix(strings.TrimPrefix(function, "New"), "Vec"), literals[2:]
		case "NewDesc": // Only histograms have no method of the type samples.
			found.kind, found.labels = "Histogram", literals[2:]
		default:
			continue
		}
		metrics = append(metrics, found)
	}
	return metrics
}

func getSelectorName(expression ast.Expr) string {
	if selector, isSelector := expression.(*ast.SelectorExpr); isSelector {
		return selector.Sel.Name
	}
	return ""
}

func listStringLiterals(root ast.Node) (values []string) {
	for node := range ast.Preorder(root) {
		if literal, isLiteral := node.(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
			value, _ := strconv.Unquote(literal.Value) // The parser has validated it.
			values = append(values, value)
		}
	}
	return values
}

// listLabelNames returns the keys of the first prometheus.Labels literal in declaration.
func listLabelNames(declaration ast.Decl) (names []string) {
	for node := range ast.Preorder(declaration) {
		if literal, isLiteral := node.(*ast.CompositeLit); isLiteral && getSelectorName(literal.Type) == "Labels" {
			for _, element := range literal.Elts {
				names = append(names, listStringLiterals(element.(*ast.KeyValueExpr).Key)...)
			}
			break
		}
	}
	return names
}

func formatMetrics(metrics []metric) string {
	var nodeRows, clusterRows strings.Builder
	for _, family := range metrics {
		rows, selector := &nodeRows, family.name
		if strings.HasPrefix(family.name, "cluster_") {
			rows = &clusterRows
		}
		if len(family.labels) > 0 {
			selector += "{" + strings.Join(family.labels, ",") + "}"
		}
		fmt.Fprintf(rows, "| `%s` | %s | %s |\n", selector, strings.ToLower(family.kind), formatSentence(family.help))
	}
	const header = "\n\n| Metric | Type | Meaning |\n|---|---|---|\n"
	return "\n## Metrics of a node" + header + nodeRows.String() + "\n## Metrics of the cluster" + header + clusterRows.String()
}
