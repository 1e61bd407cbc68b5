package s3

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// emptyBucketNode reports every key as absent.
type emptyBucketNode struct{ *mockNode }

func (emptyBucketNode) Get(context.Context, string, string, dispatch.GetOptions) (*dispatch.Object, error) {
	return nil, wire.NewError(wire.CodeNotFound, "the key does not exist")
}

func (emptyBucketNode) CreateToken(context.Context, string, *object.Entry, dispatch.WriteOptions) (wire.Token, error) {
	return wire.Token{}, nil
}

// Without a tombstone, an abandoned put could take effect after the delete (R7).
func TestConditionalDeleteOfAbsentKeyWritesTombstone(t *testing.T) {
	for _, element := range []string{"<Size>1</Size>", "<LastModifiedTime>2006-01-02T15:04:05Z</LastModifiedTime>"} {
		conditions := make(chan wire.Condition, 1)
		node := &mockNode{write: func(options dispatch.WriteOptions) error {
			conditions <- options.Condition
			return nil
		}}
		address := startServer(t, node, Options{Dispatcher: emptyBucketNode{node}}, nil)
		document := "<Delete><Object><Key>key</Key>" + element + "</Object></Delete>"
		_, body := readResponse(t, startRequest(t, address, http.MethodPost, "/bucket?delete", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(document), document)))
		require.Contains(t, body, "<Deleted>")
		require.Len(t, conditions, 1, element)
		require.Equal(t, wire.IfAbsent, (<-conditions).Kind)
	}
}
