package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// getClusterPath returns the path of the cluster file, and whether --cluster or the environment named it.
func getClusterPath(cmd *cobra.Command) (path string, isExplicit bool) {
	flagValue, _ := cmd.Flags().GetString("cluster")
	return clusterfile.ResolvePath(flagValue), flagValue != "" || os.Getenv(clusterfile.PathVariable) != ""
}

func loadClusterFile(cmd *cobra.Command) (*clusterfile.File, error) {
	path, _ := getClusterPath(cmd)
	file, err := clusterfile.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cluster file %s does not exist: pass --cluster FILE, set %s, or start a local cluster "+
			"with `reelstore dev`", path, clusterfile.PathVariable)
	}
	return file, err
}

// openPool returns a transport with the credential of the cluster file or with --secret-file, and the cluster file. The
// caller closes the pool.
func openPool(cmd *cobra.Command) (*rpc.Pool, *clusterfile.File, error) {
	file, err := loadClusterFile(cmd)
	if err != nil {
		return nil, nil, err
	}
	if secretPath, _ := cmd.Flags().GetString("secret-file"); secretPath != "" {
		secrets, err := server.ReadSecretFile(secretPath)
		if err != nil {
			return nil, nil, err
		}
		return rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewOperatorCredentials(secrets...), IsPlaintext: file.IsPlaintext, Dial: rpc.DialPriorityTCP}), file, nil
	}
	pool, err := newPool(file)
	return pool, file, err
}

func newPool(file *clusterfile.File) (*rpc.Pool, error) {
	options, err := file.NewPoolOptions()
	if err != nil {
		return nil, err
	}
	options.Dial = rpc.DialPriorityTCP
	return rpc.NewPool(options), nil
}

// adminAction is the body of a command that administers the cluster.
type adminAction func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error

// newAdminCommand returns a command that connects to the cluster and runs action.
func newAdminCommand(usage, summary string, action adminAction) *cobra.Command {
	cmd := newCommand(usage, summary, func(cmd *cobra.Command, arguments []string) error {
		pool, file, err := openPool(cmd)
		if err != nil {
			return err
		}
		defer pool.Close()
		return action(cmd, adminapi.NewClient(pool, file.ListAddresses()), arguments)
	})
	addSecretFileFlag(cmd)
	return cmd
}

func addSecretFileFlag(cmd *cobra.Command) {
	cmd.Flags().String("secret-file", "", "authenticate with the cluster secret in `file`, for a node that can confirm no access key")
}
