package dispatch

// GetLostWriteBound is routing.Config.GetLostWriteBound for found, which this dispatcher has read.
func (d *Dispatcher) GetLostWriteBound(found *Object) int64 {
	if bucket := d.findBucket(found.Bucket); bucket != nil {
		if nearest := bucket.findNearestRoute(bucket.getKeySpace().ComputeRoutingKey(found.Entry.Key)); nearest != nil {
			return nearest.config.GetLostWriteBound(found.Entry.Version)
		}
	}
	return 0
}
