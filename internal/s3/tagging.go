package s3

import (
	"encoding/xml"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	taggingHeader          = "x-amz-tagging"
	taggingDirectiveHeader = "x-amz-tagging-directive"
)

type taggingDocument struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *struct {
		Tags []struct{ Key, Value string } `xml:"Tag"`
	}
}

// encodeTags returns the value of object.TagsAttribute.
func (d *taggingDocument) encodeTags() (string, error) {
	if d.TagSet == nil {
		return "", s3error.New(s3error.MalformedXML, "Tagging has no TagSet")
	}
	tags := map[string]string{}
	for _, tag := range d.TagSet.Tags {
		if _, isRepeated := tags[tag.Key]; isRepeated {
			return "", s3error.New(s3error.InvalidTag, "tag key %.200q is repeated", tag.Key)
		}
		tags[tag.Key] = tag.Value
	}
	return convertTagError(object.EncodeTags(tags))
}

func convertTagError(encoded string, err error) (string, error) {
	if err != nil {
		return "", s3error.New(s3error.InvalidTag, "%v", err)
	}
	return encoded, nil
}

// parseTaggingHeader returns the value of object.TagsAttribute.
func parseTaggingHeader(headers message.Fields) (string, error) {
	tags, err := object.ParseTags(headers.Get(taggingHeader))
	if err != nil || tags == nil {
		return convertTagError("", err)
	}
	return convertTagError(object.EncodeTags(tags))
}

// addFormTags adds the tags of a POST form's field to attributes.
func addFormTags(attributes []object.Attribute, form message.Fields) ([]object.Attribute, error) {
	if form.Get("tagging") == "" {
		return attributes, nil
	}
	var input taggingDocument
	if err := parseXML([]byte(form.Get("tagging")), &input); err != nil {
		return nil, err
	}
	tags, err := input.encodeTags()
	return object.SetAttribute(attributes, object.TagsAttribute, tags), err
}

// selectCopyTags returns the value of object.TagsAttribute for a copy of source.
func (r *request) selectCopyTags(source *dispatch.Object) (string, error) {
	switch directive := r.Headers.Get(taggingDirectiveHeader); directive {
	case "REPLACE":
		return parseTaggingHeader(r.Headers)
	case "", "COPY":
		return source.Entry.GetAttribute(object.TagsAttribute), nil
	default:
		return "", s3error.New(s3error.InvalidArgument, "%s %q is neither COPY nor REPLACE", taggingDirectiveHeader, directive)
	}
}

func (r *request) getObjectTagging() error {
	found, err := r.readObject(dispatch.GetOptions{IsHeadOnly: true})
	if err != nil {
		return err
	}
	tags, document := found.Entry.GetTags(), startDocument("Tagging")
	document.openElement("TagSet")
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		document.addTag(key, tags[key])
	}
	document.closeElement("TagSet")
	return r.writeDocument(document)
}

func (d *xmlDocument) addTag(key, value string) {
	d.openElement("Tag")
	d.addText("Key", key)
	d.addText("Value", value)
	d.closeElement("Tag")
}

func (r *request) putObjectTagging() error {
	var input taggingDocument
	if err := r.readXML(maxSettingsXMLSize, &input); err != nil {
		return err
	}
	tags, err := input.encodeTags()
	if err != nil {
		return err
	}
	return r.replaceAttribute(wire.TagVersion, tags)
}

func (r *request) deleteObjectTagging() error {
	if err := r.replaceAttribute(wire.TagVersion, ""); err != nil {
		return err
	}
	return r.writeNoContent()
}

func (r *request) replaceAttribute(action wire.VersionAction, value string) error {
	state, err := r.server.options.Dispatcher.SetVersionAttribute(r.ctx, r.bucket, r.key, r.selector, action, value, func(found *dispatch.Object, headVersion object.Version) error {
		if found.Entry.IsTombstone {
			return markerError{s3error.New(s3error.MethodNotAllowed, "the version is a delete marker"), &found.Entry}
		}
		// Such a change leaves no time, so a delayed request must assume that one has followed it.
		return r.checkOverwrite(headVersion, r.server.options.Clock())
	})
	if wire.GetCode(err) == wire.CodeNotFound && r.isVersioned(r.bucket) && r.selector != (wire.VersionSelector{}) {
		return s3error.New(s3error.NoSuchVersion, "key %q has no such version", r.key)
	} else if err == nil && r.isVersioned(r.bucket) {
		r.versionID = state.FormatID(r.key)
	}
	return err
}
