package upgrade

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	acceptedBucket = "accepted" // A majority has accepted a config and a write, and no source has learned either.
	jointBucket    = "joint"    // Its move to node-3 is in the joint step.
	acceptedKey    = "accepted"
	acceptedBody   = "accepted, but not committed"
)

// proposer plays a proposer that crashes, which no command can do at an exact step.
type proposer struct {
	t         *testing.T
	transport rpc.Transport
	ballot    paxos.Ballot
}

// callMajority sends request to the first two sources of config.
func (p *proposer) callMajority(config *routing.Config, method rpc.Method, request msgp.Marshaler, body []byte) {
	for _, source := range config.Sources[:2] {
		response, err := wire.Call(p.t.Context(), p.transport, source.Address, rpc.Request{Method: method, Header: wire.Encode(request), Body: body, Timeout: waitTimeout})
		require.NoError(p.t, err)
		_, err = wire.DecodeResponse(response, nil)
		require.NoError(p.t, err)
		if phase, isWrite := request.(*wire.InstancePaxosRequest); isWrite {
			var reply wire.InstancePaxosReply
			_, err = wire.DecodeResponse(response, &reply)
			require.NoError(p.t, err)
			require.Equal(p.t, phase.Ballot, reply.Acceptor.Promised, "%s has refused the phase: %+v", source.NodeID, reply)
		}
	}
}

func (p *proposer) chooseConfig(config, successor *routing.Config) {
	for _, value := range []*routing.Config{nil, successor} {
		p.callMajority(config, wire.MethodConfigPaxos, &wire.ConfigPaxosRequest{Fence: wire.NewFence(config), Ballot: p.ballot, Value: value}, nil)
	}
}

// writeOpenInstances runs while node-3 is down. The nodes must be killed within 5 s, or they finish the accepted config (R2).
func (w *workspace) writeOpenInstances(c s3Client, file *clusterfile.File) {
	secret, err := server.ReadSecretFile(w.getPath("cluster.secret"))
	require.NoError(w.t, err)
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewPeerCredentials(secret...)})
	defer pool.Close()
	p := &proposer{t: w.t, transport: pool, ballot: paxos.Ballot{Round: 7, Nonce: 1}}
	dispatcher := dispatch.New(dispatch.Options{Transport: pool, Seeds: []string{file.Nodes[0].Address}})

	config, err := dispatcher.RefreshConfig(w.t.Context(), jointBucket)
	require.NoError(w.t, err)
	joint := config.EnterJoint(time.Now().UnixNano())
	p.chooseConfig(config, joint)
	p.callMajority(config, wire.MethodExchangeConfig, &wire.ExchangeConfigRequest{PartitionID: joint.PartitionID, Config: joint}, nil)
	require.Empty(w.t, c.putObject(jointBucket, "during", "first", 1000))

	body := []byte(acceptedBody)
	entry := &object.Entry{Key: acceptedKey, Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
	token, err := dispatcher.CreateToken(w.t.Context(), acceptedBucket, entry, dispatch.WriteOptions{})
	require.NoError(w.t, err)
	entry.Version, entry.WriterID, entry.ModifiedAt = token.Version, token.WriterID, token.ModifiedAt
	config, err = dispatcher.RefreshConfig(w.t.Context(), acceptedBucket)
	require.NoError(w.t, err)
	request := &wire.InstancePaxosRequest{Fence: wire.NewFence(config), Key: acceptedKey, Base: token.Version}
	request.Base.CASCount--
	request.Ballot = paxos.Ballot{ConfigVersion: config.Version, Round: 1 << 20, Nonce: 1} // Above the promise for the token (W1).
	p.callMajority(config, wire.MethodInstancePaxos, request, nil)
	request.Value = entry
	p.callMajority(config, wire.MethodInstancePaxos, request, body)
	public := config.CreateSuccessor()
	public.Settings.IsPublicRead, public.StateVersion = true, public.Version
	p.chooseConfig(config, public)
}

// checkOpenInstances requires that both accepted values win, and that the joint move commits.
func (w *workspace) checkOpenInstances(c s3Client) {
	require.Equal(w.t, hashBody([]byte(acceptedBody)), c.readObjects(acceptedBucket)[acceptedKey].SHA256) // A chosen value needs no commit (W5).
	require.Equal(w.t, "PreconditionFailed", c.putObject(acceptedBucket, acceptedKey, "upgraded", 100, addIfAbsent))
	require.Equal(w.t, hashBody([]byte(acceptedBody)), c.readObject(acceptedBucket, acceptedKey).SHA256)
	w.waitUntil(func() error {
		acl, err := c.GetBucketAcl(w.t.Context(), &s3.GetBucketAclInput{Bucket: new(acceptedBucket)})
		if err == nil && len(acl.Grants) == 1 {
			err = fmt.Errorf("bucket %s has only its owner's grant", acceptedBucket)
		}
		return err
	})

	w.waitUntil(func() error {
		if move := w.readConfig(jointBucket).Move; move.State != "committed" {
			return fmt.Errorf("the move of bucket %s is %s", jointBucket, move.State)
		}
		return nil
	})
	w.waitForMatchingCopies(jointBucket)
	objects := c.readObjects(jointBucket)
	require.Equal(w.t, hashBody(generateBody("first before", 1_100_000)), objects["before"].SHA256)
	require.Equal(w.t, hashBody(generateBody("first during", 1000)), objects["during"].SHA256)
}
