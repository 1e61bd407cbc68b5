package cli

import (
	"cmp"
	"io"
	"mime"
	"os"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// standardStream is the file name of standard input or output.
const standardStream = "-"

type putOptions struct {
	contentType    string
	expectedETag   string
	shouldBeAbsent bool
	tags           []string
}

func newPutCommand() *cobra.Command {
	var options putOptions
	cmd := newObjectCommand("put BUCKET/KEY FILE", "Upload a file, or standard input for -",
		func(cmd *cobra.Command, session *objectSession, arguments []string) error {
			if arguments[0] == standardStream {
				return putObject(cmd, session, cmd.InOrStdin(), -1, &options)
			}
			var file *os.File
			err := runUntilCancelled(cmd.Context(), func() (err error) {
				file, err = os.Open(arguments[0]) // It blocks on a named pipe without a writer.
				return err
			})
			if err != nil {
				return err
			}
			defer file.Close()
			size := int64(-1)
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				size = info.Size()
			}
			return putObject(cmd, session, file, size, &options)
		})
	cmd.Flags().StringVar(&options.contentType, "content-type", "", "media `type` (default: by the key's extension)")
	cmd.Flags().BoolVar(&options.shouldBeAbsent, "if-absent", false, "fail if the key exists")
	cmd.Flags().StringVar(&options.expectedETag, "if-match", "", "fail unless the object has this `ETag`")
	cmd.Flags().StringArrayVar(&options.tags, "tag", nil, "a tag as `NAME=VALUE`; repeat it for more")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-match")
	return cmd
}

// putObject uploads body. size is -1 if unknown.
func putObject(cmd *cobra.Command, session *objectSession, body io.Reader, size int64, options *putOptions) error {
	tags, err := encodeTags(options.tags)
	if err != nil {
		return err
	}
	bar := newProgressBar(cmd, size, "uploading", true)
	var entry object.Entry
	var inline []byte
	err = runUntilCancelled(cmd.Context(), func() (err error) {
		entry, inline, err = session.UploadBody(cmd.Context(), session.bucket, session.key, io.TeeReader(body, progressWriter{bar}), size)
		return err
	})
	if _ = bar.Finish(); err == nil {
		err = confirmEndOfInput(cmd.Context(), body)
	}
	if err != nil {
		return err
	}
	entry.Key = session.key
	if contentType := cmp.Or(options.contentType, mime.TypeByExtension(path.Ext(session.key))); contentType != "" {
		entry.Attributes = []object.Attribute{{Name: "content-type", Value: contentType}}
	}
	entry.Attributes = object.SetAttribute(entry.Attributes, object.TagsAttribute, tags)
	var condition wire.Condition
	if options.shouldBeAbsent {
		condition = wire.Condition{Kind: wire.IfAbsent}
	} else if cmd.Flags().Changed("if-match") {
		condition = wire.Condition{Kind: wire.IfETag, ETag: strings.Trim(options.expectedETag, `"`)}
	}
	result, err := session.Write(cmd.Context(), session.bucket, &entry, inline, dispatch.WriteOptions{Condition: condition, NeedsVersion: true})
	if err != nil {
		return err
	}
	stored := entry
	stored.ModifiedAt = result.ModifiedAt
	info := describeEntry(session.bucket, &stored)
	info.Version = object.FormatWriteVersion(result.Version, result.OverwrittenWriterID)
	details := formatBytes(stored.Size) + ", ETag " + stored.GetETag()
	if info.VersionID = result.VersionState.FormatID(session.key); info.VersionID != "" {
		details += ", version " + info.VersionID
	}
	return printConfirmation(cmd, info, "stored %s (%s)", escapeText(session.bucket+"/"+session.key), details)
}
