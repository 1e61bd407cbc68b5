// Package cli implements the commands of the reelstore binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

// Run executes the command that arguments name and returns the exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "reelstore:", escapeMessage(err.Error()))
		if errors.Is(err, errUnsafeToStop) {
			return 2
		}
		return 1
	}
	return 0
}

// NewRootCommand returns the tree of all commands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "reelstore",
		Short:         "A replicated object store whose buckets move between servers without downtime",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().String("cluster", "", "cluster `file` (default $"+clusterfile.PathVariable+", else "+clusterfile.DefaultPath+")")
	root.PersistentFlags().Bool("json", false, "print the result as JSON")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddCommand(newDevCommand(), newServerCommand(), newVersionCommand(),
		newClusterCommand(), newNodeCommand(), newBucketCommand(), newKeyCommand(), newWebhookCommand(),
		newPutCommand(), newGetCommand(), newListCommand(), newStatCommand(), newRemoveCommand(), newTagCommand(), newRestoreCommand(), newWatchCommand())
	root.AddCommand(newWorkloadCommands()...)
	return root
}

// newCommand returns a command whose positional arguments follow from usage: NAME is required, [NAME] is optional, and
// NAME... repeats.
func newCommand(usage, summary string, run func(cmd *cobra.Command, arguments []string) error) *cobra.Command {
	parameters := strings.Fields(usage)[1:]
	requiredCount := len(parameters) - strings.Count(usage, " [")
	checkArguments := func(cmd *cobra.Command, arguments []string) error {
		if len(arguments) < requiredCount || len(arguments) > len(parameters) && !strings.HasSuffix(usage, "...") {
			return fmt.Errorf("wrong number of arguments (%d); usage: %s", len(arguments), cmd.UseLine())
		}
		return nil
	}
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: run}
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's default, it fails on an unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return fmt.Errorf("%s needs a subcommand\n\n%s", name, strings.TrimSpace(cmd.UsageString()))
	}}
	group.AddCommand(subcommands...)
	return group
}

func requireFlag(cmd *cobra.Command, name string) {
	if err := cmd.MarkFlagRequired(name); err != nil {
		panic(err) // The flag was not defined.
	}
}
