package assignment

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple workerList
//msgp:limit arrays:524288

// workerList is the reply of Options.Method, and with no IDs its request.
type workerList struct {
	JobIDs []uint64
}
