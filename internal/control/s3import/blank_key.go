package s3import

import (
	"context"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// S3 allows a key that is only whitespace, but the library refuses it. So the library gets placeholderKey, and its transport
// restores the key.
const placeholderKey = "_"

type blankKey struct{}

// substituteBlankKey returns the context and the object name with which the library requests key.
func substituteBlankKey(ctx context.Context, key string) (context.Context, string) {
	if key == "" || strings.TrimSpace(key) != "" {
		return ctx, key
	}
	return context.WithValue(ctx, blankKey{}, key), placeholderKey
}

// blankKeyRestorer undoes substituteBlankKey in a request's path, and signs the request again.
type blankKeyRestorer struct {
	transport http.RoundTripper
	source    *adminapi.ImportSource
}

// RoundTrip implements http.RoundTripper.
func (r blankKeyRestorer) RoundTrip(request *http.Request) (*http.Response, error) {
	key, isBlank := request.Context().Value(blankKey{}).(string)
	bucketPath, hasPlaceholder := strings.CutSuffix(request.URL.Path, placeholderKey) // The query of the bucket's region has none.
	if !isBlank || !hasPlaceholder {
		return r.transport.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.URL.Path, request.URL.RawPath = bucketPath+key, s3utils.EncodePath(bucketPath+key)
	// The scope ends with REGION/s3/aws4_request. An anonymous request has none.
	if scope, _, isSigned := strings.Cut(request.Header.Get("Authorization"), "/s3/aws4_request"); isSigned {
		request = signer.SignV4(*request, r.source.AccessKey, r.source.SecretKey, r.source.SessionToken, scope[strings.LastIndexByte(scope, '/')+1:])
	}
	return r.transport.RoundTrip(request)
}
