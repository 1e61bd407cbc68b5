package clockskew

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple lagRequest lagReply

// lagRequest is the header of wire.MethodReportClientLag. It has the fields of a Request, with times in Unix nanoseconds.
type lagRequest struct {
	ClientID, RepetitionID, InvocationID uint64
	Attempt                              int
	SignedAt                             int64
	ArrivedAt                            int64 // The cluster's time, so a delay of this message does not change the lag.
	Delay                                int64 // The age of the date by the fastest clock that the gateway knows for the client, in nanoseconds.
}

type lagReply struct{ IsClockKnown bool }
