package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// readAuditLog returns the text of the files at paths, and a summary of each audit record in them.
func readAuditLog(t *testing.T, paths ...string) (text string, summaries []string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		text += string(content)
	}
	for line := range strings.Lines(text) {
		var record audit.Record
		if strings.Contains(line, `"msg":"audit"`) {
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
			summaries = append(summaries, fmt.Sprintf("%s %s %s/%s %s", record.AccessKey, record.Operation, record.Bucket, record.Key, record.Outcome))
		}
	}
	return text, summaries
}

func TestAuditLogHasAdminActionsByDefault(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{ServerArguments: []string{"--log-level=error", "--log-format=text"}})
	ctx, file, gateway := t.Context(), cluster.File, cluster.newS3Client(t, 1, nil)
	reader, err := cluster.admin.CreateKey(ctx, "phone", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightRead})
	require.NoError(t, err)
	credentials, err := rpc.NewClientCredentials(file.CACertificate, reader.AccessKey, reader.SecretKey)
	require.NoError(t, err)
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
	defer pool.Close()
	require.Error(t, adminapi.NewClient(pool, file.ListAddresses()).RemoveNode(ctx, "node-1"))
	require.NoError(t, gateway.MakeBucket(ctx, "other", minio.MakeBucketOptions{}))
	require.NoError(t, cluster.putObject(ctx, "key", []byte("x")))
	require.NoError(t, gateway.RemoveObject(ctx, bucketName, "key", minio.RemoveObjectOptions{}))
	require.NoError(t, cluster.admin.DeleteBucket(ctx, "other"))

	var session struct{ Token string }
	postToConsole := func(action, body string) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, file.Nodes[2].AdminEndpoint+"/api/"+action, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "X-Reelstore-Session": {session.Token}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&session))
	}
	postToConsole("login", fmt.Sprintf(`{"access_key":%q,"secret_key":%q}`, file.AccessKey, file.SecretKey))
	postToConsole("drain", `{"node_id":"absent"}`)

	text, summaries := readAuditLog(t, cluster.GetLogPath("node-1"), cluster.GetLogPath("node-2"), cluster.GetLogPath("node-3"))
	summaries = slices.DeleteFunc(summaries, func(summary string) bool { return strings.HasPrefix(summary, " cluster.init /") })
	require.ElementsMatch(t, []string{file.AccessKey + " bucket.create / ok", file.AccessKey + " key.create / ok", reader.AccessKey + " node.remove / access denied",
		file.AccessKey + " CreateBucket other/ ok", file.AccessKey + " bucket.delete / ok", file.AccessKey + " node.drain / not found"}, summaries)
	require.Contains(t, text, `"operation":"cluster.init"`)
	require.Contains(t, text, `"name":"other"`)
	require.Contains(t, text, fmt.Sprintf(`"arguments":{"access_key":%q,"description":"phone","rights":{"*":"read"}}`, reader.AccessKey))
	require.NotContains(t, text, reader.SecretKey)
	require.NotContains(t, text, file.SecretKey)
}

func TestLogsHaveDenialsAndPoliciesButNoMisplacedSecret(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	ctx, file := t.Context(), cluster.File
	createAdminClient := func(accessKey, secretKey, sessionToken string) *adminapi.Client {
		credentials, err := rpc.NewClientCredentials(file.CACertificate, accessKey, secretKey)
		if err == nil && sessionToken != "" {
			credentials, err = credentials.WithSessionToken(sessionToken)
		}
		require.NoError(t, err)
		pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
		t.Cleanup(pool.Close)
		admin := adminapi.NewClient(pool, file.ListAddresses())
		admin.Timeout = waitTimeout // The command line has one, which makes a ping precede each command.
		return admin
	}
	issued, err := auth.IssueCredentials(auth.Grant{ParentKey: file.AccessKey, Bucket: bucketName, MayRead: true}, file.SecretKey, time.Hour)
	require.NoError(t, err)
	require.Error(t, createAdminClient(issued.AccessKey, issued.SecretKey, issued.SessionToken).RemoveNode(ctx, "node-1"))
	require.NoError(t, cluster.newS3Client(t, 1, nil).SetBucketPolicy(ctx, bucketName,
		`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::clips/public/*"}]}`))
	require.Error(t, cluster.admin.RevokeKey(ctx, file.SecretKey))
	require.Error(t, createAdminClient(file.SecretKey, file.AccessKey, "").RemoveNode(ctx, "node-1"))

	var text string
	var summaries []string
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(text, "for access key"); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no node has logged the failed handshake")
		text, summaries = readAuditLog(t, cluster.GetLogPath("node-1"), cluster.GetLogPath("node-2"), cluster.GetLogPath("node-3"))
	}
	require.Subset(t, summaries, []string{issued.AccessKey + " node.remove / access denied", file.AccessKey + " key.revoke / not found"})
	require.Contains(t, text, fmt.Sprintf(`"parent_key":%q`, file.AccessKey))
	require.Contains(t, text, "arn:aws:s3:::clips/public/*")
	require.NotContains(t, text, file.SecretKey)
}

