package cli

import "github.com/spf13/cobra"

func newWorkloadCommands() []*cobra.Command { return nil }
