package webhook

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple workerList
//msgp:limit arrays:524288

// workerList is the reply of wire.MethodListWebhookWorkers, and with no IDs its request.
type workerList struct {
	SubscriptionIDs []uint64
}
