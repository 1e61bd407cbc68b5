package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	smallCount, smallSize = 50_000, 6700
	largeCount, largeSize = 32, 3 << 20
	listLimit             = 100
)

var errWrongAnswer = errors.New("wrong answer")

// testBucket is the name of a bucket in which each body is a function of its key.
type testBucket string

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s/%06d", prefix, index) }

func createBody(key string, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(body) // It never fails.
	return body
}

func (b testBucket) preloadObjects(client driver.Driver, sourceIDs []string) error {
	request := adminapi.CreateBucketRequest{Name: string(b)}
	for _, nodeID := range sourceIDs {
		request.NodeIDs = append(request.NodeIDs, routing.NodeID(nodeID))
	}
	if err := client.CreateBucket(context.Background(), request); err != nil {
		return err
	}
	return errors.Join(b.uploadObjects(client, "small", smallCount, smallSize, 64), b.uploadObjects(client, "large", largeCount, largeSize, 2))
}

func (b testBucket) uploadObjects(client driver.Driver, prefix string, count, size, concurrency int) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			_, err := b.uploadObject(client, formatKey(prefix, index), size)
			return err
		})
	}
	return group.Wait()
}

func (b testBucket) uploadObject(client driver.Driver, key string, size int) (readBack func(driver.Driver) error, err error) {
	_, err = client.Put(context.Background(), string(b), key, createBody(key, size), wire.Condition{})
	return func(reader driver.Driver) error { return b.readObject(reader, key, size) }, err
}

func (b testBucket) readObject(client driver.Driver, key string, size int) error {
	body := bytes.NewBuffer(make([]byte, 0, size))
	_, err := client.Get(context.Background(), string(b), key, object.Range{}, body)
	if wire.GetCode(err) == wire.CodeNotFound || err == nil && !bytes.Equal(body.Bytes(), createBody(key, size)) {
		return fmt.Errorf("%w: key %q is missing or has another body", errWrongAnswer, key)
	}
	return err
}

func (b testBucket) readSmallObject(client driver.Driver) (func(driver.Driver) error, error) {
	return nil, b.readObject(client, formatKey("small", rand.N(smallCount)), smallSize)
}

func (b testBucket) readLargeObject(client driver.Driver) (func(driver.Driver) error, error) {
	return nil, b.readObject(client, formatKey("large", rand.N(largeCount)), largeSize)
}

func (b testBucket) uploadSmallObject(client driver.Driver) (func(driver.Driver) error, error) {
	return b.uploadObject(client, formatKey("upload", rand.Int()), smallSize)
}

func (b testBucket) uploadLargeObject(client driver.Driver) (func(driver.Driver) error, error) {
	return b.uploadObject(client, formatKey("upload", rand.Int()), largeSize)
}

func (b testBucket) listObjects(client driver.Driver) (func(driver.Driver) error, error) {
	start := rand.N(smallCount - listLimit)
	page, err := client.List(context.Background(), string(b), "small/", formatKey("small", start), listLimit)
	for index := 0; err == nil && index < listLimit; index++ {
		if expected := formatKey("small", start+1+index); index >= len(page.Items) || page.Items[index].Key != expected {
			err = fmt.Errorf("%w: item %d of a listing is not key %q", errWrongAnswer, index, expected)
		}
	}
	return nil, err
}
