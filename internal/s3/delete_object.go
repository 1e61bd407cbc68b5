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
func (r *request) deleteKey(key string, selector wire.VersionSelector, condition writeCondition, probed probedToken) (result dispatch.WriteResult, err error) {
	condition.needsObject = condition.hasIfMatch // Only a tombstone keeps an abandoned put from following a successful delete (R7).
	err = r.writeConditionally(key, condition, func(options dispatch.WriteOptions, violation error) (err error) {
		if violation != nil {
			return violation
		}
		if options.Condition.Kind == wire.Unconditional {
			options.EarlierToken = probed.Token
		}
		options.MayShareTombstone, options.RequiresUnversioned = true, selector.IsNull
		options.BeforeOverwrite = func(version object.Version, modifiedAt time.Time) error {
			return r.checkDelete(key, probed, version, modifiedAt)
		}
		result, err = r.server.options.Dispatcher.Write(r.ctx, r.bucket, &object.Entry{Key: key, IsTombstone: true}, nil, options)
		r.recordOwnWrite(key, &result)
		return err
	})
	return result, err
}

func (r *request) deleteObject() error {
	condition, err := parseWriteCondition(r.Headers)
	if err == nil && r.selector.IsNull {
		err = r.refreshVersioning()
	}
	if err != nil {
		return err
	} else if r.deletesVersion(r.selector) {
		return r.deleteObjectVersion(condition)
	}
	result, err := r.deleteKey(r.key, r.selector, condition, probedToken{})
	if r.configVersion = result.ConfigVersion; err != nil {
		return err
	}
	if r.versionID = result.VersionState.FormatID(r.key); r.versionID != "" {
		r.setHeader(deleteMarkerHeader, "true")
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

	selector wire.VersionSelector
	// isVersionDelete is set by probeForTargets if a version is deleted for good. version is then the result of FindVersion.
	isVersionDelete bool
	version         *dispatch.Object
	result          dispatch.WriteResult
	failure         error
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
	_, versionErr := t.parseSelector()
	return condition, cmp.Or(validateKey(t.Key), versionErr, err)
}

// parseSelector ignores an empty element, which minio-js adds by itself.
func (t *deleteTarget) parseSelector() (wire.VersionSelector, error) {
	return parseVersionID(t.Key, *cmp.Or(t.VersionID, new("")))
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
			if condition, err := target.parseCondition(); err == nil && readCtx.Err() == nil && r.deletesVersion(target.selector) {
				target.isVersionDelete = true
				if target.version, target.failure = r.server.options.Dispatcher.FindVersion(r.ctx, r.bucket, target.Key, target.selector); target.failure == nil {
					target.failure = r.checkVersionDelete(target.version, condition, r.checkDelay)
				}
				if affectsEveryKey(target.failure) {
					return target.failure
				}
			} else if err == nil && readCtx.Err() == nil {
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
		} else if version := targets[index].version; version != nil && !version.Entry.Version.IsZero() {
			versions[index] = version.LastChange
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
	versionsByKey := map[string][]*deleteTarget{}
	for index, target := range targets {
		if tokens[index].hasNextRound = hasNextRound; target.isVersionDelete {
			versionsByKey[target.Key] = append(versionsByKey[target.Key], target)
			continue
		}
		deletes.Go(func() error {
			condition, err := target.parseCondition()
			if target.failure = err; err == nil && deleteCtx.Err() == nil {
				target.result, target.failure = r.deleteKey(target.Key, target.selector, condition, tokens[index])
			}
			if affectsEveryKey(target.failure) {
				return target.failure
			}
			return nil
		})
	}
	for _, versions := range versionsByKey { // The deletes of one key would race for its entry.
		deletes.Go(func() error {
			for _, target := range versions {
				if target.failure == nil && deleteCtx.Err() == nil {
					if target.failure = r.removeProbedVersion(target, hasNextRound); affectsEveryKey(target.failure) {
						return target.failure
					}
				}
			}
			return nil
		})
	}
	return deletes.Wait()
}

// removeProbedVersion deletes target.version, unless a write has replaced or changed it since the round's probe.
func (r *request) removeProbedVersion(target *deleteTarget, hasNextRound bool) error {
	_, err := r.server.options.Dispatcher.ChangeVersion(r.ctx, r.bucket, dispatch.CreateChangeRequest(wire.RemoveVersion, target.selector, target.version))
	if wire.GetCode(err) != wire.CodePreconditionFailed {
		return err
	} else if hasNextRound {
		return errDeferredDelete
	}
	condition, err := target.parseCondition()
	if err == nil {
		target.version, err = r.removeVersion(target.Key, target.selector, condition)
	}
	return err
}

// selectVersions sets the selector of each target.
func (r *request) selectVersions(targets []*deleteTarget) error {
	hasNullVersion := false
	for _, target := range targets {
		target.selector, _ = target.parseSelector() // parseCondition reports the error.
		hasNullVersion = hasNullVersion || target.selector.IsNull
	}
	if hasNullVersion {
		return r.refreshVersioning()
	}
	return nil
}

// getMarkerID returns the ID of the delete marker that the target's delete has added or removed, or "".
func (t *deleteTarget) getMarkerID() string {
	if t.version != nil && t.version.Entry.GetVersionState().IsMarker {
		return *t.VersionID
	}
	return t.result.VersionState.FormatID(t.Key)
}

func (r *request) deleteObjects() error {
	var input deleteDocument
	if err := r.readXML(maxListXMLSize, &input); err != nil {
		return err
	}
	if count := len(input.Objects); count == 0 || count > maxDeleteKeyCount {
		return s3error.New(s3error.MalformedXML, "the request names %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	err := r.selectVersions(input.Objects)
	if err == nil {
		err = r.deleteInRounds(slices.Clone(input.Objects))
	}
	for _, target := range input.Objects {
		r.auditKey(target.Key, *cmp.Or(target.VersionID, new("")), cmp.Or(err, target.failure))
	}
	if r.isAudited = true; err != nil {
		return err
	}

	document := startDocument("DeleteResult")
	for _, target := range input.Objects {
		r.observeConfigVersion(target.result.ConfigVersion)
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
		} else if markerID := target.getMarkerID(); markerID != "" {
			document.addBool("DeleteMarker", true)
			document.addText("DeleteMarkerVersionId", markerID)
		}
		document.closeElement(element)
	}
	return r.writeDocument(document)
}
