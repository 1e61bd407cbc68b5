package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/outbound"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxBodyBytes is below the default limits of common web frameworks.
	maxBodyBytes          = 64 << 10
	maxResponseBytes      = 64 << 10
	requestTimeout        = 15 * time.Second
	maxConnectionsPerHost = 64
)

type identity struct {
	PrincipalID string `json:"principalId"`
}

// eventRecord is an element of Records in the event message of S3. The fields about the request are empty, because no entry
// stores them. Typed parsers require them nevertheless.
type eventRecord struct {
	EventVersion      string   `json:"eventVersion"`
	EventSource       string   `json:"eventSource"`
	Region            string   `json:"awsRegion"`
	EventTime         string   `json:"eventTime"`
	EventName         string   `json:"eventName"`
	UserIdentity      identity `json:"userIdentity"`
	RequestParameters struct {
		SourceIPAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name          string   `json:"name"`
			OwnerIdentity identity `json:"ownerIdentity"`
			ARN           string   `json:"arn"`
		} `json:"bucket"`
		Object struct {
			Key       string `json:"key"`
			Size      *int64 `json:"size,omitempty"`
			ETag      string `json:"eTag,omitempty"`
			Sequencer string `json:"sequencer"`
		} `json:"object"`
	} `json:"s3"`
}

func newEventRecord(bucket string, recreationCount uint32, ruleID string, change *wire.Change) eventRecord {
	record := eventRecord{EventVersion: "2.1", EventSource: "aws:s3", Region: "us-east-1", EventName: getEventName(change),
		EventTime: time.Unix(0, change.ModifiedAt).UTC().Format("2006-01-02T15:04:05.000Z")}
	record.S3.SchemaVersion, record.S3.ConfigurationID = "1.0", ruleID
	record.S3.Bucket.Name, record.S3.Bucket.ARN = bucket, "arn:aws:s3:::"+bucket
	described := &record.S3.Object
	described.Key = strings.ReplaceAll(url.QueryEscape(change.Key), "%2F", "/")
	described.Sequencer = formatSequencer(recreationCount, change)
	if change.Kind == wire.ChangePut {
		described.Size, described.ETag = &change.Size, object.FormatETag(change.MD5, change.PartCount)
	}
	return record
}

// encodeBodies yields messages of up to maxBodyBytes, each with its number of records.
func encodeBodies(records []eventRecord) iter.Seq2[[]byte, int] {
	const start, end = `{"Records":[`, "]}"
	return func(yield func([]byte, int) bool) {
		body, recordCount := []byte(start), 0
		for index := range records {
			encoded, _ := json.Marshal(&records[index]) // It holds only strings and numbers.
			if recordCount > 0 && len(body)+len(",")+len(encoded)+len(end) > maxBodyBytes {
				if !yield(append(body, end...), recordCount) {
					return
				}
				body, recordCount = []byte(start), 0
			} else if recordCount > 0 {
				body = append(body, ',')
			}
			body, recordCount = append(body, encoded...), recordCount+1
		}
		if recordCount > 0 {
			yield(append(body, end...), recordCount)
		}
	}
}

// newHTTPClient returns a client that follows no redirect, so that only an administrator chooses where requests go.
// It has no limit on its connections, because its timeout would include the wait for one.
func newHTTPClient(maxIdleCount int) *http.Client {
	transport := outbound.NewTransport(requestTimeout)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = maxIdleCount, maxConnectionsPerHost, maxResponseBytes
	return &http.Client{Timeout: requestTimeout, Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// computeSignature implements the symmetric scheme of Standard Webhooks.
func computeSignature(key []byte, messageID, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", messageID, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// postInTurn is postBody for a subscription, once that has a unit of Options.Connections. It calls getTarget again after the wait,
// which may take minutes.
func (s *Service) postInTurn(ctx context.Context, subscriptionID uint64, getTarget func() (*Target, bool), body []byte) error {
	for target, isFound := getTarget(); isFound; {
		awaitedURL := target.URL
		parsed, err := url.Parse(awaitedURL)
		if err != nil {
			return errors.Unwrap(err) // It is always a *url.Error.
		}
		owner := assignment.Owner{Remote: "webhooks of " + parsed.Host, JobID: subscriptionID, MaxRemoteUnits: maxConnectionsPerHost}
		release, err := s.options.Connections.Acquire(ctx, owner, 1)
		if err != nil {
			return err
		}
		if target, isFound = getTarget(); isFound && target.URL == awaitedURL {
			defer release()
			return postBody(ctx, s.client, target, body)
		}
		release()
	}
	return errors.New("the webhook has been removed")
}

// postBody makes one attempt. Its error omits the URL, whose path or query may be confidential.
func postBody(ctx context.Context, client *http.Client, target *Target, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	messageID, timestamp := fmt.Sprintf("msg_%x", digest[:16]), strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"reelstore"}, "Webhook-Id": {messageID},
		"Webhook-Timestamp": {timestamp}, "Webhook-Signature": {computeSignature(target.SigningKey, messageID, timestamp, body)}}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // It is always a *url.Error.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // The connection can then be reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver has answered with status %d", response.StatusCode)
	}
	return nil
}
