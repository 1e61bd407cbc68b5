package s3

import (
	"encoding/xml"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// A bucket is either private or public-read, and its objects are what it is. No other ACL exists.

const (
	aclHeader     = "x-amz-acl"
	allUsersGroup = "http://acs.amazonaws.com/groups/global/AllUsers"
)

func parseCannedACL(acl string) (isPublic bool, err error) {
	if acl != "" && acl != "private" && acl != "public-read" {
		return false, s3error.New(s3error.NotImplemented, "ACL %q is not supported; a bucket is private or public-read", acl)
	}
	return acl == "public-read", nil
}

// checkObjectACL accepts an ACL only if the object will have it anyway.
func (r *request) checkObjectACL(acl string) error {
	if acl == "bucket-owner-full-control" {
		return nil
	}
	isPublic, err := parseCannedACL(acl)
	if err == nil && isPublic != r.config.Settings.IsPublicRead {
		return s3error.New(s3error.NotImplemented, "object ACL %q is not supported, because it differs from the ACL of bucket %q", acl, r.bucket)
	}
	return err
}

func (r *request) setPublicRead(isPublic bool) error {
	return r.updateSettings(func(settings *routing.Settings) { settings.IsPublicRead = isPublic })
}

func (r *request) readAccessControlPolicy() (isPublic bool, err error) {
	var input struct {
		XMLName xml.Name `xml:"AccessControlPolicy"`
		Grants  []struct {
			ID         string `xml:"Grantee>ID"`
			URI        string `xml:"Grantee>URI"`
			Permission string
		} `xml:"AccessControlList>Grant"`
	}
	if err := r.readXML(maxSettingsXMLSize, &input); err != nil {
		return false, err
	}
	for _, grant := range input.Grants {
		if grant.URI == allUsersGroup && grant.Permission == "READ" {
			isPublic = true
		} else if grant.ID != ownerID || grant.Permission != "FULL_CONTROL" {
			return false, s3error.New(s3error.NotImplemented, "the only supported grants are FULL_CONTROL to %s and READ to AllUsers", ownerID)
		}
	}
	return isPublic, nil
}

func (r *request) putBucketACL() error {
	acl := r.Headers.Get(aclHeader)
	isPublic, err := parseCannedACL(acl)
	if acl == "" {
		isPublic, err = r.readAccessControlPolicy()
	}
	if err != nil {
		return err
	}
	return r.setPublicRead(isPublic)
}

func (r *request) getBucketACL() error {
	if err := r.refreshConfig(); err != nil {
		return err
	}
	return r.writeACL()
}

func (r *request) getObjectACL() error {
	if _, err := r.readObject(dispatch.GetOptions{IsHeadOnly: true}); err != nil {
		return err
	}
	return r.writeACL()
}

func (r *request) writeACL() error {
	const startGrant = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	document := startDocument("AccessControlPolicy")
	document.addOwner("Owner")
	document.openElement("AccessControlList")
	if r.config.Settings.IsPublicRead {
		document.addMarkup(startGrant + `"Group"><URI>` + allUsersGroup + "</URI></Grantee><Permission>READ</Permission></Grant>")
	}
	document.addMarkup(startGrant + `"CanonicalUser">` + ownerMarkup + "</Grantee><Permission>FULL_CONTROL</Permission></Grant>")
	document.closeElement("AccessControlList")
	return r.writeDocument(document)
}
