package object

// ACLAttribute has the value PublicReadACL if anyone may read the object while it is its key's current version.
const (
	ACLAttribute  = "x-amz-acl"
	PublicReadACL = "public-read"
)

// IsPublic reports whether the entry has PublicReadACL.
func (e *Entry) IsPublic() bool { return e.GetAttribute(ACLAttribute) == PublicReadACL }

// RemoveTags changes only e, and not the attributes that it shares with other entries.
func (e *Entry) RemoveTags() {
	if e.GetAttribute(TagsAttribute) != "" {
		e.Attributes = SetAttribute(e.Attributes, TagsAttribute, "")
	}
}