func TestAuditFileHasDataRequestsAndFollowsRotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	cluster := startCluster(t, localcluster.Options{ServerArguments: []string{"--audit-file", path, "--audit-data"}})
	ctx, accessKey, gateway := t.Context(), cluster.File.AccessKey, cluster.newS3Client(t, 1, nil)
	const key = "a\"\n{b}"
	require.NoError(t, cluster.putObject(ctx, key, []byte("x")))
	_, err := gateway.CopyObject(ctx, minio.CopyDestOptions{Bucket: bucketName, Object: "copy"}, minio.CopySrcOptions{Bucket: bucketName, Object: key})
	require.NoError(t, err)
	_, err = gateway.PutObject(ctx, "absent", "key", strings.NewReader("x"), 1, minio.PutObjectOptions{})
	require.Error(t, err)
	_, err = gateway.StatObject(ctx, bucketName, "copy", minio.StatObjectOptions{})
	require.NoError(t, err)
	results, err := gateway.RemoveObjectsWithIter(ctx, bucketName, slices.Values([]minio.ObjectInfo{{Key: "copy"}, {Key: "other"}}), minio.RemoveObjectsOptions{})
	require.NoError(t, err)
	for result := range results {
		require.NoError(t, result.Err)
	}
	_, summaries := readAuditLog(t, path)
	require.Contains(t, summaries, accessKey+" Put clips/"+key+" ok")
	require.Equal(t, []string{accessKey + " CopyObject clips/copy ok", accessKey + " PutObject absent/key NoSuchBucket",
		accessKey + " DeleteObjects clips/copy ok", accessKey + " DeleteObjects clips/other ok"},
		slices.DeleteFunc(summaries, func(summary string) bool { return !strings.Contains(summary, "Object") }))

	reader, err := cluster.admin.CreateKey(ctx, "", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightRead})
	require.NoError(t, err)
	readerClient, err := client.New(client.Options{Addresses: cluster.File.ListAddresses(), CACertificate: cluster.File.CACertificate,
		AccessKey: reader.AccessKey, SecretKey: reader.SecretKey})
	require.NoError(t, err)
	defer readerClient.Close()
	for key, size := range map[string]int{"inline": 1, "chunked": 3 << 20} {
		_, err = readerClient.Put(ctx, bucketName, key, strings.NewReader(strings.Repeat("x", size)), nil)
		require.Error(t, err)
	}
	require.Error(t, readerClient.Delete(ctx, bucketName, "kept", nil))
	_, summaries = readAuditLog(t, path)
	require.Subset(t, summaries, []string{reader.AccessKey + " Put clips/inline access denied",
		reader.AccessKey + " Put clips/chunked access denied", reader.AccessKey + " Delete clips/kept access denied"})

	require.NoError(t, os.Rename(path, path+".1"))
	require.Eventually(t, func() bool {
		err := gateway.RemoveObject(ctx, bucketName, "late", minio.RemoveObjectOptions{})
		content, _ := os.ReadFile(path)
		return err == nil && strings.Contains(string(content), `"key":"late"`)
	}, waitTimeout, 100*time.Millisecond)
}
