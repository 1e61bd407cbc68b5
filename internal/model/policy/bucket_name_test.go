package policy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceBucketNameChangesOnlyResources(t *testing.T) {
	const statement = `{"Sid":"arn:aws:s3:::clips","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":%s}`
	for _, format := range []string{
		`{"Statement":` + fmt.Sprintf(statement, `"arn:aws:s3:::%[1]s/clips/*"`) + `}`,
		`{"Version":"2012-10-17","Statement":[` + fmt.Sprintf(statement, `["arn:aws:s3:::%[1]s","arn:aws:s3:::%[1]s\/a\"b"]`) + `]}`,
	} {
		stored := fmt.Sprintf(format, "clips")
		unchanged, err := ReplaceBucketName(stored, "clips")
		require.NoError(t, err)
		require.Equal(t, stored, unchanged)

		renamed, err := ReplaceBucketName(stored, "videos")
		require.NoError(t, err)
		require.JSONEq(t, fmt.Sprintf(format, "videos"), renamed)
		_, err = Parse(renamed, "videos")
		require.NoError(t, err)
	}
}
