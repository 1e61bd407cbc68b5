package postpolicy

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const testDocument = `{"expiration": "2030-01-01T00:00:00.000Z", "conditions": [{"Bucket": "clips"}, ["starts-with", "$key", "\$user/"],
	["StArTs-WiTh", "$Content-Type", "video/"], ["content-length-range", 1, "1000"]]}`

var testTime = time.Date(2029, 12, 25, 0, 0, 0, 0, time.UTC)

func parseDocument(document string) (*Policy, error) {
	return Parse(base64.StdEncoding.EncodeToString([]byte(document)))
}

func createForm(overrides map[string]string) (form message.Fields) {
	for _, values := range []map[string]string{overrides, {"bucket": "clips", "key": "$user/a", "content-type": "video/mp4", "x-ignore-a": "b"}} {
		for name, value := range values {
			if !form.Has(name) {
				form = append(form, message.Field{Name: name, Value: value})
			}
		}
	}
	return form
}

func TestCheck(t *testing.T) {
	policy, err := parseDocument(testDocument)
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 1000}, [2]int64{policy.MinSize, policy.MaxSize})
	require.NoError(t, policy.Check(createForm(nil), testTime))
	require.ErrorContains(t, policy.Check(createForm(nil), testTime.AddDate(0, 0, 7)), "expired")
	require.ErrorContains(t, policy.Check(createForm(nil), testTime.AddDate(0, 0, -1)), "lifetime")
	for name, value := range map[string]string{"bucket": "clips2", "key": "other/a", "content-type": "video/mp4, text/html", "x-amz-meta-extra": "1"} {
		err := policy.Check(createForm(map[string]string{name: value}), testTime)
		require.Equal(t, s3error.AccessDenied, s3error.GetCode(err))
		require.ErrorContains(t, err, name)
	}
}

func TestMalformedConditionIsRefused(t *testing.T) {
	for _, condition := range []string{`{}`, `["eq", "key", "a"]`, `["ends-with", "$key", "a"]`, `{"key": 1}`, `["content-length-range", 5]`,
		`["content-length-range", -1, 5]`, `["content-length-range", 6, 5]`} {
		_, err := parseDocument(`{"expiration": "2030-01-01T00:00:00Z", "conditions": [` + condition + `]}`)
		require.Equal(t, s3error.InvalidPolicyDocument, s3error.GetCode(err), condition)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testDocument)
	f.Fuzz(func(t *testing.T, document string) {
		if policy, err := parseDocument(document); err == nil {
			require.GreaterOrEqual(t, policy.MinSize, int64(0))
			require.Error(t, policy.Check(createForm(map[string]string{"UPPER-CASE": "is never covered"}), testTime))
		}
	})
}
