package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExactXMLAcceptsDocumentsAsEditorsSaveThem(t *testing.T) {
	const text = "\ufeff<?xml version=\"1.0\" encoding=\"UTF-8\"?>\r\n<!-- rules -->\r\n" +
		`<s3:Rule xmlns:s3="http://s3.amazonaws.com/doc/2006-03-01/" xmlns="http://s3.amazonaws.com/doc/2006-03-01/">` +
		"\r\n\t<ID/> <Filter>\r\n<Prefix><![CDATA[a<]]> b</Prefix></Filter><Expiration><Days> 3 </Days></Expiration></s3:Rule>\r\n"
	var rule lifecycleRule
	require.NoError(t, parseExactXML([]byte(text), &rule))
	require.Equal(t, []string{"a< b"}, rule.Filter[0].Prefix)
	require.Equal(t, 3, *rule.Expiration[0].Days)
}

func TestMisplacedNotificationFilterIsRefused(t *testing.T) {
	for filter, expected := range map[string]string{
		"<Filter>logs/</Filter>": `element Filter contains the text "logs/"`,
		"<Filter><FilterRule><Name>prefix</Name><Value>logs/</Value></FilterRule></Filter>": "FilterRule is not supported in element Filter; expected one of S3Key",
	} {
		text := "<NotificationConfiguration><QueueConfiguration>" + filter + "</QueueConfiguration></NotificationConfiguration>"
		require.ErrorContains(t, parseExactXML([]byte(text), new(notificationDocument)), expected)
	}
}
