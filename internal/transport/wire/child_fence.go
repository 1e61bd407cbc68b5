package wire

import "github.com/reelhouse/reelstore/internal/model/routing"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FenceChildRequest

// FenceChildRequest makes a child source of the split in Parent refuse the child's configs, until Survivor has installed
// either the split's commit or a forced config (R14). The reply is an ExchangeConfigReply with a config of the child that
// the node knew already.
type FenceChildRequest struct {
	Parent   routing.Config
	Survivor routing.NodeID
}
