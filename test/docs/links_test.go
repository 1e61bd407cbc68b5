// Package docs checks the repository's Markdown files.
package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestRelativeLinksResolve(t *testing.T) {
	problems, err := findBrokenLinks(os.DirFS("../.."))
	require.NoError(t, err)
	for _, problem := range problems {
		t.Error(problem)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	problems, err := findBrokenLinks(fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#the-get_all-call-v20) [b](docs/a.md#limits-1) [c](docs/) [d](https://example.com/x#y) `[e](code)`\n\n" +
			"| x |\n|---|\n| [f](docs/a.md#comment) |\n\n![g](missing.png) [h](../outside.md)")},
		"docs/a.md": {Data: []byte("# The `get_all` call, v2.0\n## Limits\n## Limits\n```\n# comment\n```\n[i](#limits) [j](#limits-2) [k](../README.md)")},
	})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{
		`README.md: link "docs/a.md#comment": docs/a.md has no such heading`,
		`README.md: link "missing.png": missing.png is not in the repository`,
		`README.md: link "../outside.md": ../outside.md is not in the repository`,
		`docs/a.md: link "#limits-2": docs/a.md has no such heading`,
	}, problems)
}

// page is the link destinations and the heading anchors of one Markdown file.
type page struct {
	destinations []string
	anchors      map[string]bool
}

// findBrokenLinks describes each relative link or image in the Markdown files of root that names a missing file or heading.
func findBrokenLinks(root fs.FS) (problems []string, err error) {
	pages := map[string]page{}
	err = fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		source, err := fs.ReadFile(root, name)
		pages[name] = parsePage(source)
		return err
	})
	for name, parsed := range pages {
		for _, destination := range parsed.destinations {
			if err := checkLink(root, pages, name, destination); err != nil {
				problems = append(problems, fmt.Sprintf("%s: link %q: %v", name, destination, err))
			}
		}
	}
	return problems, err
}

func checkLink(root fs.FS, pages map[string]page, pageName, destination string) error {
	link, err := url.Parse(destination)
	if err != nil || link.IsAbs() {
		return err
	}
	target := pageName
	if link.Path != "" {
		target = path.Join(path.Dir(pageName), link.Path)
	}
	if _, err := fs.Stat(root, target); err != nil {
		return fmt.Errorf("%s is not in the repository", target)
	}
	if linked, isPage := pages[target]; isPage && link.Fragment != "" && !linked.anchors[link.Fragment] {
		return fmt.Errorf("%s has no such heading", target)
	}
	return nil
}

func parsePage(source []byte) page {
	parsed := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visitNodes(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Link:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Image:
			parsed.destinations = append(parsed.destinations, string(node.Destination))
		case *ast.Heading:
			base := formatAnchor(node, source)
			anchor := base
			for suffix := 1; parsed.anchors[anchor]; suffix++ {
				anchor = fmt.Sprint(base, "-", suffix)
			}
			parsed.anchors[anchor] = true
		}
	})
	return parsed
}

var punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)

// formatAnchor follows GitHub: lower case, no punctuation, and a hyphen for each space.
func formatAnchor(heading *ast.Heading, source []byte) string {
	var title string
	visitNodes(heading, func(node ast.Node) {
		if part, isText := node.(*ast.Text); isText {
			title += string(part.Value(source))
		}
	})
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
}

func visitNodes(parent ast.Node, visit func(ast.Node)) {
	for child := parent.FirstChild(); child != nil; child = child.NextSibling() {
		visit(child)
		visitNodes(child, visit)
	}
}
