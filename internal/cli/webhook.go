package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func newWebhookCommand() *cobra.Command {
	return newGroupCommand("webhook", "Manage the receivers of bucket notifications",
		newAdminCommand("set NAME URL", "Create a webhook or change its URL, and print its ARN and secret", setWebhook),
		newAdminCommand("list", "List the webhooks, without their secrets", listWebhooks),
		newAdminCommand("remove NAME", "Remove a webhook; events wait while a bucket still names it", removeWebhook))
}

func setWebhook(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	stored, err := admin.SetWebhook(cmd.Context(), arguments[0], arguments[1])
	if err != nil {
		return err
	}
	return printResult(cmd, stored, func(w io.Writer) {
		fmt.Fprintf(w, "arn:\t%s\nurl:\t%s\nsecret:\t%s\n", stored.ARN, escapeText(stored.URL), stored.Secret)
	})
}

func listWebhooks(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	webhooks, err := admin.ListWebhooks(cmd.Context())
	if err != nil {
		return err
	}
	return printResult(cmd, webhooks, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tARN\tURL")
		for _, listed := range webhooks {
			fmt.Fprintf(w, "%s\t%s\t%s\n", listed.Name, listed.ARN, escapeText(listed.URL))
		}
	})
}

func removeWebhook(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.RemoveWebhook(cmd.Context(), arguments[0]); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"name": arguments[0], "removed": true}, "removed webhook %s", arguments[0])
}
