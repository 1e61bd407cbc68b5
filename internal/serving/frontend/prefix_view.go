package frontend

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Temporary credentials for a prefix learn nothing about the other keys of their bucket.

// clampPosition moves a position that lies beyond the prefix of grant to the end of that prefix. The result is empty either
// way, but a search for the position at which redirects begin would find a split point.
func clampPosition(request wire.RoutedRequest, grant *auth.Grant, interval routing.Interval) {
	clamp := func(position *string) {
		*position = min(*position, interval.ClampToPrefix(*position, grant.GetPrefix()))
	}
	switch request := request.(type) {
	case *wire.ListRequest:
		clamp(&request.StartAfter)
		clamp(&request.From)
	case *wire.WatchRequest:
		clamp(&request.From)
	}
}

// restrictReply removes the split points outside the prefix of admitted.grant from a handler's result, and masks its blob IDs.
func (f *Frontend) restrictReply(admitted admittedRequest, reply wire.Reply, err error) (wire.Reply, error) {
	if err = wire.ClipConfigs(admitted.grant.Prefix, &reply, err); err != nil {
		return reply, err
	}
	if reply.Message, err = decodeForwardedReply(admitted.request, reply.Message); err != nil {
		return reply, err
	}
	switch message := reply.Message.(type) {
	case *wire.ListReply:
		message.End = admitted.config.Interval.ClipEnd(message.End, admitted.grant.Prefix)
	case *wire.GetReply:
		err = f.maskBlobIDs(admitted.grant, &message.Entry)
	case *wire.GetVersionReply:
		err = f.maskBlobIDs(admitted.grant, &message.Entry)
	}
	return reply, err
}

// decodeForwardedReply returns message as it is, unless it is the encoding of one that restrictReply changes.
func decodeForwardedReply(request wire.RoutedRequest, message msgp.Marshaler) (msgp.Marshaler, error) {
	encoded, isForwarded := message.(msgp.Raw)
	if !isForwarded {
		return message, nil
	}
	var decoded wire.Message
	switch request.(type) {
	case *wire.ListRequest:
		decoded = new(wire.ListReply)
	case *wire.GetVersionRequest:
		decoded = new(wire.GetVersionReply)
	default:
		return message, nil
	}
	_, err := decoded.UnmarshalMsg(encoded)
	return decoded, err
}
