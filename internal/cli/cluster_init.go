package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func createSecret(cmd *cobra.Command, arguments []string) error {
	if err := server.CreateSecretFile(arguments[0]); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"secret_file": arguments[0]}, "wrote a new cluster secret to %s", arguments[0])
}

type initOptions struct {
	secretPath  string
	timeout     time.Duration
	isPlaintext bool
}

func (o *initOptions) addSecretFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.secretPath, "secret-file", "", "`file` that holds the cluster secret (required)")
	cmd.Flags().BoolVar(&o.isPlaintext, "plaintext", false, "the nodes run with --plaintext")
	requireFlag(cmd, "secret-file")
}

func newInitCommand() *cobra.Command {
	var options initOptions
	cmd := newCommand("init ADDRESS...", "Create the cluster from at least three nodes, and write the cluster file",
		func(cmd *cobra.Command, addresses []string) error { return initializeCluster(cmd, addresses, &options) })
	cmd.Long = `Create the cluster from the nodes at the given host:port addresses, and write the cluster file with an admin key.

If the secret file does not exist, init generates it. It then waits while you copy it to the nodes and start them.
Running init again is harmless: it issues no key, and an existing cluster file keeps its own.`
	cmd.Flags().DurationVar(&options.timeout, "timeout", 10*time.Minute, "how long to wait for the nodes")
	options.addSecretFlags(cmd)
	return cmd
}

func initializeCluster(cmd *cobra.Command, addresses []string, options *initOptions) error {
	if len(addresses) < routing.CopyCount {
		return fmt.Errorf("a cluster needs at least %d node addresses, separated by spaces; got %d", routing.CopyCount, len(addresses))
	}
	if err := validateAddresses(addresses); err != nil {
		return err
	}
	if err := server.CreateSecretFile(options.secretPath); err == nil {
		printNote(cmd, "wrote a new cluster secret to %s; start each node with a copy of it as --secret-file", options.secretPath)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	secrets, err := server.ReadSecretFile(options.secretPath)
	if err != nil {
		return err
	}
	path, _ := getClusterPath(cmd)
	existing, err := clusterfile.Load(path)
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || !strings.Contains(existing.CACertificate, secrets[0].GetCACertificate())) {
		return fmt.Errorf("%s exists and is not a file of this cluster; name another one with --cluster", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(cmd.Context(), options.timeout)
	defer cancel()
	reporter := newWaitReporter(cmd)
	file, isCreated, err := server.InitializeCluster(ctx, secrets, addresses, options.isPlaintext, func(reason error) {
		reporter.showProgress(0, "waiting for the nodes", reason.Error())
	})
	reporter.close()
	if err != nil && cmd.Context().Err() != nil {
		return errors.New("interrupted; run the same command again to finish the initialization")
	} else if err != nil {
		return err
	}
	keyLocation := "its admin key is in " + path
	switch {
	case existing != nil:
		file, keyLocation = existing, path+" keeps its access key"
		if err = refreshFile(cmd, file, path, addresses); wire.GetCode(err) == wire.CodeDenied {
			err = fmt.Errorf("the cluster is running, but does not accept the key in %s, which is unchanged; name a new file with --cluster: %w", path, err)
		}
	case file.AccessKey == "":
		err = errors.New("the cluster already exists, and its first admin key was revoked; `reelstore cluster recover-key` issues a new one")
	default:
		err = file.Save(path)
	}
	if err != nil {
		return err
	}
	outcome := "the cluster already exists"
	if isCreated {
		outcome = "created the cluster"
	}
	return printConfirmation(cmd, map[string]any{"created": isCreated, "cluster_file": path, "access_key": file.AccessKey, "node_count": len(file.Nodes)},
		"%s, with %d nodes; %s", outcome, len(file.Nodes), keyLocation)
}

func validateAddresses(addresses []string) error {
	for _, address := range addresses {
		if err := server.ValidateAddress(address); err != nil {
			return err
		}
	}
	return nil
}
