package directory

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/policy"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// Both protocols describe a request as an Access, and leave the decision to Caller.

// Action is a class of requests that the same callers may send.
type Action uint8

// Actions. The zero value needs the highest right.
const (
	ActionAdminister  Action = iota
	ActionPublish            // Makes an object public by its ACL. The bucket's ownership may allow it to writers.
	ActionModify             // Deletes an object or changes it in place.
	ActionUpload             // Includes every step of a multipart upload.
	ActionReadHistory        // May reveal deleted or replaced objects, or their keys.
	ActionList
	ActionDescribe // Reads an object's tags or ACL.
	ActionGet
	ActionLocate // Reveals the bucket's routing config or region.
	ActionNone   // The handler authorizes the request.
)

// GetRight returns the right that allows a in every bucket.
func (a Action) GetRight() Right {
	switch a {
	case ActionNone:
		return RightNone
	case ActionLocate, ActionGet, ActionDescribe, ActionList, ActionReadHistory:
		return RightRead
	case ActionUpload, ActionModify:
		return RightWrite
	}
	return RightAdmin
}

// Access is what a request does in a bucket.
type Access struct {
	Action Action
	Key    string // The object's key, or the prefix of a listing or a watch.
	// IsObjectPublic is set once ActionGet has found that the key's current version has object.PublicReadACL.
	IsObjectPublic bool
}

// Caller is the authenticated sender of a request. The zero value is anonymous.
type Caller struct {
	Key   *AccessKey
	Grant *auth.Grant // Not nil for temporary credentials, which have not expired. Key is then their parent.
}

// HasRight reports whether the caller's own credentials allow access to the bucket of config.
func (c Caller) HasRight(config *routing.Config, access Access) bool {
	if access.Action == ActionPublish && config.Settings.GetOwnership().AllowsWriterACLs() {
		access.Action = ActionModify
	}
	return c.Key != nil && c.Key.HasRight(config, access.Action.GetRight()) && c.isGranted(config.Name, access)
}

// HasRightOnName is HasRight for some bucket called bucketName, or for every bucket if that is AllBuckets.
func (c Caller) HasRightOnName(bucketName string, access Access) bool {
	return c.Key != nil && c.Key.HasRightOnName(bucketName, access.Action.GetRight()) && c.isGranted(bucketName, access)
}

// IsAuthorized reports whether the caller's credentials, or the settings in config, allow access.
func (c Caller) IsAuthorized(config *routing.Config, access Access) bool {
	return access.Action == ActionNone || c.HasRight(config, access) || c.IsAllowedAsPublic(config, access)
}

// IsAllowedAsPublic reports whether the settings in config allow access. They never extend temporary credentials.
func (c Caller) IsAllowedAsPublic(config *routing.Config, access Access) bool {
	if c.Grant != nil {
		return false
	}
	switch settings := &config.Settings; access.Action {
	case ActionLocate:
		return settings.IsPublicRead || policy.Get(config).AllowsLocation()
	case ActionGet:
		return settings.IsPublicRead || access.IsObjectPublic && !settings.IgnoresObjectACLs || policy.Get(config).AllowsGet(access.Key)
	case ActionDescribe:
		return settings.IsPublicRead
	case ActionList:
		return settings.IsPublicRead || policy.Get(config).AllowsList(access.Key)
	}
	return false
}

func (c Caller) isGranted(bucketName string, access Access) bool {
	if c.Grant == nil {
		return true
	} else if bucketName != c.Grant.Bucket {
		return false
	}
	switch access.Action {
	case ActionLocate:
		return true
	case ActionGet, ActionDescribe, ActionList, ActionReadHistory:
		return c.Grant.MayRead && strings.HasPrefix(access.Key, c.Grant.Prefix)
	case ActionUpload:
		return c.Grant.MayUpload && strings.HasPrefix(access.Key, c.Grant.Prefix)
	}
	return false
}

// DescribeGrant returns a suffix for the message of a denial, which is "" for other credentials than temporary ones.
func (c Caller) DescribeGrant() string {
	if c.Grant == nil {
		return ""
	}
	return "; these temporary credentials may only " + c.Grant.String() + ", within the rights of access key " + c.Grant.ParentKey
}
