package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const (
	// maxNotificationXMLSize bounds the rules, of which every node keeps a copy.
	maxNotificationXMLSize = 16 << 10
	maxRuleIDLength        = 255
)

// Notifications is the part of *webhook.Service that the gateway uses.
type Notifications interface {
	ReadRules(ctx context.Context, config *routing.Config) ([]webhook.Rule, error)
	ReplaceRules(ctx context.Context, config *routing.Config, rules []webhook.Rule) error
}

type notificationDocument struct {
	XMLName   xml.Name             `xml:"NotificationConfiguration"`
	Namespace string               `xml:"xmlns,attr"`
	Queues    []queueConfiguration `xml:"QueueConfiguration"`
}

type queueConfiguration struct {
	ID     string     `xml:"Id"`
	Queue  string     `xml:"Queue"`
	Events []string   `xml:"Event"`
	Filter *keyFilter `xml:"Filter"`
}

type keyFilter struct {
	S3Key filterRules
}

type filterRules struct {
	Rules []filterRule `xml:"FilterRule"`
}

type filterRule struct{ Name, Value string }

func (r *request) getBucketNotification() error {
	if err := r.refreshConfig(); err != nil {
		return err
	}
	rules, err := r.server.options.Notifications.ReadRules(r.ctx, r.config)
	if err != nil {
		return err
	}
	document := notificationDocument{Namespace: "http://s3.amazonaws.com/doc/2006-03-01/"}
	for _, rule := range rules {
		queue := queueConfiguration{ID: rule.ID, Queue: webhook.FormatARN(rule.TargetName), Events: rule.Events}
		filters := slices.DeleteFunc([]filterRule{{"prefix", rule.Prefix}, {"suffix", rule.Suffix}}, func(filter filterRule) bool { return filter.Value == "" })
		if len(filters) > 0 {
			queue.Filter = &keyFilter{filterRules{filters}}
		}
		document.Queues = append(document.Queues, queue)
	}
	text, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	r.http.SetContentType("application/xml")
	r.http.SetBodyString(xmlDeclaration + string(text))
	return nil
}

func (r *request) putBucketNotification() error {
	var document notificationDocument
	if err := r.readExactXML(maxNotificationXMLSize, &document); err != nil {
		return err
	}
	rules, err := document.parseRules()
	if err != nil {
		return err
	}
	if err := r.refreshConfig(); err != nil {
		return err
	}
	return r.server.options.Notifications.ReplaceRules(r.beginCommand(), r.config, rules)
}

func (d *notificationDocument) parseRules() (rules []webhook.Rule, err error) {
	for index, queue := range d.Queues {
		rule, err := queue.parseRule()
		rule.ID = cmp.Or(queue.ID, fmt.Sprintf("rule-%d", index+1))
		if err == nil && slices.ContainsFunc(rules, func(earlier webhook.Rule) bool { return earlier.ID == rule.ID }) {
			err = fmt.Errorf("its Id %q is not unique", rule.ID)
		}
		if err != nil {
			return nil, s3error.New(s3error.InvalidArgument, "QueueConfiguration %d: %v", index+1, err)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func (q *queueConfiguration) parseRule() (rule webhook.Rule, err error) {
	if len(q.ID) > maxRuleIDLength {
		return rule, fmt.Errorf("its Id has %d bytes; the limit is %d", len(q.ID), maxRuleIDLength)
	}
	if rule.Events = q.Events; len(q.Events) == 0 || slices.ContainsFunc(q.Events, func(event string) bool { return webhook.EventPatterns[event] == nil }) {
		return rule, fmt.Errorf("its events are %q, expected some of %s; a copy or a form upload counts as a put", q.Events,
			strings.Join(slices.Sorted(maps.Keys(webhook.EventPatterns)), ", "))
	}
	unset := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filter := range cmp.Or(q.Filter, new(keyFilter)).S3Key.Rules {
		name := strings.ToLower(filter.Name)
		if unset[name] == nil {
			return rule, fmt.Errorf("the filter %q is unknown or repeated; expected one prefix and one suffix at most", filter.Name)
		} else if len(filter.Value) > object.MaxKeyLength {
			return rule, fmt.Errorf("its %s has %d bytes; the limit is %d", name, len(filter.Value), object.MaxKeyLength)
		}
		*unset[name] = filter.Value
		delete(unset, name)
	}
	rule.TargetName, err = webhook.ParseARN(q.Queue)
	return rule, err
}
