package watch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// receiver is a webhook on loopback. It verifies each signature, and parses the records with the types of another S3 client.
type receiver struct {
	arn, url     string
	isFailing    atomic.Bool
	failureCount atomic.Int64

	mutex   sync.Mutex
	key     []byte
	records []notification.Event
}

// startReceiver passes each accepted record to onRecord, or keeps it if that is nil.
func (c *testCluster) startReceiver(name string, onRecord func(*notification.Event)) *receiver {
	r := new(receiver)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || r.isFailing.Load() { // A node may be killed during its request.
			r.failureCount.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var message notification.Info
		assert.NoError(c, json.Unmarshal(body, &message))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		mac := hmac.New(sha256.New, r.key)
		fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("webhook-id"), request.Header.Get("webhook-timestamp"), body)
		assert.Equal(c, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.Header.Get("webhook-signature"))
		for _, record := range message.Records {
			if onRecord != nil {
				onRecord(&record)
			} else {
				r.records = append(r.records, record)
			}
		}
	}))
	c.Cleanup(server.Close)
	defined, err := c.admin.SetWebhook(c.ctx, name, server.URL)
	require.NoError(c, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.arn, r.url = defined.ARN, server.URL
	r.key, err = base64.StdEncoding.DecodeString(strings.TrimPrefix(defined.Secret, "whsec_"))
	require.NoError(c, err)
	return r
}

func (r *receiver) createRule(id string, events ...types.Event) types.QueueConfiguration {
	return types.QueueConfiguration{Id: &id, QueueArn: &r.arn, Events: events}
}

// waitForRecord returns the first record with eventName and the URL-encoded key.
func (c *testCluster) waitForRecord(r *receiver, eventName, key string) (found notification.Event) {
	c.Helper()
	c.waitForCheck(func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		index := slices.IndexFunc(r.records, func(record notification.Event) bool {
			return record.EventName == eventName && record.S3.Object.Key == key
		})
		if index < 0 {
			return fmt.Errorf("none of %d records is %s of %q", len(r.records), eventName, key)
		}
		found = r.records[index]
		return nil
	})
	return found
}

func (r *receiver) listKeys() (keys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		keys = append(keys, record.S3.Object.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// putRules retries for about conditionTimeout, because a gateway answers 503 to each change of rules that takes over 900 ms.
func (c *testCluster) putRules(gateway *s3.Client, name string, rules ...types.QueueConfiguration) error {
	retryer := retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.MaxBackoff, options.RateLimiter = int(conditionTimeout/(2*time.Second)), time.Second, ratelimit.None
	})
	_, err := gateway.PutBucketNotificationConfiguration(c.ctx, &s3.PutBucketNotificationConfigurationInput{Bucket: &name,
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: rules}}, func(options *s3.Options) { options.Retryer = retryer })
	return err
}
