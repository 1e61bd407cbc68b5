// Package wire defines the messages of the binary protocol, and encodes them into the headers of rpc frames.
package wire

import (
	"context"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// Message is a request or reply header.
type Message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Encode returns the encoding of message, or nil if message is nil.
func Encode(message msgp.Marshaler) []byte { return appendMessage(nil, message) }

func appendMessage(buffer []byte, message msgp.Marshaler) []byte {
	if message == nil {
		return buffer
	}
	buffer, err := message.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err)) // Generated encoders fail only on types that no message uses.
	}
	return buffer
}

// WrapInvalid returns the failure of a request that validation has rejected with err.
func WrapInvalid(err error) error { return NewError(CodeInvalid, "%v", err) }

// Reply is a handler's successful result.
type Reply struct {
	Status  Status // Code is CodeOK; Config and Hints are optional.
	Message msgp.Marshaler
	Body    []byte
	Buffer  rpc.BodyBuffer
}

// EncodeResponse returns the response for a handler's result.
func EncodeResponse(reply *Reply, err error) rpc.Response {
	if err != nil {
		return rpc.Response{Header: Encode(GetStatus(err))}
	}
	size := reply.Status.Msgsize()
	if sizer, hasSize := reply.Message.(msgp.Sizer); hasSize {
		size += sizer.Msgsize()
	}
	header, _ := reply.Status.MarshalMsg(make([]byte, 0, size)) // It cannot fail, and a direct call keeps reply off the heap.
	return rpc.Response{Header: appendMessage(header, reply.Message), Body: reply.Body, Buffer: reply.Buffer}
}

// DecodeResponse decodes a successful response into message, which may be nil. For a failure code it returns the
// status both ways.
func DecodeResponse(response rpc.Response, message msgp.Unmarshaler) (*Status, error) {
	status := new(Status)
	rest, err := status.UnmarshalMsg(response.Header)
	if err == nil && status.Config != nil {
		err = status.Config.Validate()
	}
	if err == nil && status.Code == CodeOK && message != nil {
		_, err = message.UnmarshalMsg(rest)
	}
	if err != nil {
		status = NewError(CodeInternal, "malformed response: %v", err)
	}
	if status.Code != CodeOK {
		return status, status
	}
	return status, nil
}

// PeekTarget returns the Target of a client's request without decoding the rest.
func PeekTarget(request *rpc.Request) (target Target, isFound bool) {
	if request.Method < MethodGet || request.Method > MethodList && request.Method != MethodGetBatch && request.Method != MethodRenewBlob &&
		request.Method != MethodChunkToken && request.Method != MethodWatch && request.Method != MethodExport && request.Method != MethodImport &&
		request.Method != MethodGetVersion && request.Method != MethodChangeVersion && request.Method != MethodListRows && request.Method != MethodReadVote {
		return target, false
	}
	_, rest, err := msgp.ReadArrayHeaderBytes(request.Header)
	if err == nil {
		_, err = target.UnmarshalMsg(rest)
	}
	return target, err == nil
}

// Call sends request and blocks until it is answered, it times out or ctx ends. It shortens request.Timeout to the
// deadline of ctx.
func Call(ctx context.Context, transport rpc.Transport, address string, request rpc.Request) (rpc.Response, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		request.Timeout = min(request.Timeout, time.Until(deadline))
	}
	type result struct {
		response rpc.Response
		err      error
	}
	results := make(chan result, 1)
	transport.Send(address, request, func(response rpc.Response, err error) { results <- result{response, err} })
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return rpc.Response{}, ctx.Err()
	}
}
