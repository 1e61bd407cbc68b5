package s3

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (r *request) listObjectVersions() error {
	query, err := r.parseListQuery("max-keys", "key-marker")
	if err != nil {
		return err
	}
	query.IncludeVersions = true
	if query.AfterVersion, err = r.resolveVersionMarker(query.Prefix, query.StartAfter, r.Query.Get("version-id-marker")); err != nil {
		return err
	}
	document, items, nextMarker, err := r.listPage("ListVersionsResult", query)
	if err == nil && r.isVersioned(r.bucket) {
		err = r.checkVersionRight(r.bucket, query.Prefix)
	}
	if err != nil {
		return err
	}
	document.addKey("KeyMarker", query.StartAfter)
	document.addText("VersionIdMarker", r.Query.Get("version-id-marker"))
	if nextMarker != "" {
		document.addKey("NextKeyMarker", nextMarker)
		// The ID of a null version keeps its position even if the client deletes it before the next page.
		if last := &items[len(items)-1]; last.IsVersion() {
			document.addText("NextVersionIdMarker", object.FormatVersionID(last.Key, last.VersionState.ID))
		} else if !r.isVersioned(r.bucket) {
			document.addText("NextVersionIdMarker", object.NullVersionID)
		}
	}
	for index := range items {
		if version, isVersion := items[index].DescribeVersion(); isVersion {
			addVersion(document, &version)
		}
	}
	addCommonPrefixes(document, items)
	return r.writeDocument(document)
}

// resolveVersionMarker returns the AfterVersion of a listing. If the null version has gone, the key is listed again.
func (r *request) resolveVersionMarker(prefix, key, marker string) (object.Version, error) {
	selector, err := parseVersionID(key, marker)
	if !selector.IsNull || key == "" {
		return selector.ID, err
	}
	// The read may fetch key for an import (R24), so it needs the rights on key. The caller has only those on prefix.
	if !strings.HasPrefix(key, prefix) {
		return object.Version{}, nil
	} else if r.isVersioned(r.bucket) {
		if err := r.checkVersionRight(r.bucket, prefix); err != nil {
			return object.Version{}, err
		}
	}
	found, err := r.server.options.Dispatcher.GetVersion(r.ctx, r.bucket, key, selector, dispatch.GetOptions{IsHeadOnly: true})
	if wire.GetCode(err) == wire.CodeNotFound {
		return object.MaxVersion, nil
	} else if err != nil {
		return object.Version{}, err
	}
	return found.Entry.Version, nil
}

func addVersion(document *xmlDocument, item *wire.ListItem) {
	element := "Version"
	if item.VersionState.IsMarker {
		element = "DeleteMarker"
	}
	document.openElement(element)
	document.addKey("Key", item.Key)
	document.addText("VersionId", item.VersionState.FormatID(item.Key))
	document.addBool("IsLatest", item.IsLatest)
	document.addTime("LastModified", item.VersionState.CreatedAt)
	if !item.VersionState.IsMarker {
		document.addETag(item.MD5, item.PartCount)
		document.addNumber("Size", item.Size)
		document.addStorageClass()
	}
	document.addOwner("Owner")
	document.closeElement(element)
}
