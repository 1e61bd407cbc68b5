package watch

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	allCreations types.Event = "s3:ObjectCreated:*"
	allRemovals  types.Event = "s3:ObjectRemoved:*"
)

// readMetric returns the value of an unlabelled metric on each running node.
func (c *testCluster) readMetric(name string) (values map[string]float64, sum float64) {
	values = make(map[string]float64)
	for _, node := range c.GetFile().Nodes {
		if !c.IsNodeRunning(node.ID) {
			continue
		}
		response, err := http.Get(node.AdminEndpoint + "/metrics")
		require.NoError(c, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		response.Body.Close()
		require.NotContains(c, string(text), bucket)
		values[node.ID], err = strconv.ParseFloat(string(regexp.MustCompile(`\nreelstore_` + name + ` (.*)`).FindSubmatch(text)[1]), 64)
		require.NoError(c, err)
		sum += values[node.ID]
	}
	return values, sum
}

func (c *testCluster) waitForMetric(name string, isExpected func(sum float64) bool) (values map[string]float64) {
	c.Helper()
	c.waitForCheck(func() error {
		var sum float64
		if values, sum = c.readMetric(name); !isExpected(sum) {
			return fmt.Errorf("metric %s is %v", name, values)
		}
		return nil
	})
	return values
}

// applyRecord gives the sequencer the form of a version.
func (m *mirror) applyRecord(record *notification.Event) {
	sequencer := strings.ToLower(record.S3.Object.Sequencer)
	m.applyEvent(record.S3.Object.Key, sequencer[:16]+"."+sequencer[16:32]+"."+sequencer[32:], record.EventName == "ObjectRemoved:Delete")
}

func TestWebhookReceivesEveryLastChangeThroughFaults(t *testing.T) {
	t.Parallel()
	c, seen := startCluster(t, 7), newMirror()
	r := c.startReceiver("transcoder", seen.applyRecord)
	require.NoError(t, c.putRules(c.openS3Client(c.File.AccessKey, c.File.SecretKey), bucket, r.createRule("all", allCreations, allRemovals)))
	stopWriters := c.startWriters()
	c.injectFaults(func() { c.waitForEvents(seen) })

	r.isFailing.Store(true)
	c.waitForMetric("webhook_lag_seconds", func(sum float64) bool { return sum > 1 })
	for nodeID, workerCount := range c.waitForMetric("webhook_workers", func(sum float64) bool { return sum == 1 }) {
		if workerCount > 0 {
			require.NoError(t, c.KillNode(nodeID))
		}
	}
	c.putObject("a/while-receiver-is-dead")
	stopWriters()
	c.waitForMetric("webhook_lag_seconds", func(sum float64) bool { return sum > 1 }) // Another source has taken over.
	r.isFailing.Store(false)
	c.waitForContent(seen)
	c.waitForMetric("webhook_lag_seconds", func(sum float64) bool { return sum == 0 })
}

func TestWebhook(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	gateway := c.openS3Client(c.File.AccessKey, c.File.SecretKey)
	withFilter := func(rule types.QueueConfiguration, filters ...types.FilterRule) types.QueueConfiguration {
		rule.Filter = &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: filters}}
		return rule
	}

	t.Run("rules select the events of S3's format", func(t *testing.T) {
		c := c.bindToTest(t)
		r := c.startReceiver("format", nil)
		rules := []types.QueueConfiguration{
			withFilter(r.createRule("<videos>", allCreations), types.FilterRule{Name: "prefix", Value: aws.String("in/")}, types.FilterRule{Name: "suffix", Value: aws.String(".mp4")}),
			r.createRule("removals", allRemovals)}
		require.NoError(t, c.putRules(gateway, bucket, rules...))
		stored, err := gateway.GetBucketNotificationConfiguration(c.ctx, &s3.GetBucketNotificationConfigurationInput{Bucket: aws.String(bucket)})
		require.NoError(t, err)
		require.Equal(t, rules, stored.QueueConfigurations)

		c.putObject("in/a.jpg")
		c.putObject("out/a.mp4")
		info := c.putObject("in/a b+é.mp4")
		const encodedKey = "in/a+b%2B%C3%A9.mp4"
		put := c.waitForRecord(r, "ObjectCreated:Put", encodedKey)
		require.Equal(t, []any{"2.1", "<videos>", bucket, info.Size, info.ETag}, []any{put.EventVersion, put.S3.ConfigurationID, put.S3.Bucket.Name, put.S3.Object.Size, put.S3.Object.ETag})
		require.NoError(t, c.store.Delete(c.ctx, bucket, info.Key, nil))
		require.Greater(t, c.waitForRecord(r, "ObjectRemoved:Delete", encodedKey).S3.Object.Sequencer, put.S3.Object.Sequencer)

		upload, err := gateway.CreateMultipartUpload(c.ctx, &s3.CreateMultipartUploadInput{Bucket: aws.String(bucket), Key: aws.String("in/parts.mp4")})
		require.NoError(t, err)
		part, err := gateway.UploadPart(c.ctx, &s3.UploadPartInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader("part")})
		require.NoError(t, err)
		_, err = gateway.CompleteMultipartUpload(c.ctx, &s3.CompleteMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}})
		require.NoError(t, err)
		c.waitForRecord(r, "ObjectCreated:CompleteMultipartUpload", "in/parts.mp4")
		require.Equal(t, []string{encodedKey, "in/parts.mp4"}, r.listKeys())

		// A worker with the earlier rules still runs, and must not pass this write.
		require.NoError(t, c.putRules(gateway, bucket, r.createRule("all", allCreations)))
		c.putObject("out/b.mp4")
		c.waitForRecord(r, "ObjectCreated:Put", "out/b.mp4")
		require.NoError(t, c.putRules(gateway, bucket))
		c.waitForMetric("webhook_workers", func(sum float64) bool { return sum == 0 })
	})

	t.Run("events outlast a change of the rules and of the URL", func(t *testing.T) {
		c := c.bindToTest(t)
		dead := c.startReceiver("moving", nil)
		dead.isFailing.Store(true)
		require.NoError(t, c.putRules(gateway, bucket, dead.createRule("first", allCreations)))
		c.putObject("pending")
		c.waitForCheck(func() error {
			if count := dead.failureCount.Load(); count < 3 {
				return fmt.Errorf("the receiver has had %d attempts", count)
			}
			return nil
		})
		require.NoError(t, c.putRules(gateway, bucket, dead.createRule("second", allCreations, allRemovals)))
		require.NoError(t, c.admin.RemoveWebhook(c.ctx, "moving"))
		c.waitForRecord(c.startReceiver("moving", nil), "ObjectCreated:Put", "pending")
		require.NoError(t, c.putRules(gateway, bucket))
	})

	t.Run("a bucket that is created again has no rules", func(t *testing.T) {
		c := c.bindToTest(t)
		require.NoError(t, c.store.CreateBucket(c.ctx, "short-lived"))
		require.NoError(t, c.putRules(gateway, "short-lived", c.startReceiver("unused", nil).createRule("all", allCreations)))
		require.NoError(t, c.store.DeleteBucket(c.ctx, "short-lived"))
		require.NoError(t, c.store.CreateBucket(c.ctx, "short-lived"))
		stored, err := gateway.GetBucketNotificationConfiguration(c.ctx, &s3.GetBucketNotificationConfigurationInput{Bucket: aws.String("short-lived")})
		require.NoError(t, err)
		require.Empty(t, stored.QueueConfigurations)
	})

	t.Run("only a cluster administrator defines a URL", func(t *testing.T) {
		c := c.bindToTest(t)
		r, owner, writer := c.startReceiver("rights", nil), c.createKey(adminapi.RightAdmin), c.createKey(adminapi.RightWrite)
		credentials, err := rpc.NewClientCredentials(c.File.CACertificate, owner.AccessKey, owner.SecretKey)
		require.NoError(t, err)
		pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
		defer pool.Close()
		limited := adminapi.NewClient(pool, c.File.ListAddresses())
		_, setErr := limited.SetWebhook(c.ctx, "rights", r.url)
		_, listErr := limited.ListWebhooks(c.ctx)
		for _, err := range []error{setErr, listErr, limited.RemoveWebhook(c.ctx, "rights")} {
			require.Equal(t, wire.CodeDenied, wire.GetCode(err))
		}
		rule, ownerGateway := r.createRule("all", allCreations), c.openS3Client(owner.AccessKey, owner.SecretKey)
		require.ErrorContains(t, c.putRules(c.openS3Client(writer.AccessKey, writer.SecretKey), bucket, rule), "AccessDenied")
		require.NoError(t, c.putRules(ownerGateway, bucket, rule))
		rule.QueueArn = &r.url
		require.ErrorContains(t, c.putRules(ownerGateway, bucket, rule), "is not the ARN of a webhook")
		require.NoError(t, c.putRules(ownerGateway, bucket))
	})

	t.Run("an invalid configuration names its cause", func(t *testing.T) {
		c := c.bindToTest(t)
		r := c.startReceiver("valid", nil)
		valid, prefix := r.createRule("all", allCreations), types.FilterRule{Name: "Prefix", Value: aws.String("a")}
		for cause, rules := range map[string][]types.QueueConfiguration{
			`webhook "absent" does not exist`: {(&receiver{arn: "arn:reelstore:sqs::absent:webhook"}).createRule("all", allCreations)},
			"counts as a put":                 {r.createRule("copies", "s3:ObjectCreated:Copy")},
			"is not unique":                   {valid, valid},
			"unknown or repeated":             {withFilter(valid, prefix, prefix)},
			"the limit is 1024":               {withFilter(valid, types.FilterRule{Name: "suffix", Value: aws.String(strings.Repeat("a", 1025))})},
			"MaxMessageLengthExceeded":        {r.createRule(strings.Repeat("a", 16<<10), allCreations)},
		} {
			require.ErrorContains(t, c.putRules(gateway, bucket, rules...), cause)
		}
		_, err := gateway.PutBucketNotificationConfiguration(c.ctx, &s3.PutBucketNotificationConfigurationInput{Bucket: aws.String(bucket),
			NotificationConfiguration: &types.NotificationConfiguration{EventBridgeConfiguration: new(types.EventBridgeConfiguration)}})
		require.ErrorContains(t, err, "EventBridgeConfiguration is not supported")
	})

	t.Run("the commands set, list and remove a webhook", func(t *testing.T) {
		c := c.bindToTest(t)
		runCommand := func(arguments ...string) string {
			output, _ := exec.CommandContext(c.ctx, binaryPath, append([]string{"--cluster", c.FilePath, "webhook"}, arguments...)...).CombinedOutput()
			return string(output)
		}
		url := c.startReceiver("unreferenced", nil).url
		secret := regexp.MustCompile(`whsec_\S{44}`).FindString(runCommand("set", "command", url))
		require.NotEmpty(t, secret)
		require.Contains(t, runCommand("set", "command", url+"/second"), secret)
		listing := runCommand("list")
		require.Regexp(t, `arn:reelstore:sqs::command:webhook +`+url+"/second", listing)
		require.NotContains(t, listing, "whsec_")
		require.Contains(t, runCommand("set", "Upper", url), "is invalid")
		require.Contains(t, runCommand("set", "command", strings.TrimPrefix(url, "http:")), "must start with http://")
		require.Contains(t, runCommand("set", "command", strings.Replace(url, "//", "//user:password@", 1)), "must not contain a user")
		require.Contains(t, runCommand("remove", "command"), "removed webhook command")
		require.Contains(t, runCommand("remove", "command"), "does not exist")
		for _, node := range c.File.Nodes {
			log, err := os.ReadFile(c.GetLogPath(node.ID))
			require.NoError(t, err)
			require.NotRegexp(t, "whsec_|user:password|/second", string(log))
		}
	})
}

