package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const seaweedVolumeProtocol = "seaweedfs-volume"

// seaweedCatalog maps keys to file IDs, which an application that uses the volume API keeps in its own database. It is
// in the generator's memory and IDs are assigned in bulk, so neither is charged to SeaweedFS.
type seaweedCatalog struct {
	fileIDs sync.Map // By bucket and key.

	mutex     sync.Mutex
	unusedIDs []string
}

func (c *seaweedCatalog) assignFileID() (string, error) {
	const assignmentCount, idsPerAssignment = 16, 512 // Each assignment names one volume.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unusedIDs) == 0 {
		for range assignmentCount {
			var assignment struct{ FID string }
			_, body, err := fasthttp.Get(nil, fmt.Sprintf("%s/dir/assign?count=%d", seaweedMasterURL, idsPerAssignment))
			if err != nil || json.Unmarshal(body, &assignment) != nil || assignment.FID == "" {
				return "", wire.NewError(wire.CodeUnavailable, "assign file IDs: response %q, error %v", body, err)
			}
			for index := 1; index < idsPerAssignment; index++ {
				c.unusedIDs = append(c.unusedIDs, fmt.Sprintf("%s_%d", assignment.FID, index))
			}
		}
	}
	index, last := rand.N(len(c.unusedIDs)), len(c.unusedIDs)-1
	fileID := c.unusedIDs[index]
	c.unusedIDs[index], c.unusedIDs = c.unusedIDs[last], c.unusedIDs[:last]
	return fileID, nil
}

// seaweedDriver is one client of the volume API. It supports whole-object GET and PUT. Each of the three volume servers
// holds every volume, so a client stays with one.
type seaweedDriver struct {
	catalog *seaweedCatalog
	options driver.HTTPOptions
	client  *fasthttp.HostClient
}

func (c *seaweedCatalog) createDriver(options driver.HTTPOptions) (driver.Driver, error) {
	address := strings.TrimPrefix(options.Endpoints[options.FirstEndpoint%len(options.Endpoints)], "http://")
	return &seaweedDriver{c, options, &fasthttp.HostClient{Addr: address, MaxConns: options.MaxConnections, MaxConnWaitTimeout: options.Timeout,
		MaxIdemponentCallAttempts: 1, NoDefaultUserAgentHeader: true, ReadBufferSize: 16 << 10, WriteBufferSize: 16 << 10}}, nil
}

func (d *seaweedDriver) sendRequest(method, bucket, path string, body []byte, sink io.Writer) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetMethod(method)
	request.SetRequestURI("http://" + d.client.Addr + "/" + path)
	request.SetBodyRaw(body)
	d.options.OnRequest(bucket, "")
	if err := d.client.DoTimeout(request, response, d.options.Timeout); err != nil || response.StatusCode()/100 != 2 {
		return wire.NewError(wire.CodeOutcomeUnknown, "%s at %s: HTTP %d, error %v", method, d.client.Addr, response.StatusCode(), err)
	}
	_, err := sink.Write(response.Body())
	return err
}

func (d *seaweedDriver) Get(_ context.Context, bucket, key string, _ object.Range, sink io.Writer) (md5 [16]byte, err error) {
	fileID, isFound := d.catalog.fileIDs.Load([2]string{bucket, key})
	if !isFound {
		return md5, wire.NewError(wire.CodeNotFound, "key %q has no file ID", key)
	}
	return md5, d.sendRequest(fasthttp.MethodGet, bucket, fileID.(string), nil, sink)
}

func (d *seaweedDriver) Put(_ context.Context, bucket, key string, body []byte, _ wire.Condition) (md5 [16]byte, err error) {
	fileID, err := d.catalog.assignFileID()
	if err == nil {
		err = d.sendRequest(fasthttp.MethodPut, bucket, fileID+"?fsync=true", body, io.Discard)
	}
	if err == nil {
		d.catalog.fileIDs.Store([2]string{bucket, key}, fileID)
	}
	return md5, err
}

var errUnsupported = wire.NewError(wire.CodeInvalid, "the volume API driver supports only get and upload")

func (*seaweedDriver) Delete(context.Context, string, string) error { return errUnsupported }

func (*seaweedDriver) List(context.Context, string, string, string, int) (*wire.ListReply, error) {
	return nil, errUnsupported
}

// CreateBucket does nothing: the volume API has no buckets.
func (*seaweedDriver) CreateBucket(context.Context, adminapi.CreateBucketRequest) error { return nil }

func (*seaweedDriver) IsRetryable(err error) bool {
	return wire.GetCode(err) == wire.CodeUnavailable || wire.GetCode(err) == wire.CodeOutcomeUnknown
}

func (d *seaweedDriver) DropConnections() { d.client.CloseIdleConnections() }
func (d *seaweedDriver) Close()           { d.DropConnections() }
