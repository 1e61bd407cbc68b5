package s3

import (
	"cmp"
	"encoding/xml"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	maxDeleteKeyCount = 1000
	deleteConcurrency = 64
)

// deleteKey succeeds on an absent key unless the condition has If-Match, as in S3. It is safe for concurrent use.
func (r *request) deleteKey(key string, condition writeCondition) (configVersion uint64, err error) {
	result, err := r.writeEntry(&object.Entry{Key: key, IsTombstone: true}, nil, condition, "")
	if wire.GetCode(err) == wire.CodeNotFound && !condition.hasIfMatch {
		return 0, nil
	}
	return result.ConfigVersion, err
}

func (r *request) deleteObject() error {
	condition, err := parseWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	if r.configVersion, err = r.deleteKey(r.key, condition); err != nil {
		return err
	}
	return r.writeNoContent()
}

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteTarget `xml:"Object"`
}

// deleteTarget has nil for an absent element.
type deleteTarget struct {
	Key                          string
	VersionID                    *string `xml:"VersionId"`
	ETag, LastModifiedTime, Size *string
	Others                       []struct{ XMLName xml.Name } `xml:",any"`
}

func (t *deleteTarget) parseCondition() (writeCondition, error) {
	if len(t.Others) > 0 {
		return writeCondition{}, s3error.New(s3error.NotImplemented, "element %s is not supported", t.Others[0].XMLName.Local)
	}
	var headers message.Fields
	for name, value := range map[string]*string{readConditions.ifMatch: t.ETag, ifSizeHeader: t.Size, ifModifiedAtHeader: t.LastModifiedTime} {
		if value != nil && *value == "" {
			return writeCondition{}, s3error.New(s3error.InvalidArgument, "ETag, Size and LastModifiedTime must not be empty")
		} else if value != nil {
			headers = append(headers, message.Field{Name: name, Value: *value})
		}
	}
	condition, err := parseWriteCondition(headers)
	if t.VersionID != nil && *t.VersionID != "" { // minio-js adds an empty element by itself.
		err = cmp.Or(validateVersionID(*t.VersionID), err)
	}
	return condition, cmp.Or(validateKey(t.Key), err)
}

func (r *request) deleteObjects() error {
	var input deleteDocument
	if err := r.readXML(maxListXMLSize, &input); err != nil {
		return err
	}
	if count := len(input.Objects); count == 0 || count > maxDeleteKeyCount {
		return s3error.New(s3error.MalformedXML, "the request names %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	failures, configVersions := make([]error, len(input.Objects)), make([]uint64, len(input.Objects))
	deletes, deleteCtx := errgroup.WithContext(r.ctx)
	deletes.SetLimit(deleteConcurrency)
	for index, target := range input.Objects {
		deletes.Go(func() error {
			condition, err := target.parseCondition()
			if failures[index] = err; err == nil && deleteCtx.Err() == nil {
				configVersions[index], failures[index] = r.deleteKey(target.Key, condition)
			}
			// Such a failure could repeat for every key, and an SDK retries only a request that fails as a whole.
			if code := wire.GetCode(failures[index]); code == wire.CodeNoSuchBucket || code == wire.CodeUnavailable || errors.Is(failures[index], errDelayedRequest) {
				return failures[index]
			}
			return nil
		})
	}
	if err := deletes.Wait(); wire.GetCode(err) == wire.CodeNoSuchBucket {
		return err
	} else if err != nil {
		return s3error.New(s3error.InternalError, "some objects may have been deleted: %v", err)
	}

	document := startDocument("DeleteResult")
	for index, target := range input.Objects {
		r.observeConfigVersion(configVersions[index])
		element := "Deleted"
		if failures[index] != nil {
			element = "Error"
		} else if input.Quiet {
			continue
		}
		document.openElement(element)
		document.addText("Key", target.Key)
		if target.VersionID != nil {
			document.addText("VersionId", *target.VersionID)
		}
		if failures[index] != nil {
			failure := convertError(failures[index])
			document.addText("Code", failure.Code.Name)
			document.addText("Message", failure.Message)
		}
		document.closeElement(element)
	}
	return r.writeDocument(document)
}
