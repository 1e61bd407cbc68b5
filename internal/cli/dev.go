package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func newDevCommand() *cobra.Command {
	var options localcluster.Options
	cmd := &cobra.Command{
		Use:   "dev [-- SERVER_FLAG...]",
		Short: "Run a local cluster in the foreground, one process per node",
		Example: `  reelstore dev
  reelstore dev --nodes 12 --dir twelve-nodes --base-port 8400 -- --discard-grace 5s`,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for the servers follow --", arguments[0])
			}
			options.ServerArguments = arguments
			if localcluster.IsCreated(options.Directory) {
				// The defaults describe a new cluster. An existing one keeps its size and its ports.
				if !cmd.Flags().Changed("nodes") {
					options.NodeCount = 0
				}
				if !cmd.Flags().Changed("base-port") {
					options.BasePort = 0
				}
			}
			return runDevCluster(cmd, options)
		},
	}
	cmd.Flags().IntVar(&options.NodeCount, "nodes", 6, "`count` of nodes")
	cmd.Flags().StringVar(&options.Directory, "dir", ".reelstore", "`directory` for the data, the logs and cluster.json")
	cmd.Flags().IntVar(&options.BasePort, "base-port", 7400, "first `port`; each node takes three (native, S3, admin); 0 picks free ones")
	cmd.Flags().BoolVar(&options.IsPlaintext, "plaintext", false, "turn off TLS on the native protocol, for benchmarks")
	return cmd
}

func runDevCluster(cmd *cobra.Command, options localcluster.Options) error {
	options.OnExit = func(nodeID string, reason error) {
		printNote(cmd, "%s is down and is not restarted: %v", nodeID, reason)
	}
	cluster, err := localcluster.Start(cmd.Context(), options)
	if err != nil {
		return err
	}
	err = printResult(cmd, map[string]any{"cluster_file": cluster.FilePath, "nodes": cluster.File.Nodes}, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tZONE\tPID\tADDRESS\tS3\tCONSOLE")
		for _, node := range cluster.File.Nodes {
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\n", node.ID, node.Zone, node.PID, node.Address, node.S3Endpoint, node.AdminEndpoint)
		}
		fmt.Fprintf(w, "\nThe cluster is serving. The admin key for S3 and the console is in %s. Stop with Ctrl-C.\n", cluster.FilePath)
	})
	if err == nil {
		<-cmd.Context().Done()
	}
	return errors.Join(err, cluster.Close())
}
