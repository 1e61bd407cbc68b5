package s3

import (
	"cmp"
	"encoding/xml"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	maxDeleteKeyCount = 1000
	deleteConcurrency = 64
)

// deleteKey succeeds on an absent key unless the condition has If-Match, as in S3. probed is that of checkDelete. It is safe for
// concurrent use.
func (r *request) deleteKey(key string, condition writeCondition, probed *wire.Token) (configVersion uint64, err error) {
	var result dispatch.WriteResult
	err = r.writeConditionally(key, condition, func(options dispatch.WriteOptions, violation error) (err error) {
		if violation != nil {
			return violation
		}
		if options.Condition.Kind == wire.Unconditional {
			options.EarlierToken = probed
		}
		options.BeforeOverwrite = func(version object.Version, modifiedAt time.Time) error {
			return r.checkDelete(key, probed, version, modifiedAt)
		}
		result, err = r.server.options.Dispatcher.Write(r.ctx, r.bucket, &object.Entry{Key: key, IsTombstone: true}, nil, options)
		return err
	})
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
	if r.configVersion, err = r.deleteKey(r.key, condition, nil); err != nil {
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

// affectsEveryKey reports whether the failure of one key could repeat for the others. An SDK retries only a request that fails as a whole.
func affectsEveryKey(err error) bool {
	return wire.GetCode(err) == wire.CodeNoSuchBucket || wire.GetCode(err) == wire.CodeUnavailable || mightUndoLaterRequest(err)
}

// probeForTargets takes a token for each target, and then probes the client once for all. A target without a token has nil.
func (r *request) probeForTargets(targets []deleteTarget) ([]*wire.Token, error) {
	tokens := make([]*wire.Token, len(targets))
	reads, readCtx := errgroup.WithContext(r.ctx)
	reads.SetLimit(deleteConcurrency)
	for index, target := range targets {
		reads.Go(func() error {
			if _, err := target.parseCondition(); err == nil && readCtx.Err() == nil {
				token, err := r.server.options.Dispatcher.CreateToken(r.ctx, r.bucket, &object.Entry{Key: target.Key, IsTombstone: true}, dispatch.WriteOptions{})
				if err == nil {
					tokens[index] = &token
				} else if affectsEveryKey(err) {
					return err
				}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return tokens, r.probeClient()
}

func (r *request) deleteObjects() error {
	var input deleteDocument
	if err := r.readXML(maxListXMLSize, &input); err != nil {
		return err
	}
	if count := len(input.Objects); count == 0 || count > maxDeleteKeyCount {
		return s3error.New(s3error.MalformedXML, "the request names %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	tokens, err := r.probeForTargets(input.Objects)
	if err != nil {
		return err
	}
	failures, configVersions := make([]error, len(input.Objects)), make([]uint64, len(input.Objects))
	deletes, deleteCtx := errgroup.WithContext(r.ctx)
	deletes.SetLimit(deleteConcurrency)
	for index, target := range input.Objects {
		deletes.Go(func() error {
			condition, err := target.parseCondition()
			if failures[index] = err; err == nil && deleteCtx.Err() == nil {
				configVersions[index], failures[index] = r.deleteKey(target.Key, condition, tokens[index])
			}
			if affectsEveryKey(failures[index]) {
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
