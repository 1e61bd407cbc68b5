package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Manage access keys",
		newKeyCreateCommand(),
		newKeyIssueCommand(),
		newAdminCommand("list", "List the access keys, without their secrets", listKeys),
		newAdminCommand("revoke ACCESS_KEY", "Revoke an access key on every node", revokeKey),
		newAdminCommand("confirm", "Accept the listed access keys again after a forced recovery of _system has suspended them", confirmKeys))
}

// rightsInOrder starts with the lowest right, so that the highest one given for a bucket is stored last.
var rightsInOrder = []adminapi.Right{adminapi.RightRead, adminapi.RightWrite, adminapi.RightAdmin}

func newKeyCreateCommand() *cobra.Command {
	var description, outputPath string
	cmd := newAdminCommand("create", "Create an access key and print its secret, once",
		func(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
			rights := make(map[string]adminapi.Right)
			for _, right := range rightsInOrder {
				bucketNames, _ := cmd.Flags().GetStringSlice(string(right))
				for _, bucketName := range bucketNames {
					rights[strings.TrimSpace(bucketName)] = right
				}
			}
			if len(rights) == 0 {
				return errors.New("a key needs a right: pass --read, --write or --admin with bucket names, or '*' for all")
			}
			if outputPath == "" && isSameFile(os.DevNull, cmd.OutOrStdout()) { // The Go runtime also opens it in place of a closed stream.
				return errors.New("standard output is closed or discarded, so the secret would be lost: pass --output FILE")
			}
			if err := checkAbsent(outputPath); err != nil {
				return err
			}
			key, err := admin.CreateKey(cmd.Context(), description, rights)
			if err != nil {
				return err
			}
			if err := deliverKey(cmd, key, outputPath); err != nil {
				return revokeUndeliveredKey(cmd, admin, key, err)
			}
			return nil
		})
	for _, right := range rightsInOrder {
		cmd.Flags().StringSlice(string(right), nil, "grant "+string(right)+" rights on these `buckets`, or on all with '*'")
	}
	cmd.Flags().StringVar(&description, "description", "", "`text` that says who uses the key")
	cmd.Flags().StringVar(&outputPath, "output", "", "also write a new cluster `file` that uses the key")
	return cmd
}

// deliverKey saves key at outputPath unless that is "", and prints it. The secret never goes to standard error, which
// is often logged, so a failure to print it is an error unless the file has it.
func deliverKey(cmd *cobra.Command, key *adminapi.Key, outputPath string) error {
	if outputPath != "" {
		if err := saveClientFile(cmd, key.AccessKey, key.SecretKey, "", outputPath); err != nil {
			return err
		}
	}
	defer catchBrokenPipes()()
	err := printResult(cmd, key, func(w io.Writer) {
		fmt.Fprintf(w, "access key:\t%s\nsecret key:\t%s\nrights:\t%s\n", key.AccessKey, key.SecretKey, describeRights(key))
	})
	if err != nil && outputPath != "" {
		printNote(cmd, "wrote access key %s to %s, but it could not be printed: %v", key.AccessKey, outputPath, err)
		return nil
	}
	return err
}

// revokeUndeliveredKey undoes the creation of a key whose secret could not be written, and returns the command's error.
func revokeUndeliveredKey(cmd *cobra.Command, admin *adminapi.Client, key *adminapi.Key, cause error) error {
	if err := admin.RevokeKey(cmd.Context(), key.AccessKey); err != nil {
		return fmt.Errorf("the secret of the new access key could not be written: %w; run `reelstore key revoke %s`, which has failed: %w", cause, key.AccessKey, err)
	}
	return fmt.Errorf("the secret of the new access key %s could not be written, so the key is revoked: %w", key.AccessKey, cause)
}

// saveClientFile writes a cluster file with the credentials, and only those facts about the nodes that a client needs.
func saveClientFile(cmd *cobra.Command, accessKey, secretKey, sessionToken, path string) error {
	file, err := loadClusterFile(cmd)
	if err != nil {
		return err
	}
	file.AccessKey, file.SecretKey, file.SessionToken = accessKey, secretKey, sessionToken
	for index, node := range file.Nodes {
		file.Nodes[index] = clusterfile.Node{ID: node.ID, Address: node.Address, Zone: node.Zone, S3Endpoint: node.S3Endpoint}
	}
	return file.Save(path)
}

func listKeys(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	keys, err := admin.ListKeys(cmd.Context())
	if err != nil {
		return err
	}
	return printResult(cmd, keys, func(w io.Writer) {
		fmt.Fprintln(w, "ACCESS KEY\tCREATED\tRIGHTS\tDESCRIPTION")
		for _, key := range keys {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", escapeText(key.AccessKey), formatTime(key.CreatedAt), describeRights(&key), escapeText(key.Description))
		}
	})
}

func describeRights(key *adminapi.Key) string {
	var descriptions []string
	for _, bucketName := range slices.Sorted(maps.Keys(key.Rights)) {
		description := bucketName + ":" + string(key.Rights[bucketName])
		if slices.Contains(key.EndedRights, bucketName) {
			description += "(ended)"
		}
		descriptions = append(descriptions, description)
	}
	return joinNames(descriptions)
}

func revokeKey(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.RevokeKey(cmd.Context(), arguments[0]); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"access_key": arguments[0], "revoked": true}, "revoked %s", escapeText(arguments[0]))
}

func confirmKeys(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	if err := admin.ConfirmKeys(cmd.Context()); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"confirmed": true}, "confirmed the access keys")
}

// checkAbsent returns an error if a file exists at path, so that a credential is never overwritten.
func checkAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; remove it or name another file", path)
	}
	return nil
}
