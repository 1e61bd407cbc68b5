package s3

import (
	"encoding/xml"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// All objects have one owner, so a bucket's object ownership only says whether their ACLs apply.

const (
	ownershipHeader   = "x-amz-object-ownership"
	enforcedOwnership = "BucketOwnerEnforced"
	defaultOwnership  = "BucketOwnerPreferred"
)

func parseOwnership(ownership string) (ignoresObjectACLs bool, err error) {
	if ownership != enforcedOwnership && ownership != defaultOwnership && ownership != "ObjectWriter" {
		return false, s3error.New(s3error.InvalidArgument, "object ownership is %q, expected %s, %s or ObjectWriter", ownership, enforcedOwnership, defaultOwnership)
	}
	return ownership == enforcedOwnership, nil
}

func (r *request) setOwnership(ignoresObjectACLs bool) error {
	return r.updateSettings(func(settings *routing.Settings) { settings.IgnoresObjectACLs = ignoresObjectACLs })
}

func (r *request) putBucketOwnership() error {
	var input struct {
		XMLName    xml.Name `xml:"OwnershipControls"`
		Ownerships []string `xml:"Rule>ObjectOwnership"`
	}
	if err := r.readXML(maxSettingsXMLSize, &input); err != nil {
		return err
	} else if len(input.Ownerships) != 1 {
		return s3error.New(s3error.MalformedXML, "OwnershipControls has %d rules, expected 1", len(input.Ownerships))
	}
	ignoresObjectACLs, err := parseOwnership(input.Ownerships[0])
	if err != nil {
		return err
	}
	return r.setOwnership(ignoresObjectACLs)
}

func (r *request) deleteBucketOwnership() error {
	if err := r.setOwnership(false); err != nil {
		return err
	}
	return r.writeNoContent()
}

func (r *request) getBucketOwnership() error {
	if err := r.refreshConfig(); err != nil {
		return err
	}
	document, ownership := startDocument("OwnershipControls"), defaultOwnership
	if r.config.Settings.IgnoresObjectACLs {
		ownership = enforcedOwnership
	}
	document.openElement("Rule")
	document.addText("ObjectOwnership", ownership)
	document.closeElement("Rule")
	return r.writeDocument(document)
}
