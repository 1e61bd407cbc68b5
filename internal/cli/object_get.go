package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func newGetCommand() *cobra.Command {
	var selected object.Range
	var versionID versionIDFlag
	cmd := newObjectCommand("get BUCKET/KEY [FILE]", "Download an object to a file, or to standard output",
		func(cmd *cobra.Command, session *objectSession, arguments []string) error {
			if cmd.Flags().Changed("length") && selected.Length <= 0 {
				return fmt.Errorf("--length %d is not positive", selected.Length)
			}
			found, err := session.GetByVersionID(cmd.Context(), session.bucket, session.key, string(versionID), dispatch.GetOptions{Range: selected})
			if err != nil {
				return err
			}
			start, end := selected.Resolve(found.Entry.Size)
			if selected.Offset > 0 && start == end {
				return fmt.Errorf("--offset %d is beyond the object's %d bytes", selected.Offset, found.Entry.Size)
			}
			download := func(output io.Writer) error {
				body := session.OpenBody(cmd.Context(), found, selected)
				defer body.Close()
				return copyWithProgress(cmd, output, body, end-start)
			}
			if len(arguments) == 0 || arguments[0] == standardStream || isSameFile(arguments[0], cmd.OutOrStdout()) {
				return runUntilCancelled(cmd.Context(), func() error { return download(cmd.OutOrStdout()) })
			}
			if err := replaceFile(cmd.Context(), arguments[0], download); err != nil {
				return err
			}
			return printConfirmation(cmd, describeEntry(session.bucket, &found.Entry), "wrote %s to %s", formatBytes(end-start), escapeText(arguments[0]))
		})
	cmd.Flags().Int64Var(&selected.Offset, "offset", 0, "first `byte` to read; a negative value counts from the end")
	cmd.Flags().Int64Var(&selected.Length, "length", 0, "`count` of bytes to read (default: up to the end)")
	addVersionIDFlag(cmd, &versionID, "read this version instead of the current one")
	return cmd
}

// isSameFile reports whether path names the file that output writes, as /dev/stdout does.
func isSameFile(path string, output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	pathInfo, pathErr := os.Stat(path)
	outputInfo, outputErr := file.Stat()
	return pathErr == nil && outputErr == nil && os.SameFile(pathInfo, outputInfo)
}

func copyWithProgress(cmd *cobra.Command, output io.Writer, body io.Reader, size int64) error {
	if !isTerminal(output) { // A bar would mix with the object.
		bar := newProgressBar(cmd, size, "downloading", true)
		defer func() { _ = bar.Finish() }()
		output = io.MultiWriter(output, progressWriter{bar})
	}
	_, err := io.Copy(output, body)
	return err
}

// replaceFile gives the file at path the content that writeContent writes, or leaves it as it was. A device or a pipe
// cannot be replaced, and is written directly.
func replaceFile(ctx context.Context, path string, writeContent func(io.Writer) error) error {
	permissions := renameio.WithPermissions(0o666)
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return runUntilCancelled(ctx, func() error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(writeContent(file), file.Close())
		})
	} else if err == nil {
		permissions = renameio.WithStaticPermissions(info.Mode().Perm())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if _, linkErr := os.Readlink(path); linkErr == nil {
		return fmt.Errorf("resolve symbolic link %s: %w", path, err)
	}
	// renameio adds a suffix to the name that it is given, and that of path may have the maximum length.
	pending, err := renameio.NewPendingFile("reelstore-get-", renameio.WithTempDir(filepath.Dir(path)), permissions)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, cmp.Or(errors.Unwrap(err), err)) // err names the temporary file.
	}
	defer func() { _ = pending.Cleanup() }() // It does nothing after the replacement.
	if err := writeContent(pending); err != nil {
		return err
	}
	if err := errors.Join(pending.Sync(), pending.Close()); err != nil {
		return err
	}
	return os.Rename(pending.Name(), path)
}
