package policy

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const validDocument = `{"Version":"2012-10-17","Statement":[
	{"Sid":"a","Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":["arn:aws:s3:::clips/public/*","arn:aws:s3:::clips/index.html"]},
	{"Effect":"Allow","Principal":{"AWS":["*"]},"Action":["s3:ListBucket"],"Resource":"arn:aws:s3:::clips","Condition":{"StringLike":{"s3:prefix":"public/new/*"}}}]}`

func TestPolicyAllowsOnlyWhatItNames(t *testing.T) {
	parsed := Get(&routing.Config{Name: "renamed", Settings: routing.Settings{Policy: validDocument}})
	for text, expected := range map[string][2]bool{"": {}, "public": {}, "public/a": {true, false}, "public/new/": {true, true}, "public/new/a": {true, true},
		"index.html": {true, false}, "index.html2": {}, "private/public/a": {}} {
		require.Equal(t, expected, [2]bool{parsed.AllowsGet(text), parsed.AllowsList(text)}, text)
	}
	require.True(t, parsed.AllowsLocation())
	for _, document := range []string{"", strings.Replace(validDocument, "StringLike", "Other", 1)} {
		require.Equal(t, &Policy{}, Get(&routing.Config{Settings: routing.Settings{Policy: document}}))
	}
}

func TestPolicyThatWouldNotApplyIsRefused(t *testing.T) {
	for _, test := range []struct {
		old, new      string
		isUnsupported bool
	}{
		{`"Allow"`, `"Deny"`, true},
		{`"Principal":"*"`, `"Principal":{"AWS":"arn:aws:iam::1:root"}`, true},
		{`{"AWS":["*"]}`, `{"AWS":"*","Service":"a"}`, true},
		{`"Action":"s3:GetObject"`, `"NotAction":"s3:GetObject"`, true},
		{`s3:GetObject`, `s3:*`, true},
		{`"s3:ListBucket"`, `"s3:ListBucket","s3:PutObject"`, true},
		{`"s3:ListBucket"`, `"s3:ListBucket","s3:GetBucketLocation"`, true},
		{`public/*`, `*/public`, true},
		{`index.html`, `index.htm?`, true},
		{`public/*`, `${aws:username}/*`, true},
		{`"Sid":"a"`, `"Condition":{"IpAddress":{"aws:SourceIp":"192.0.2.0/24"}}`, true},
		{`"Sid":"a"`, `"Condition":{"StringLike":{"s3:prefix":"a"}}`, true},
		{`"Sid":"a"`, `"condition":{}`, true},
		{`"s3:prefix"`, `"s3:delimiter":"/","s3:prefix"`, true},
		{`"StringLike"`, `"StringEquals":{"s3:prefix":"a"},"StringLike"`, true},
		{`"Sid":"a"`, `"Effect":"Deny"`, false},
		{`"Principal":"*",`, ``, false},
		{`"public/new/*"`, `[null]`, false},
		{`"public/new/*"`, `[]`, false},
		{`clips/public`, `other/public`, false},
		{`"arn:aws:s3:::clips"`, `"arn:aws:s3:::clips/*"`, false},
		{`"arn:aws:s3:::clips"`, `"*"`, false},
		{`2012-10-17`, `2030-01-01`, false},
		{`index`, "\xff", false},
		{validDocument, validDocument + `{}`, false},
		{validDocument, `{"Statement":[]}`, false},
	} {
		_, err := Parse(strings.Replace(validDocument, test.old, test.new, 1), "clips")
		require.Error(t, err, test.new)
		require.Equal(t, test.isUnsupported, errors.Is(err, ErrUnsupported), "%s: %v", test.new, err)
	}
}
