package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func newVersioningCommand() *cobra.Command {
	return newObjectCommand("versioning NAME [enable|suspend]", "Show or change whether a bucket keeps replaced and deleted objects",
		func(cmd *cobra.Command, session *objectSession, arguments []string) error {
			if session.key != "" {
				return fmt.Errorf("versioning applies to a whole bucket, not to the prefix %q", session.key)
			} else if len(arguments) == 0 {
				config, err := session.ReadState(cmd.Context(), session.bucket)
				if err != nil {
					return err
				}
				versioning := config.Settings.Versioning.String()
				return printMessage(cmd, map[string]string{"bucket": session.bucket, "versioning": versioning}, "%s", versioning)
			} else if arguments[0] != "enable" && arguments[0] != "suspend" {
				return fmt.Errorf("action is %q, expected enable or suspend", arguments[0])
			}
			request := adminapi.VersioningRequest{Name: session.bucket, IsSuspended: arguments[0] == "suspend"}
			if err := session.admin.SetVersioning(cmd.Context(), request); err != nil {
				return err
			}
			versioning := request.GetVersioning().String()
			return printConfirmation(cmd, map[string]string{"bucket": session.bucket, "versioning": versioning}, "versioning of %s is %s", session.bucket, versioning)
		})
}

// versionIDFlag is the value of --version-id. It refuses "", which a script's unset variable would turn into the current version.
type versionIDFlag string

func addVersionIDFlag(cmd *cobra.Command, versionID *versionIDFlag, usage string) {
	cmd.Flags().Var(versionID, "version-id", usage)
}

func (f *versionIDFlag) Set(text string) error {
	if *f = versionIDFlag(text); text == "" {
		return fmt.Errorf("expected an ID from `ls --versions`, or %s", object.NullVersionID)
	}
	return nil
}

func (f *versionIDFlag) String() string { return string(*f) }

func (*versionIDFlag) Type() string { return "ID" }

// encodeTags returns the value of object.TagsAttribute for pairs of the form NAME=VALUE.
func encodeTags(pairs []string) (string, error) {
	tags := map[string]string{}
	for _, pair := range pairs {
		name, value, hasValue := strings.Cut(pair, "=")
		if _, isRepeated := tags[name]; isRepeated || !hasValue {
			return "", fmt.Errorf("tag %q is not NAME=VALUE with a new NAME", pair)
		}
		tags[name] = value
	}
	return object.EncodeTags(tags)
}

func newTagCommand() *cobra.Command {
	var versionID versionIDFlag
	var pairs []string
	var shouldClear bool
	cmd := newObjectCommand("tags BUCKET/KEY", "Show or replace the tags of an object", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		if len(pairs) == 0 && !shouldClear {
			found, err := session.GetByVersionID(cmd.Context(), session.bucket, session.key, string(versionID), dispatch.GetOptions{IsHeadOnly: true})
			if err != nil {
				return err
			}
			return printTags(cmd, printResult, &found.Entry)
		}
		tags, err := encodeTags(pairs)
		if err != nil {
			return err
		}
		selector, err := wire.ParseVersionSelector(session.key, string(versionID))
		if err == nil {
			_, err = session.TagVersion(cmd.Context(), session.bucket, session.key, selector, tags, nil)
		}
		if err != nil {
			return err
		}
		return printTags(cmd, printChange, &object.Entry{Attributes: object.SetAttribute(nil, object.TagsAttribute, tags)})
	})
	addVersionIDFlag(cmd, &versionID, "use this version instead of the current one")
	cmd.Flags().StringArrayVar(&pairs, "set", nil, "replace all tags by this `NAME=VALUE`; repeat it for more")
	cmd.Flags().BoolVar(&shouldClear, "clear", false, "remove all tags")
	cmd.MarkFlagsMutuallyExclusive("set", "clear")
	return cmd
}

func printTags(cmd *cobra.Command, printValue func(*cobra.Command, any, func(io.Writer)) error, entry *object.Entry) error {
	tags := map[string]string{} // JSON has no null for an object without tags.
	maps.Copy(tags, entry.GetTags())
	return printValue(cmd, tags, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(tags)) {
			fmt.Fprintf(w, "%s=%s\n", escapeText(name), escapeText(tags[name]))
		}
	})
}
