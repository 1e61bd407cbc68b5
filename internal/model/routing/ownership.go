package routing

// Ownership is the S3 object ownership of a bucket. All objects have one owner, so it only decides who may publish an
// object by its ACL, and whether those ACLs apply.
type Ownership uint8

// Ownerships. The values are stored.
const (
	OwnershipUnset        Ownership = iota // Object ACLs apply, and publishing needs the admin right.
	OwnershipPreferred                     // Object ACLs apply, and publishing needs the write right.
	OwnershipObjectWriter                  // Like OwnershipPreferred.
	OwnershipEnforced                      // Object ACLs do not apply.
)

// String returns the name that S3 uses, or "" for OwnershipUnset.
func (o Ownership) String() string {
	return getName(int(o), "", "BucketOwnerPreferred", "ObjectWriter", "BucketOwnerEnforced")
}

// AllowsWriterACLs reports whether the write right suffices to publish an object.
func (o Ownership) AllowsWriterACLs() bool {
	return o == OwnershipPreferred || o == OwnershipObjectWriter
}

// GetOwnership returns the ownership of any bucket but the system bucket.
func (s *Settings) GetOwnership() Ownership {
	if s.IgnoresObjectACLs {
		return OwnershipEnforced
	} else if s.ClusterID <= uint32(OwnershipObjectWriter) {
		return Ownership(s.ClusterID)
	}
	return OwnershipUnset
}

// SetOwnership sets the result of GetOwnership. It uses ClusterID, which only the system bucket needs: a node of cluster
// version 4 would drop a new field, so an admin could not allow writers to publish until an upgrade is finalized.
func (s *Settings) SetOwnership(ownership Ownership) {
	if s.IgnoresObjectACLs, s.ClusterID = ownership == OwnershipEnforced, 0; ownership.AllowsWriterACLs() {
		s.ClusterID = uint32(ownership)
	}
}
