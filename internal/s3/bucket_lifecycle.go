package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// transitionMinimumHeader has S3's default in both responses, although no rule has a transition. Terraform waits for it.
const transitionMinimumHeader, transitionMinimum = "x-amz-transition-default-minimum-object-size", "all_storage_classes_128K"

type lifecycleFilter struct {
	Prefix                                    []string
	Tags                                      []struct{ Key, Value string } `xml:"Tag"`
	ObjectSizeGreaterThan, ObjectSizeLessThan []int64
	And                                       []lifecycleFilter
}

type lifecycleRule struct {
	ID, Status string
	Prefix     []string
	Filter     []lifecycleFilter
	Expiration []struct {
		Days                      *int
		Date                      *time.Time
		ExpiredObjectDeleteMarker bool
	}
	NoncurrentVersionExpiration []struct {
		NoncurrentDays          *int
		NewerNoncurrentVersions int
	}
	AbortIncompleteMultipartUpload []struct {
		DaysAfterInitiation *int
	}
}

// restrictRule adds the conditions of the filter, all of which must hold, to rule.
func (f *lifecycleFilter) restrictRule(rule *lifecycle.Rule) error {
	for _, prefix := range f.Prefix {
		if len(prefix) > len(rule.Prefix) {
			prefix, rule.Prefix = rule.Prefix, prefix
		}
		if rule.Prefix[:len(prefix)] != prefix {
			return s3error.New(s3error.InvalidArgument, "no key has both prefixes %q and %q", prefix, rule.Prefix)
		}
	}
	for _, tag := range f.Tags {
		if _, isRepeated := rule.Tags[tag.Key]; isRepeated {
			return s3error.New(s3error.InvalidArgument, "tag key %.200q is repeated", tag.Key)
		}
		rule.Tags[tag.Key] = tag.Value
	}
	for _, size := range f.ObjectSizeGreaterThan {
		rule.SizeAbove = new(max(size, *cmp.Or(rule.SizeAbove, &size)))
	}
	for _, size := range f.ObjectSizeLessThan {
		rule.SizeBelow = new(min(size, *cmp.Or(rule.SizeBelow, &size)))
	}
	for index := range f.And {
		if err := f.And[index].restrictRule(rule); err != nil {
			return err
		}
	}
	return nil
}

// setDays refuses 0, which a lifecycle.Rule would take for "never".
func setDays(days, parsed *int) error {
	if *days = *cmp.Or(parsed, new(0)); parsed != nil && *days == 0 {
		return s3error.New(s3error.InvalidArgument, "a number of days is 0, expected at least 1")
	}
	return nil
}

func (l *lifecycleRule) convertRule() (lifecycle.Rule, error) {
	rule := lifecycle.Rule{ID: l.ID, IsDisabled: l.Status == "Disabled", Tags: map[string]string{}, HasBarePrefix: len(l.Filter) == 0}
	if l.Status != "Enabled" && !rule.IsDisabled {
		return rule, s3error.New(s3error.MalformedXML, "Status is %q, expected Enabled or Disabled", l.Status)
	} else if max(len(l.Prefix)+len(l.Filter), len(l.Expiration), len(l.NoncurrentVersionExpiration), len(l.AbortIncompleteMultipartUpload)) > 1 {
		return rule, s3error.New(s3error.MalformedXML, "a rule repeats an element, or has both Prefix and Filter")
	}
	err := (&lifecycleFilter{Prefix: l.Prefix, And: l.Filter}).restrictRule(&rule)
	for _, action := range l.Expiration {
		rule.ExpirationDate, rule.ShouldRemoveLoneMarkers = cmp.Or(action.Date, new(time.Time)).UTC(), action.ExpiredObjectDeleteMarker
		err = cmp.Or(err, setDays(&rule.ExpirationDays, action.Days))
	}
	for _, action := range l.NoncurrentVersionExpiration {
		rule.KeptNoncurrentCount = action.NewerNoncurrentVersions
		err = cmp.Or(err, setDays(&rule.NoncurrentDays, action.NoncurrentDays))
	}
	for _, action := range l.AbortIncompleteMultipartUpload {
		err = cmp.Or(err, setDays(&rule.AbortUploadDays, action.DaysAfterInitiation))
	}
	return rule, err
}

func (r *request) putBucketLifecycle() error {
	var input struct {
		XMLName xml.Name        // SDKs disagree on it.
		Rules   []lifecycleRule `xml:"Rule"`
	}
	if err := r.readExactXML(maxSettingsXMLSize, &input); err != nil {
		return err
	} else if len(input.Rules) == 0 {
		return s3error.New(s3error.MalformedXML, "the lifecycle configuration has no rule")
	}
	rules := make(lifecycle.Rules, len(input.Rules))
	for index := range rules {
		var err error
		if rules[index], err = input.Rules[index].convertRule(); err != nil {
			return err
		}
	}
	encoded, err := rules.Encode()
	if err != nil {
		return s3error.New(s3error.InvalidArgument, "%v", err)
	}
	r.setHeader(transitionMinimumHeader, transitionMinimum)
	return r.updateSettings(func(settings *routing.Settings) { settings.Lifecycle = encoded })
}

