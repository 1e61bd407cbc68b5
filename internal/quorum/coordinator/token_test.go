package coordinator

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestDecidedUploadKeepsTokenOfDiskFormat2(t *testing.T) {
	const bucketID = 9
	c := &Coordinator{TokenKey: []byte("token key")}
	entry := &object.Entry{Key: "key", Size: 1, PartCount: 1, Extents: []object.Extent{{Size: 1}}}
	token := &wire.Token{Version: object.Version{Timestamp: 1, OperationID: 2, CASCount: 3}, WriterID: 4, ModifiedAt: 5}
	mac := hmac.New(sha256.New, c.TokenKey)
	require.NoError(t, binary.Write(mac, binary.BigEndian, []uint64{bucketID, entry.ComputeLegacyDigest(), 1, 2, 3, 4, 5}))
	mac.Write([]byte(entry.Key))
	token.MAC = [16]byte(mac.Sum(nil))
	require.True(t, c.isTokenValid(bucketID, token, entry, nil))
	entry.MD5[0]++
	require.False(t, c.isTokenValid(bucketID, token, entry, nil))
}
