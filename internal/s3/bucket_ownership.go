package s3

import (
	"encoding/xml"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const ownershipHeader = "x-amz-object-ownership"

// parseOwnership returns routing.OwnershipUnset with an error.
func parseOwnership(name string) (routing.Ownership, error) {
	ownerships := []routing.Ownership{routing.OwnershipEnforced, routing.OwnershipPreferred, routing.OwnershipObjectWriter}
	for _, ownership := range ownerships {
		if name == ownership.String() {
			return ownership, nil
		}
	}
	return routing.OwnershipUnset, s3error.New(s3error.InvalidArgument, "object ownership is %q, expected one of %v", name, ownerships)
}

func (r *request) setOwnership(ownership routing.Ownership) error {
	return r.updateSettings(func(settings *routing.Settings) { settings.SetOwnership(ownership) })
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
	ownership, err := parseOwnership(input.Ownerships[0])
	if err != nil {
		return err
	}
	return r.setOwnership(ownership)
}

func (r *request) deleteBucketOwnership() error {
	if err := r.setOwnership(routing.OwnershipUnset); err != nil {
		return err
	}
	return r.writeNoContent()
}

func (r *request) getBucketOwnership() error {
	if err := r.refreshConfig(); err != nil {
		return err
	}
	ownership := r.config.Settings.GetOwnership()
	if ownership == routing.OwnershipUnset {
		return s3error.New(s3error.OwnershipControlsNotFound, "bucket %q has no ownership controls", r.bucket)
	}
	document := startDocument("OwnershipControls")
	document.openElement("Rule")
	document.addText("ObjectOwnership", ownership.String())
	document.closeElement("Rule")
	return r.writeDocument(document)
}
