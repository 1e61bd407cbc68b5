// Command docgen writes the references of the commands, the server's settings and the metrics. It replaces the text after
// the marker of each page, and keeps the text before it.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/reelhouse/reelstore/internal/cli"
)

//go:generate go run . ../../..

const marker = "<!-- `go generate ./internal/cli/docgen` writes the rest of this page. -->\n"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: docgen REPOSITORY_DIRECTORY")
	}
	if err := updatePages(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func updatePages(repositoryDirectory string) error {
	root := cli.NewRootCommand()
	server, _, err := root.Find([]string{"server"})
	if err != nil {
		return err
	}
	metrics, err := parseMetrics(filepath.Join(repositoryDirectory, "internal/app/metrics"))
	if err != nil {
		return err
	}
	for name, text := range map[string]string{
		"cli.md": formatCommands(root), "config.md": formatSettings(server), "metrics.md": formatMetrics(metrics),
	} {
		if err := replaceGeneratedText(filepath.Join(repositoryDirectory, "docs/reference", name), text); err != nil {
			return err
		}
	}
	return nil
}

func replaceGeneratedText(path, text string) error {
	page, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	introduction, _, hasMarker := strings.Cut(string(page), marker)
	if !hasMarker {
		return fmt.Errorf("%s lacks the line %q", path, marker)
	}
	return os.WriteFile(path, []byte(introduction+marker+text), 0o644)
}

var markdownEscaper = strings.NewReplacer("|", `\|`, "*", `\*`, "<", "&lt;", "$", `\$`, "\n\n", " ", "\n", " ")

// formatSentence returns a help text as Markdown, with an initial capital and a final period.
func formatSentence(help string) string {
	if help == "" {
		return ""
	}
	return markdownEscaper.Replace(strings.ToUpper(help[:1]) + strings.TrimSuffix(help[1:], ".") + ".")
}
