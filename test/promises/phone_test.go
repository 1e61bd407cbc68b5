package promises

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
)

// phoneStore opens a new client for each call. Its first request thus leaves with the handshake, names the bucket
// instead of a config, and is forwarded.
type phoneStore struct{ options client.Options }

func (c *testCluster) openPhone() phoneStore {
	options, err := client.LoadOptions(c.FilePath)
	require.NoError(c.t, err)
	options.Addresses, options.MaxConnections = c.seeds, 4
	return phoneStore{options}
}

func (s phoneStore) callOnNewClient(call func(nativeStore) outcome) outcome {
	opened, err := client.New(s.options)
	if err != nil {
		return outcomeRefused
	}
	defer opened.Close()
	return call(nativeStore{Client: opened})
}

func (phoneStore) getName() string { return "phone" }

func (s phoneStore) getObject(ctx context.Context, name objectName, offset int) (eTag string, body []byte, result outcome) {
	result = s.callOnNewClient(func(opened nativeStore) (result outcome) {
		eTag, body, result = opened.getObject(ctx, name, offset)
		return result
	})
	return eTag, body, result
}

func (s phoneStore) putObject(ctx context.Context, name objectName, written *value, body []byte, expectedETag string) outcome {
	return s.callOnNewClient(func(opened nativeStore) outcome { return opened.putObject(ctx, name, written, body, expectedETag) })
}

func (s phoneStore) deleteObject(ctx context.Context, name objectName) outcome {
	return s.callOnNewClient(func(opened nativeStore) outcome { return opened.deleteObject(ctx, name) })
}

func (s phoneStore) listObjects(ctx context.Context, bucket, prefix, delimiter string) (eTags map[string]string, result outcome) {
	result = s.callOnNewClient(func(opened nativeStore) (result outcome) {
		eTags, result = opened.listObjects(ctx, bucket, prefix, delimiter)
		return result
	})
	return eTags, result
}

func (s phoneStore) createBucket(ctx context.Context, bucket string) outcome {
	return s.callOnNewClient(func(opened nativeStore) outcome { return opened.createBucket(ctx, bucket) })
}

func (s phoneStore) deleteBucket(ctx context.Context, bucket string) outcome {
	return s.callOnNewClient(func(opened nativeStore) outcome { return opened.deleteBucket(ctx, bucket) })
}