func (r *request) deleteBucketLifecycle() error {
	if err := r.updateSettings(func(settings *routing.Settings) { settings.Lifecycle = "" }); err != nil {
		return err
	}
	return r.writeNoContent()
}

func (r *request) getBucketLifecycle() error {
	if err := r.refreshConfig(); err != nil {
		return err
	} else if r.config.Settings.Lifecycle == "" {
		return s3error.New(s3error.NoSuchLifecycleConfiguration, "bucket %q has no lifecycle rules", r.bucket)
	}
	r.setHeader(transitionMinimumHeader, transitionMinimum)
	document := startDocument("LifecycleConfiguration")
	for _, rule := range lifecycle.Decode(r.config.Settings.Lifecycle) {
		document.openElement("Rule")
		document.addText("ID", rule.ID)
		document.addText("Status", map[bool]string{false: "Enabled", true: "Disabled"}[rule.IsDisabled])
		addLifecycleFilter(document, &rule)
		addLifecycleActions(document, &rule)
		document.closeElement("Rule")
	}
	return r.writeDocument(document)
}

func addLifecycleFilter(document *xmlDocument, rule *lifecycle.Rule) {
	conditions, count := new(xmlDocument), len(rule.Tags)
	for _, name := range slices.Sorted(maps.Keys(rule.Tags)) {
		conditions.addTag(name, rule.Tags[name])
	}
	for index, size := range []*int64{rule.SizeAbove, rule.SizeBelow} {
		if size != nil {
			conditions.addNumber([]string{"ObjectSizeGreaterThan", "ObjectSizeLessThan"}[index], *size)
			count++
		}
	}
	isBare := rule.HasBarePrefix && count == 0
	if rule.Prefix != "" || count == 0 {
		conditions.addText("Prefix", rule.Prefix)
		count++
	}
	switch {
	case isBare:
		document.addMarkup(string(conditions.text))
	case count == 1:
		document.addMarkup("<Filter>" + string(conditions.text) + "</Filter>")
	default:
		document.addMarkup("<Filter><And>" + string(conditions.text) + "</And></Filter>")
	}
}

func addLifecycleActions(document *xmlDocument, rule *lifecycle.Rule) {
	addDays := func(name string, count int) {
		if count != 0 {
			document.addText(name, strconv.Itoa(count))
		}
	}
	if rule.ExpirationDays != 0 || !rule.ExpirationDate.IsZero() || rule.ShouldRemoveLoneMarkers {
		document.openElement("Expiration")
		if addDays("Days", rule.ExpirationDays); !rule.ExpirationDate.IsZero() {
			document.addText("Date", rule.ExpirationDate.UTC().Format(time.RFC3339))
		}
		if rule.ShouldRemoveLoneMarkers {
			document.addBool("ExpiredObjectDeleteMarker", true)
		}
		document.closeElement("Expiration")
	}
	if rule.NoncurrentDays != 0 {
		document.openElement("NoncurrentVersionExpiration")
		addDays("NoncurrentDays", rule.NoncurrentDays)
		addDays("NewerNoncurrentVersions", rule.KeptNoncurrentCount)
		document.closeElement("NoncurrentVersionExpiration")
	}
	if rule.AbortUploadDays != 0 {
		document.openElement("AbortIncompleteMultipartUpload")
		addDays("DaysAfterInitiation", rule.AbortUploadDays)
		document.closeElement("AbortIncompleteMultipartUpload")
	}
}

// lifecycleCache is a direct-mapped cache of decoded rules, by bucket.
type lifecycleCache [256]atomic.Pointer[decodedRules]

type decodedRules struct {
	encoded string
	rules   lifecycle.Rules
}

func (c *lifecycleCache) getRules(config *routing.Config) lifecycle.Rules {
	slot := &c[uint64(config.GetBucketID())%uint64(len(c))]
	decoded := slot.Load()
	if decoded == nil || decoded.encoded != config.Settings.Lifecycle {
		decoded = &decodedRules{config.Settings.Lifecycle, lifecycle.Decode(config.Settings.Lifecycle)}
		slot.Store(decoded)
	}
	return decoded.rules
}

// setExpirationHeader tells when current expires, by the rules that this node knows.
func (r *request) setExpirationHeader(current *object.Entry) {
	if r.config.Settings.Lifecycle == "" {
		return
	}
	candidate := &lifecycle.Candidate{Key: r.key, Size: current.Size, Tags: current.GetTags(), Since: time.Unix(0, current.ModifiedAt)}
	if rule, expiresAt := r.server.lifecycleCache.getRules(r.config).FindExpiry(candidate, lifecycle.Day); rule != nil {
		r.setHeader("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, expiresAt.UTC().Format(http.TimeFormat), url.PathEscape(rule.ID)))
	}
}
