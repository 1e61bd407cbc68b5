package simulation

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/control/standby"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	// standbyPrefix and the name of a machine name its endpoints in the origin's network.
	standbyPrefix = "standby-"
	// portSuffix makes the name of a machine a valid address of a cluster file.
	portSuffix = ":1"
)

// originTransport is the endpoint of a node of one cluster in the network of another.
type originTransport struct{ *endpoint }

// Send implements rpc.Transport.
func (t originTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	t.endpoint.Send(strings.TrimSuffix(address, portSuffix), request, done)
}

func (c *cluster) connectToS3(*adminapi.ImportSource) (s3import.Source, error) {
	return c.importSource, nil
}

// createConnector returns the standby.Connector of the process with the endpoint own. Its transports are closed with that.
func (c *cluster) createConnector(own *endpoint) standby.Connector {
	return func(file *clusterfile.File) (rpc.Transport, func(), error) {
		created := &endpoint{network: c.origin.network, name: standbyPrefix + own.name, principal: rpc.Principal{AccessKey: file.AccessKey}}
		closeEndpoint := func() { created.isClosed.Store(true) }
		created.beforeSend = func() {
			if own.isClosed.Load() {
				closeEndpoint()
			}
		}
		return originTransport{created}, closeEndpoint, nil
	}
}
