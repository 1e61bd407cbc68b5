package s3

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/reelhouse/reelstore/internal/model/policy"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// maxStoredPolicySize bounds the document without white space, which is part of the bucket's config and so of every redirect.
const maxStoredPolicySize = 16 << 10

func (r *request) getBucketPolicy() error {
	if err := r.refreshConfig(); err != nil {
		return err
	} else if r.config.Settings.Policy == "" {
		return s3error.New(s3error.NoSuchBucketPolicy, "bucket %q has no policy", r.bucket)
	}
	document, err := policy.ReplaceBucketName(r.config.Settings.Policy, r.bucket) // A handover or a recovery may have changed the name.
	if err != nil {
		return err
	}
	r.http.SetContentType("application/json")
	r.http.SetBodyString(document)
	return nil
}

func (r *request) putBucketPolicy() error {
	text, err := r.readBody(maxSettingsXMLSize)
	if err != nil {
		return err
	}
	var compact bytes.Buffer
	if _, err = policy.Parse(string(text), r.bucket); err == nil {
		err = json.Compact(&compact, text)
	}
	switch {
	case errors.Is(err, policy.ErrUnsupported):
		return s3error.New(s3error.NotImplemented, "%v", err)
	case err != nil:
		return s3error.New(s3error.MalformedPolicy, "%v", err)
	case compact.Len() > maxStoredPolicySize:
		return s3error.New(s3error.MalformedPolicy, "the policy has %d bytes without white space; the limit is %d", compact.Len(), maxStoredPolicySize)
	}
	return r.replacePolicy(compact.String())
}

func (r *request) deleteBucketPolicy() error { return r.replacePolicy("") }

func (r *request) replacePolicy(document string) error {
	if err := r.updateSettings(func(settings *routing.Settings) { settings.Policy = document }); err != nil {
		return err
	}
	return r.writeNoContent()
}
