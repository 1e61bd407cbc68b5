package frontend

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A chunk request is authorized by the key that it names, and a source does not know which keys refer to a blob. So temporary
// credentials for a prefix get each blob ID encrypted for the key of its entry. Under another key it decrypts to an ID that
// does not exist. Clients treat an ID as opaque, but a node of cluster version 4 does not decrypt it.

// plainBlobIDTimeout is how long after its last such request at cluster version 4 a node still accepts unmasked IDs, so that
// downloads outlast the finalization of an upgrade.
const plainBlobIDTimeout = time.Hour

// isMaskingEnabled also renews the plainBlobIDTimeout if it returns false.
func (f *Frontend) isMaskingEnabled() bool {
	isEnabled := f.options.Directory.GetClusterVersion() >= version.Cluster5
	if !isEnabled {
		f.plainBlobIDDeadline.Store(new(time.Now().Add(plainBlobIDTimeout)))
	}
	return isEnabled
}

// createBlobCipher derives its key from the parent's secret, which every node has and no holder of grant.
func (f *Frontend) createBlobCipher(grant *auth.Grant, key string) (cipher.Block, error) {
	parent, isFound := f.options.Directory.AccessKeys.Get(grant.ParentKey)
	if !isFound {
		return nil, wire.NewError(wire.CodeDenied, "access key %s is unknown or revoked", grant.ParentKey)
	}
	mac := hmac.New(sha256.New, []byte(parent.Secret))
	mac.Write([]byte("reelstore blob mask v1: " + key))
	return aes.NewCipher(mac.Sum(nil))
}

func (f *Frontend) maskBlobIDs(grant *auth.Grant, entry *object.Entry) error {
	if len(entry.Extents) == 0 || !f.isMaskingEnabled() {
		return nil
	}
	block, err := f.createBlobCipher(grant, entry.Key)
	if err != nil {
		return err
	}
	entry.Extents = slices.Clone(entry.Extents) // A cache may share them.
	for index := range entry.Extents {
		block.Encrypt(entry.Extents[index].Blob[:], entry.Extents[index].Blob[:])
	}
	return nil
}

// serveMaskedChunk is serveGetChunk for any principal.
func (f *Frontend) serveMaskedChunk(ctx context.Context, call *rpc.Call, request *wire.GetChunkRequest) (wire.Reply, error) {
	if call.Principal.Grant.GetPrefix() == "" {
		return f.serveGetChunk(ctx, call, request)
	}
	// Nodes learn of a finalization at different times, so each tries the other kind of ID second.
	isMaskedOrder := []bool{true}
	if !f.isMaskingEnabled() {
		isMaskedOrder = []bool{false, true}
	} else if deadline := f.plainBlobIDDeadline.Load(); deadline != nil && time.Now().Before(*deadline) {
		isMaskedOrder = []bool{true, false}
	}
	block, err := f.createBlobCipher(call.Principal.Grant, request.Key)
	if err != nil {
		return wire.Reply{}, err
	}
	var reply wire.Reply
	for _, isMasked := range isMaskedOrder {
		attempt := *request
		if isMasked {
			block.Decrypt(attempt.Chunk.Blob[:], request.Chunk.Blob[:])
		}
		if reply, err = f.serveGetChunk(ctx, call, &attempt); err == nil {
			break
		}
		reply.Buffer.Release()
		failure := *wire.GetStatus(err) // The error may be shared.
		failure.Message = strings.ReplaceAll(failure.Message, attempt.Chunk.String(), request.Chunk.String())
		if reply, err = (wire.Reply{}), &failure; failure.Code != wire.CodeMissingChunk && failure.Code != wire.CodeUnavailable {
			break
		}
	}
	return reply, err
}
