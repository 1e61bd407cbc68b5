package promises

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/reelhouse/reelstore/client"
)

// store is a client of one public protocol.
type store interface {
	getName() string
	getObject(ctx context.Context, name objectName, offset int) (eTag string, body []byte, result outcome)
	putObject(ctx context.Context, name objectName, written *value, body []byte, expectedETag string) outcome
	deleteObject(ctx context.Context, name objectName) outcome
	listObjects(ctx context.Context, bucket, prefix, delimiter string) (eTags map[string]string, result outcome)
	// createBucket returns outcomePrecondition for a name that is taken, if the protocol reports that.
	createBucket(ctx context.Context, bucket string) outcome
	// deleteBucket returns outcomePrecondition for a bucket that is not empty.
	deleteBucket(ctx context.Context, bucket string) outcome
}

type nativeStore struct {
	*client.Client
	name string
}

func classifyNativeError(err error) outcome {
	switch {
	case err == nil:
		return outcomeOK
	case errors.Is(err, client.ErrOutcomeUnknown):
		return outcomeUnknown
	case errors.Is(err, client.ErrNotFound):
		return outcomeNotFound
	case errors.Is(err, client.ErrNoSuchBucket):
		return outcomeNoBucket
	case errors.Is(err, client.ErrPreconditionFailed), errors.Is(err, client.ErrBucketNotEmpty), errors.Is(err, client.ErrBucketExists):
		return outcomePrecondition
	case errors.Is(err, client.ErrAccessDenied):
		return outcomeDenied
	case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return outcomeRefused
	}
	return newUnexpectedOutcome(err)
}

func (s nativeStore) getName() string { return s.name }

func (s nativeStore) getObject(ctx context.Context, name objectName, offset int) (string, []byte, outcome) {
	opened, err := s.Get(ctx, name.bucket, name.key, &client.GetOptions{Offset: int64(offset)})
	if err != nil {
		return "", nil, classifyNativeError(err)
	}
	defer opened.Close()
	body, err := io.ReadAll(opened)
	return opened.ETag, body, classifyNativeError(err)
}

func (s nativeStore) putObject(ctx context.Context, name objectName, _ *value, body []byte, expectedETag string) outcome {
	var options client.PutOptions
	if expectedETag == absentETag {
		options.Condition = client.IfAbsent()
	} else if expectedETag != "" {
		options.Condition = client.IfETag(expectedETag)
	}
	_, err := s.Put(ctx, name.bucket, name.key, bytes.NewReader(body), &options)
	return classifyNativeError(err)
}

func (s nativeStore) deleteObject(ctx context.Context, name objectName) outcome {
	return classifyNativeError(s.Delete(ctx, name.bucket, name.key, nil))
}

func (s nativeStore) listObjects(ctx context.Context, bucket, prefix, delimiter string) (map[string]string, outcome) {
	eTags, previous := map[string]string{}, ""
	for item, err := range s.List(ctx, bucket, &client.ListOptions{Prefix: prefix, Delimiter: delimiter}) {
		if err != nil {
			return nil, classifyNativeError(err)
		} else if item.Key <= previous {
			return nil, outcomeUnordered
		}
		eTags[item.Key], previous = item.ETag, item.Key
	}
	return eTags, outcomeOK
}

func (s nativeStore) createBucket(ctx context.Context, bucket string) outcome {
	return classifyNativeError(s.CreateBucket(ctx, bucket))
}

func (s nativeStore) deleteBucket(ctx context.Context, bucket string) outcome {
	return classifyNativeError(s.DeleteBucket(ctx, bucket))
}
