package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// objectSession is a connection to the cluster, and the BUCKET/KEY or BUCKET/PREFIX that a command names.
type objectSession struct {
	*dispatch.Dispatcher
	transport   rpc.Transport
	admin       *adminapi.Client
	timeout     time.Duration
	bucket, key string
}

// objectAction is the body of an object command. arguments are those after the first.
type objectAction func(cmd *cobra.Command, session *objectSession, arguments []string) error

// newObjectCommand returns a command whose first argument is BUCKET/KEY, or BUCKET[/PREFIX] if usage says so.
func newObjectCommand(usage, summary string, action objectAction) *cobra.Command {
	var session objectSession
	cmd := newCommand(usage, summary, func(cmd *cobra.Command, arguments []string) error {
		session.bucket, session.key, _ = strings.Cut(strings.TrimPrefix(arguments[0], "s3://"), "/")
		err := routing.ValidateBucketName(session.bucket)
		if err == nil && strings.Contains(usage, "/KEY") {
			err = object.ValidateKey(session.key)
		}
		if err != nil {
			return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
		}
		if session.timeout <= 0 {
			return fmt.Errorf("--timeout %s is not positive", session.timeout)
		}
		pool, file, err := openPool(cmd)
		if err != nil {
			return err
		}
		defer pool.Close()
		session.transport, session.admin = pool, adminapi.NewClient(pool, file.ListAddresses())
		session.admin.Timeout = session.timeout
		session.Dispatcher = dispatch.New(dispatch.Options{Transport: pool, Seeds: file.ListAddresses(), Timeout: session.timeout})
		if err := action(cmd, &session, arguments[1:]); err != nil {
			return fmt.Errorf("%s %s: %w", cmd.Name(), escapeText(arguments[0]), err)
		}
		return nil
	})
	cmd.Flags().DurationVar(&session.timeout, "timeout", 10*time.Second, "limit for each request or 1 MiB chunk, retries included")
	return cmd
}

// objectInfo is the JSON form of an entry.
type objectInfo struct {
	Bucket     string            `json:"bucket,omitempty"`
	Key        string            `json:"key"`
	IsPrefix   bool              `json:"prefix,omitempty"`
	Size       int64             `json:"size"`
	ETag       string            `json:"etag,omitempty"`
	Version    string            `json:"version,omitempty"`
	VersionID  string            `json:"version_id,omitempty"`
	IsLatest   bool              `json:"latest,omitempty"`
	IsMarker   bool              `json:"delete_marker,omitempty"`
	Tags       map[string]string `json:"tags,omitempty"`
	ModifiedAt time.Time         `json:"modified_at,omitzero"`
	Metadata   map[string]string `json:"metadata,omitempty"`
}

func describeEntry(bucket string, entry *object.Entry) objectInfo {
	info := objectInfo{Bucket: bucket, Key: entry.Key, Size: entry.Size, ETag: entry.GetETag(), Version: entry.Version.String(),
		ModifiedAt: adminapi.DecodeTime(entry.ModifiedAt), Metadata: make(map[string]string)}
	for _, attribute := range entry.Attributes {
		switch attribute.Name {
		case object.VersionStateAttribute:
			info.VersionID = new(entry.GetVersionState()).FormatID(entry.Key)
		case object.TagsAttribute:
			info.Tags = entry.GetTags()
		default:
			info.Metadata[attribute.Name] = attribute.Value
		}
	}
	return info
}

func newStatCommand() *cobra.Command {
	var versionID versionIDFlag
	cmd := newObjectCommand("stat BUCKET/KEY", "Show an object's size, ETag and metadata", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		found, err := session.GetByVersionID(cmd.Context(), session.bucket, session.key, string(versionID), dispatch.GetOptions{IsHeadOnly: true})
		if err != nil {
			return err
		}
		info := describeEntry(session.bucket, &found.Entry)
		return printResult(cmd, info, func(w io.Writer) {
			fmt.Fprintf(w, "key:\t%s\nsize:\t%d (%s)\netag:\t%s\n", escapeText(info.Key), info.Size, formatBytes(info.Size), info.ETag)
			fmt.Fprintf(w, "modified:\t%s\nversion:\t%s\n", formatTime(info.ModifiedAt), info.Version)
			for _, attribute := range found.Entry.Attributes {
				if attribute.Name == object.VersionStateAttribute {
					attribute = object.Attribute{Name: "version ID", Value: info.VersionID}
				}
				fmt.Fprintf(w, "%s:\t%s\n", escapeText(attribute.Name), escapeText(attribute.Value))
			}
		})
	})
	addVersionIDFlag(cmd, &versionID, "show this version instead of the current one")
	return cmd
}

func newRemoveCommand() *cobra.Command {
	var versionID versionIDFlag
	cmd := newObjectCommand("rm BUCKET/KEY", "Delete an object; a missing key is no error", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		output, name := map[string]any{"bucket": session.bucket, "key": session.key, "deleted": true}, escapeText(session.bucket+"/"+session.key)
		if versionID != "" {
			if err := session.RemoveVersion(cmd.Context(), session.bucket, session.key, string(versionID)); err != nil {
				return err
			}
			output["version_id"] = versionID
			return printConfirmation(cmd, output, "deleted version %s of %s", versionID, name)
		}
		result, err := session.Write(cmd.Context(), session.bucket, &object.Entry{Key: session.key, IsTombstone: true}, nil, dispatch.WriteOptions{})
		if err != nil {
			return err
		}
		if markerID := result.VersionState.FormatID(session.key); markerID != "" {
			output["version_id"], output["delete_marker"] = markerID, true
			name += " with the delete marker " + markerID
		}
		return printConfirmation(cmd, output, "deleted %s", name)
	})
	addVersionIDFlag(cmd, &versionID, "delete this version or delete marker for good")
	return cmd
}
