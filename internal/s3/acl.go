package s3

import (
	"cmp"
	"encoding/xml"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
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
	if err != nil {
		return err
	}
	return r.checkObjectVisibility(isPublic)
}

func (r *request) checkObjectVisibility(isPublic bool) error {
	config, err := r.fetchConfig(r.ctx, r.config)
	if err == nil && isPublic != config.Settings.IsPublicRead {
		return s3error.New(s3error.NotImplemented, "an object's ACL cannot differ from that of bucket %q", r.bucket)
	}
	return err
}

// putObjectACL changes nothing. rejectUnsupportedFeatures has checked a canned ACL.
func (r *request) putObjectACL() error {
	if r.Headers.Get(aclHeader) == "" {
		isPublic, err := r.readAccessControlPolicy()
		if err := cmp.Or(err, r.checkObjectVisibility(isPublic)); err != nil {
			return err
		}
	}
	_, err := r.readObject(dispatch.GetOptions{IsHeadOnly: true})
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
	hasOwnerGrant, hasOtherGrant := false, false
	for _, grant := range input.Grants {
		switch {
		case grant.URI == allUsersGroup && grant.Permission == "READ":
			isPublic = true
		case grant.ID == ownerID && grant.Permission == "FULL_CONTROL":
			hasOwnerGrant = true
		default:
			hasOtherGrant = true
		}
	}
	if !hasOwnerGrant || hasOtherGrant {
		return false, s3error.New(s3error.NotImplemented, "an ACL must grant FULL_CONTROL to %s, may grant READ to AllUsers, and supports nothing else", ownerID)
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
	r.config = r.server.options.Dispatcher.GetNewestState(r.config)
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
