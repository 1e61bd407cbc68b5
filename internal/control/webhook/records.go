// Package webhook posts the changes of buckets to HTTP receivers, in the event format of S3 (R21). The directory holds the targets
// and each bucket's rules. A subscription is a watch whose cursor is a hidden entry of its bucket, so the feed is the only queue.
package webhook

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxURLLength = 2048
	// secretPrefix precedes the base64 of a signing key, as Standard Webhooks has it.
	secretPrefix     = "whsec_"
	signingKeyLength = 32
	arnPrefix        = "arn:reelstore:sqs::"
	arnSuffix        = ":webhook"
)

// Target is the directory's record of a receiver.
type Target struct {
	Name, URL  string
	SigningKey []byte
}

// OpenTargets returns the table of targets, by name.
func OpenTargets(d *directory.Directory) directory.Table[Target] {
	return directory.NewTable[Target](d, "webhook")
}

// NewTarget returns a target with a random signing key.
func NewTarget(name string) *Target {
	created := &Target{Name: name, SigningKey: make([]byte, signingKeyLength)}
	rand.Read(created.SigningKey)
	return created
}

// FormatSecret returns the form of the signing key that a receiver is configured with.
func (t *Target) FormatSecret() string {
	return secretPrefix + base64.StdEncoding.EncodeToString(t.SigningKey)
}

var targetNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// ValidateTargetName returns an error unless name can be part of an ARN and of a metric's label.
func ValidateTargetName(name string) error {
	if !targetNamePattern.MatchString(name) {
		return fmt.Errorf("webhook name %.80q is invalid: expected 1 to 63 lower-case letters, digits and hyphens, and no hyphen first", name)
	}
	return nil
}

// ValidateURL returns an error unless text is an absolute HTTP or HTTPS URL without credentials. The error does not repeat text.
func ValidateURL(text string) error {
	if len(text) > maxURLLength {
		return fmt.Errorf("the URL has %d bytes; the limit is %d", len(text), maxURLLength)
	}
	switch parsed, err := url.Parse(text); {
	case err != nil:
		return fmt.Errorf("the URL is malformed: %w", errors.Unwrap(err))
	case parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "":
		return errors.New("the URL must start with http:// or https:// and a host")
	case parsed.User != nil:
		return errors.New("the URL must not contain a user or password; the receiver authenticates a delivery by its signature")
	}
	return nil
}

// RedactURL returns only the scheme and the host of text, because any other part may be a credential.
func RedactURL(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}

// FormatARN returns the name of a target in a notification configuration.
func FormatARN(targetName string) string { return arnPrefix + targetName + arnSuffix }

// ParseARN is the inverse of FormatARN.
func ParseARN(arn string) (targetName string, err error) {
	targetName = strings.TrimSuffix(strings.TrimPrefix(arn, arnPrefix), arnSuffix)
	if FormatARN(targetName) != arn {
		return "", fmt.Errorf("%.200q is not the ARN of a webhook: expected %s", arn, FormatARN("NAME"))
	}
	return targetName, ValidateTargetName(targetName)
}

// The names of events in a record. A copy, a form upload, an import and a restore count as puts.
const (
	eventPut       = "ObjectCreated:Put"
	eventMultipart = "ObjectCreated:CompleteMultipartUpload"
	eventDelete    = "ObjectRemoved:Delete"
)

// EventPatterns holds, by each supported value in Rule.Events, the events that it selects.
var EventPatterns = map[string][]string{
	"s3:ObjectCreated:*":   {eventPut, eventMultipart},
	"s3:" + eventPut:       {eventPut},
	"s3:" + eventMultipart: {eventMultipart},
	"s3:ObjectRemoved:*":   {eventDelete},
	"s3:" + eventDelete:    {eventDelete},
}

func getEventName(change *wire.Change) string {
	switch {
	case change.Kind == wire.ChangeDelete:
		return eventDelete
	case change.PartCount > 0 && !change.IsCopy:
		return eventMultipart
	}
	return eventPut
}

// formatSequencer orders the events of a key (R21). A write that leaves the current version in place repeats its sequencer.
// The versions of a re-created bucket start anew, so its sequencers have a prefix. Its first digit exceeds that of every
// timestamp, so they sort above those without one, whichever side a receiver pads.
func formatSequencer(recreationCount uint32, change *wire.Change) string {
	sequencer := strings.ToUpper(strings.ReplaceAll(change.GetCurrentSince().String(), ".", ""))
	if recreationCount == 0 {
		return sequencer
	}
	return fmt.Sprintf("F%015X%s", recreationCount, sequencer)
}

// Rule is one QueueConfiguration of a bucket.
type Rule struct {
	ID, TargetName string
	Events         []string
	Prefix, Suffix string
}

func (r *Rule) matchesChange(change *wire.Change) bool {
	return strings.HasPrefix(change.Key, r.Prefix) && strings.HasSuffix(change.Key, r.Suffix) &&
		slices.ContainsFunc(r.Events, func(pattern string) bool { return slices.Contains(EventPatterns[pattern], getEventName(change)) })
}

// bucketRecord is the directory's record of one bucket's notifications, by the bucket's ID.
type bucketRecord struct {
	BucketID routing.PartitionID
	Rules    []Rule
	// SubscriptionIDs is by target. An ID changes with its target's rules, so that no worker with the earlier rules advances its cursor.
	SubscriptionIDs map[string]uint64
}

func (b *bucketRecord) selectRules(targetName string) []Rule {
	return slices.DeleteFunc(slices.Clone(b.Rules), func(rule Rule) bool { return rule.TargetName != targetName })
}
