package adminapi

import "context"

type accessKeyContextKey struct{}

// WithAccessKey makes a Client that has the peer credential act on behalf of accessKey, with its rights and under its name in the audit log.
func WithAccessKey(ctx context.Context, accessKey string) context.Context {
	return context.WithValue(ctx, accessKeyContextKey{}, accessKey)
}

func getAccessKey(ctx context.Context) string {
	accessKey, _ := ctx.Value(accessKeyContextKey{}).(string)
	return accessKey
}
