package cli

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func newRefreshCommand() *cobra.Command {
	cmd := newCommand("refresh [ADDRESS]...", "Write the current addresses of all nodes to the cluster file", func(cmd *cobra.Command, addresses []string) error {
		if err := validateAddresses(addresses); err != nil {
			return err
		}
		pool, file, err := openPool(cmd)
		if err != nil {
			return err
		}
		defer pool.Close()
		path, _ := getClusterPath(cmd)
		if err := saveAddresses(cmd, pool, file, path, slices.Concat(addresses, file.ListAddresses())); err != nil {
			return err
		}
		if err := saveCertificates(cmd, file, path); err != nil {
			return err
		}
		return printConfirmation(cmd, map[string]any{"cluster_file": path, "node_count": len(file.Nodes)}, "%s lists %d nodes", path, len(file.Nodes))
	})
	cmd.Long = `Write the current addresses of all nodes to the cluster file, which keeps its access key. Any key may do this.

If no node is still at an address in the file, pass the host:port address of one. With --secret-file, the file also gets
the CA certificates of the secrets in that file, as a rotation of the cluster secret needs.`
	addSecretFileFlag(cmd)
	return cmd
}

// saveCertificates makes the file at path trust exactly the secrets of --secret-file, if that is given.
func saveCertificates(cmd *cobra.Command, file *clusterfile.File, path string) error {
	secretPath, _ := cmd.Flags().GetString("secret-file")
	if secretPath == "" {
		return nil
	}
	secrets, err := server.ReadSecretFile(secretPath)
	if err != nil || file.CACertificate == secrets.GetCACertificates() {
		return err
	}
	file.CACertificate = secrets.GetCACertificates()
	return file.Save(path)
}

// refreshFile is saveAddresses with the key of file.
func refreshFile(cmd *cobra.Command, file *clusterfile.File, path string, addresses []string) error {
	pool, err := newPool(file)
	if err != nil {
		return err
	}
	defer pool.Close()
	return saveAddresses(cmd, pool, file, path, addresses)
}

// saveAddresses asks the nodes at addresses for all nodes, and saves file at path if they have changed.
func saveAddresses(cmd *cobra.Command, pool *rpc.Pool, file *clusterfile.File, path string, addresses []string) error {
	nodes, err := adminapi.NewClient(pool, addresses).ListAddresses(cmd.Context())
	if err != nil || !server.SetNodes(file, nodes) {
		return err
	}
	return file.Save(path)
}

func newRecoverKeyCommand() *cobra.Command {
	var options initOptions
	cmd := newCommand("recover-key ADDRESS...", "Issue a new admin key with the cluster secret, and write a new cluster file",
		func(cmd *cobra.Command, addresses []string) error { return recoverKey(cmd, addresses, &options) })
	options.addSecretFlags(cmd)
	return cmd
}

func recoverKey(cmd *cobra.Command, addresses []string, options *initOptions) error {
	path, _ := getClusterPath(cmd)
	secrets, err := server.ReadSecretFile(options.secretPath)
	if err = cmp.Or(validateAddresses(addresses), checkAbsent(path), err); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewOperatorCredentials(secrets...), IsPlaintext: options.isPlaintext, Dial: rpc.DialPriorityTCP})
	defer pool.Close()
	admin := adminapi.NewClient(pool, addresses)
	nodes, err := admin.ListAddresses(cmd.Context())
	if err != nil {
		return err
	}
	key, err := admin.CreateKey(cmd.Context(), "created by cluster recover-key", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightAdmin})
	if err != nil {
		return err
	}
	file := &clusterfile.File{AccessKey: key.AccessKey, SecretKey: key.SecretKey, CACertificate: secrets.GetCACertificates(), IsPlaintext: options.isPlaintext}
	server.SetNodes(file, nodes)
	if err := file.Save(path); err != nil {
		return revokeUndeliveredKey(cmd, admin, key, err)
	}
	return printConfirmation(cmd, map[string]any{"cluster_file": path, "access_key": key.AccessKey},
		"wrote the new admin key %s to %s; revoke the lost one with `reelstore key revoke`", key.AccessKey, path)
}
