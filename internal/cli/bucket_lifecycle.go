package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
)

func newLifecycleCommand() *cobra.Command {
	var path string
	var shouldClear bool
	cmd := newObjectCommand("lifecycle NAME", "Show or replace the rules by which a bucket's objects expire", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		if session.key != "" {
			return fmt.Errorf("the rules belong to a whole bucket; name the prefix %q in a rule", session.key)
		} else if !cmd.Flags().Changed("set") && !shouldClear {
			config, err := session.ReadState(cmd.Context(), session.bucket)
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(cmd.OutOrStdout()) // The output is an input for --set.
			encoder.SetIndent("", "  ")
			return encoder.Encode(append(lifecycle.Rules{}, lifecycle.Decode(config.Settings.Lifecycle)...))
		}
		request := adminapi.LifecycleRequest{Name: session.bucket}
		if !shouldClear {
			err := runUntilCancelled(cmd.Context(), func() (err error) {
				request.Rules, err = readRules(cmd.InOrStdin(), path)
				return err
			})
			if err != nil {
				return fmt.Errorf("--set %s: %w", path, err)
			}
		}
		if err := session.admin.SetLifecycle(cmd.Context(), request); err != nil {
			return err
		}
		return printConfirmation(cmd, map[string]any{"bucket": session.bucket, "rule_count": len(request.Rules)}, "%s has %d lifecycle rules", session.bucket, len(request.Rules))
	})
	cmd.Flags().StringVar(&path, "set", "", "replace all rules by the JSON array in `file`, or in standard input for -")
	cmd.Flags().BoolVar(&shouldClear, "clear", false, "remove all rules")
	cmd.MarkFlagsMutuallyExclusive("set", "clear")
	return cmd
}