// Each node has more subscriptions with a large batch than it holds at a time.
func TestWebhookDrainsTheBacklogsOfManyBuckets(t *testing.T) {
	t.Parallel()
	const bucketCount, keyCount = 120, 70
	c, seen := startCluster(t, 3), newMirror()
	r := c.startReceiver("shared", func(record *notification.Event) {
		seen.applyEvent(record.S3.Bucket.Name+"/"+record.S3.Object.Key, record.S3.Object.Sequencer, false)
	})
	r.isFailing.Store(true)
	gateway := c.openS3Client(c.File.AccessKey, c.File.SecretKey)
	var buckets errgroup.Group
	buckets.SetLimit(16)
	for index := range bucketCount {
		buckets.Go(func() error {
			name := fmt.Sprintf("bucket-%d", index)
			err := cmp.Or(c.store.CreateBucket(c.ctx, name), c.putRules(gateway, name, r.createRule("first", allCreations)))
			for key := 0; key < keyCount && err == nil; key++ {
				_, err = c.store.Put(c.ctx, name, strconv.Itoa(key), strings.NewReader("x"), nil)
			}
			return cmp.Or(err, c.putRules(gateway, name, r.createRule("second", allCreations))) // Its worker reads all keys in one batch.
		})
	}
	require.NoError(t, buckets.Wait())
	c.waitForMetric("webhook_workers", func(sum float64) bool { return sum >= bucketCount })
	r.isFailing.Store(false)
	c.waitForCheck(func() error {
		seen.mutex.Lock()
		defer seen.mutex.Unlock()
		if len(seen.versions) != bucketCount*keyCount {
			return fmt.Errorf("%d keys have had an event, expected %d", len(seen.versions), bucketCount*keyCount)
		}
		return nil
	})
}
