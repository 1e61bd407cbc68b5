package s3

import (
	"encoding/xml"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A bucket or an object is either private or public-read. No other ACL exists. All objects of a public-read bucket are public.

const (
	aclHeader     = "x-amz-acl"
	allUsersGroup = "http://acs.amazonaws.com/groups/global/AllUsers"
)

func parseCannedACL(acl string) (isPublic bool, err error) {
	if acl != "" && acl != "private" && acl != "public-read" {
		return false, s3error.New(s3error.NotImplemented, "ACL %q is not supported; expected private or public-read", acl)
	}
	return acl == "public-read", nil
}

// checkObjectACL sets r.objectACL from a canned ACL.
func (r *request) checkObjectACL(acl string) error {
	if acl == "bucket-owner-full-control" {
		return nil
	}
	isPublic, err := parseCannedACL(acl)
	if err != nil {
		return err
	}
	return r.selectObjectACL(isPublic)
}

// selectObjectACL stores no ACL in a public bucket, so that making the bucket private covers the objects written meanwhile.
func (r *request) selectObjectACL(isPublic bool) error {
	config, err := r.fetchConfig(r.ctx, r.config)
	switch r.objectACL = ""; {
	case err != nil || isPublic == config.Settings.IsPublicRead:
		return err
	case !isPublic:
		return s3error.New(s3error.NotImplemented, "an object cannot be private while the ACL of bucket %q is public-read", r.bucket)
	case r.operation.options&publicACLOption == 0:
		return s3error.New(s3error.NotImplemented, "%s does not support %s", r.operation.name, aclHeader)
	}
	caller, bucket, key, dispatcher := r.caller, r.bucket, r.key, r.server.options.Dispatcher
	if err := checkPublishRight(caller, config, key); err != nil {
		return err
	}
	// The ownership may change while the body arrives. The reply to the write's token brings the newest state.
	r.objectACL, r.ctx = object.PublicReadACL, requester.WithAuthorizer(r.ctx, func(resolved *routing.Config) error {
		if resolved.Name != bucket {
			return nil
		} else if newest := dispatcher.GetNewestState(resolved); newest.GetBucketID() == resolved.GetBucketID() {
			resolved = newest
		}
		return checkPublishRight(caller, resolved, key)
	})
	return nil
}

// checkPublishRight returns an error unless caller may give key the ACL public-read in the bucket of config.
func checkPublishRight(caller directory.Caller, config *routing.Config, key string) error {
	switch {
	case !caller.HasRight(config, directory.Access{Action: directory.ActionModify, Key: key}):
		return wrapDenial(s3error.New(s3error.AccessDenied, "the credentials lack the right to make an object public%s", caller.DescribeGrant()))
	case config.Settings.IgnoresObjectACLs:
		return wrapDenial(s3error.New(s3error.AccessControlListNotSupported, "bucket %q has the object ownership %s, which turns object ACLs off", config.Name, routing.OwnershipEnforced))
	case !caller.HasRight(config, directory.Access{Action: directory.ActionPublish, Key: key}):
		return wrapDenial(s3error.New(s3error.AccessDenied, "making an object public needs the admin right on bucket %q, unless its object ownership is %s or %s",
			config.Name, routing.OwnershipPreferred, routing.OwnershipObjectWriter))
	}
	return nil
}

// checkUploadACL keeps a writer from completing a public upload once the bucket's ownership no longer allows that. The
// read of upload has brought the bucket's state.
func (r *request) checkUploadACL(upload *multipart.Upload) error {
	if entry := (object.Entry{Attributes: upload.GetAttributes()}); !entry.IsPublic() {
		return nil
	}
	config := r.server.options.Dispatcher.GetNewestState(r.config)
	if config.Settings.GetOwnership().AllowsWriterACLs() || r.caller.HasRight(config, adminAccess) {
		return nil
	}
	return checkPublishRight(r.caller, config, r.key)
}

// addObjectACL completes the attributes of a new object.
func (r *request) addObjectACL(attributes []object.Attribute) []object.Attribute {
	if r.objectACL == "" {
		return attributes
	}
	return object.SetAttribute(attributes, object.ACLAttribute, r.objectACL)
}

// putObjectACL follows rejectUnsupportedFeatures, which has checked a canned ACL.
func (r *request) putObjectACL() error {
	if r.Headers.Get(aclHeader) == "" {
		isPublic, err := r.readAccessControlPolicy()
		if err == nil {
			err = r.selectObjectACL(isPublic)
		}
		if err != nil {
			return err
		}
	}
	return r.replaceAttribute(wire.SetVersionACL, r.objectACL)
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
	return r.writeACL(r.config.Settings.IsPublicRead)
}

func (r *request) getObjectACL() error {
	found, err := r.readObject(dispatch.GetOptions{IsHeadOnly: true})
	if err != nil {
		return err
	}
	r.config = r.server.options.Dispatcher.GetNewestState(r.config)
	return r.writeACL(r.config.Settings.IsPublicRead || found.Entry.IsPublic() && !r.config.Settings.IgnoresObjectACLs)
}

func (r *request) writeACL(isPublic bool) error {
	const startGrant = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	document := startDocument("AccessControlPolicy")
	document.addOwner("Owner")
	document.openElement("AccessControlList")
	if isPublic {
		document.addMarkup(startGrant + `"Group"><URI>` + allUsersGroup + "</URI></Grantee><Permission>READ</Permission></Grant>")
	}
	document.addMarkup(startGrant + `"CanonicalUser">` + ownerMarkup + "</Grantee><Permission>FULL_CONTROL</Permission></Grant>")
	document.closeElement("AccessControlList")
	return r.writeDocument(document)
}
