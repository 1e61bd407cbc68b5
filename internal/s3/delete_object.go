package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxDeleteKeyCount = 1000
	deleteConcurrency = 64
	// deleteRoundCount leaves one of a request's four probes for a key that changes during the last round.
	deleteRoundCount = 3
)

// errDeferredDelete cancels the delete of a key that has changed since its round's probe.
var errDeferredDelete = errors.New("the delete is left to the next round")

// probedToken is a token of a key after which the client has been probed. The zero value stands for none.
type probedToken struct {
	*wire.Token
	hasNextRound bool
	// isTimely is set if Token was received within minClientTimeout, so its ReadVersion is no later write of this client.
	isTimely bool
}

// deleteKey succeeds on an absent key unless the condition has If-Match, as in S3. It is safe for concurrent use.
func (r *request) deleteKey(key string, condition writeCondition, probed probedToken) (configVersion uint64, err error) {
	condition.needsObject = condition.hasIfMatch // Only a tombstone keeps an abandoned put from following a successful delete (R7).
	var result dispatch.WriteResult
	err = r.writeConditionally(key, condition, func(options dispatch.WriteOptions, violation error) (err error) {
		if violation != nil {
			return violation
		}
		if options.Condition.Kind == wire.Unconditional {
			options.EarlierToken = probed.Token
		}
		options.MayShareTombstone = true
		options.BeforeOverwrite = func(version object.Version, modifiedAt time.Time) error {
			return r.checkDelete(key, probed, version, modifiedAt)
		}
		result, err = r.server.options.Dispatcher.Write(r.ctx, r.bucket, &object.Entry{Key: key, IsTombstone: true}, nil, options)
		return err
	})
	return result.ConfigVersion, err
}

func (r *request) deleteObject() error {
	condition, err := parseWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	if r.configVersion, err = r.deleteKey(r.key, condition, probedToken{}); err != nil {
		return err
	}
	return r.writeNoContent()
}

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []*deleteTarget `xml:"Object"`
}

// deleteTarget has nil for an absent element.
type deleteTarget struct {
	Key                          string
	VersionID                    *string `xml:"VersionId"`
	ETag, LastModifiedTime, Size *string
	Others                       []struct{ XMLName xml.Name } `xml:",any"`

	configVersion uint64
	failure       error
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

// probeForTargets takes a token for each target, and then probes the client once for all.
func (r *request) probeForTargets(targets []*deleteTarget, isFirstRound bool) ([]probedToken, error) {
	tokens := make([]probedToken, len(targets))
	reads, readCtx := errgroup.WithContext(r.ctx)
	reads.SetLimit(deleteConcurrency)
	for index, target := range targets {
		reads.Go(func() error {
			if _, err := target.parseCondition(); err == nil && readCtx.Err() == nil {
				token, err := r.readToken(target.Key)
				if err == nil {
					tokens[index] = probedToken{Token: &token, isTimely: r.delayedSince.IsZero() && r.getDelayedArrival().IsZero()}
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
	versions := make([]any, len(tokens))
	for index, token := range tokens {
		if token.Token != nil {
			versions[index] = token.ReadVersion
		}
	}
	if isFirstRound { // A redirect must precede the first delete.
		if err := r.confirmReplacement(versions...); err != nil {
			return nil, err
		}
	} else if !r.mayProbeClient() {
		return nil, errContendedRequest
	}
	return tokens, r.probeClient()
}

// deleteInRounds stores the result of each of pending in it. All keys that change during one round share the probe of the next.
func (r *request) deleteInRounds(pending []*deleteTarget) error {
	for round := 1; len(pending) > 0; round++ {
		tokens, err := r.probeForTargets(pending, round == 1)
		if err == nil {
			err = r.deleteTargets(pending, tokens, round < deleteRoundCount)
		} else if round == 1 {
			return err
		}
		if wire.GetCode(err) == wire.CodeNoSuchBucket {
			return err
		} else if err != nil {
			return s3error.New(s3error.InternalError, "some objects may have been deleted: %v", err)
		}
		pending = slices.DeleteFunc(pending, func(target *deleteTarget) bool { return !errors.Is(target.failure, errDeferredDelete) })
	}
	return nil
}

// deleteTargets returns only a failure that affects every key.
func (r *request) deleteTargets(targets []*deleteTarget, tokens []probedToken, hasNextRound bool) error {
	deletes, deleteCtx := errgroup.WithContext(r.ctx)
	deletes.SetLimit(deleteConcurrency)
	for index, target := range targets {
		tokens[index].hasNextRound = hasNextRound
		deletes.Go(func() error {
			condition, err := target.parseCondition()
			if target.failure = err; err == nil && deleteCtx.Err() == nil {
				target.configVersion, target.failure = r.deleteKey(target.Key, condition, tokens[index])
			}
			if affectsEveryKey(target.failure) {
				return target.failure
			}
			return nil
		})
	}
	return deletes.Wait()
}

func (r *request) deleteObjects() error {
	var input deleteDocument
	if err := r.readXML(maxListXMLSize, &input); err != nil {
		return err
	}
	if count := len(input.Objects); count == 0 || count > maxDeleteKeyCount {
		return s3error.New(s3error.MalformedXML, "the request names %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	err := r.deleteInRounds(slices.Clone(input.Objects))
	for _, target := range input.Objects {
		r.auditKey(target.Key, cmp.Or(err, target.failure))
	}
	if r.isAudited = true; err != nil {
		return err
	}

	document := startDocument("DeleteResult")
	for _, target := range input.Objects {
		r.observeConfigVersion(target.configVersion)
		element := "Deleted"
		if target.failure != nil {
			element = "Error"
		} else if input.Quiet {
			continue
		}
		document.openElement(element)
		document.addText("Key", target.Key)
		if target.VersionID != nil {
			document.addText("VersionId", *target.VersionID)
		}
		if target.failure != nil {
			document.addFailure(convertError(target.failure))
		}
		document.closeElement(element)
	}
	return r.writeDocument(document)
}
