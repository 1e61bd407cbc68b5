package console_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/console"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// changingCluster is a fakeCluster whose replies a test modifies while a page is open.
type changingCluster struct {
	fakeCluster
	modifyPartition  atomic.Pointer[func(*adminapi.Partition)]
	isPaused         atomic.Bool
	waitingMoveCount atomic.Int64
}

func (c *changingCluster) ShowBucket(ctx context.Context, request adminapi.ShowBucketRequest) (*adminapi.Bucket, error) {
	bucket, err := c.fakeCluster.ShowBucket(ctx, request)
	if modify := c.modifyPartition.Load(); modify != nil && err == nil {
		(*modify)(&bucket.Partition)
		for index := range bucket.Partitions {
			(*modify)(&bucket.Partitions[index])
		}
	}
	return bucket, err
}

// MoveBucket waits, as for a split, while the cluster is paused.
func (c *changingCluster) MoveBucket(ctx context.Context, request adminapi.MoveRequest) (*adminapi.Change, error) {
	c.waitingMoveCount.Add(1)
	defer c.waitingMoveCount.Add(-1)
	if c.waitUntilResumed(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return c.fakeCluster.MoveBucket(ctx, request)
}

func (c *changingCluster) waitUntilResumed(ctx context.Context) {
	for c.isPaused.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// GetStatus reports one move, which the list of buckets omits.
func (c *changingCluster) GetStatus(ctx context.Context, _ adminapi.StatusRequest) (*adminapi.Status, error) {
	c.waitUntilResumed(ctx)
	return &adminapi.Status{Health: adminapi.HealthOK, MovingCount: 1, Nodes: []adminapi.Node{}}, nil
}

func openPage(t *testing.T, fragment, selector string) (*changingCluster, *browser) {
	return openPageWithTimeout(t, fragment, selector, 0)
}

// openPageWithTimeout gives the request of a move the ReadTimeout and WriteTimeout timeout, unless that is 0.
func openPageWithTimeout(t *testing.T, fragment, selector string, timeout time.Duration) (*changingCluster, *browser) {
	t.Parallel()
	cluster := new(changingCluster)
	site := console.New(console.Options{Admin: cluster, Logger: slog.New(slog.DiscardHandler),
		LookupAdminSecret: func(string) (string, bool, error) { return adminSecretKey, true, nil }})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if controller := http.NewResponseController(w); timeout > 0 && r.URL.Path == "/api/move" {
			assert.NoError(t, controller.SetReadDeadline(time.Now().Add(timeout)))
			assert.NoError(t, controller.SetWriteDeadline(time.Now().Add(timeout)))
		}
		site.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(server.URL + "/" + fragment))
	evaluateScript[bool](b, "(window.confirm = () => true)()")
	b.submitLogin(adminSecretKey)
	b.waitForElement(selector)
	return cluster, b
}

func (b *browser) waitForChanges() {
	require.Eventually(b.t, func() bool { return b.countElements("#action-progress[hidden]") == 1 }, time.Minute, 10*time.Millisecond)
}

func (b *browser) getValue(fieldName string) string {
	b.t.Helper()
	return evaluateScript[string](b, "document.querySelector('[name=%s]').value", fieldName)
}

func TestFormsKeepOperatorInputAcrossRefreshes(t *testing.T) {
	const splitKey = "m "
	cluster, b := openPage(t, "#/bucket/clips", "#move-form")
	setSources := func(nodeIDs ...routing.NodeID) {
		cluster.modifyPartition.Store(new(func(partition *adminapi.Partition) {
			for index, nodeID := range nodeIDs {
				partition.Sources[index].NodeID = nodeID
			}
		}))
		b.waitForElement(`#copies a[href="#/node/` + string(nodeIDs[2]) + `"]`)
	}
	assert.Empty(t, b.getValue("from"), "a new form selects no source")
	b.runSteps(chromedp.SetValue(chromedp.CSS("[name=from]"), "node-2"))

	setSources("node-2", "node-3", "node-4")
	assert.Equal(t, "node-2", b.getValue("from"), "after a move of another copy")

	b.typeText("key", splitKey)
	b.clickElement("#split-form button")
	b.waitForElement("#partitions")
	assert.Equal(t, []any{adminapi.SplitRequest{Name: "clips", Key: splitKey}}, cluster.listRequests())
	assert.Zero(t, b.countElements("#move-form"), "another partition is splitting")
}

func TestMoveFormSurvivesFirstSplit(t *testing.T) {
	const schedule = "2030-01-02T03:04"
	cluster, b := openPage(t, "#/bucket/clips", "#move-form")
	b.runSteps(chromedp.SetValue(chromedp.CSS("[name=from]"), "node-2"), chromedp.SetValue(chromedp.CSS("[name=at]"), schedule))
	cluster.modifyPartition.Store(new(func(partition *adminapi.Partition) { partition.Split = nil }))
	_, err := cluster.StartSplit(t.Context(), adminapi.SplitRequest{Name: "clips", Key: "m"})
	require.NoError(t, err)
	b.waitForElement("#partitions")
	assert.Equal(t, []string{"node-2", schedule}, []string{b.getValue("from"), b.getValue("at")})

	cluster.modifyPartition.Store(new(func(partition *adminapi.Partition) { partition.Split, partition.Sources[1].NodeID = nil, "node-5" }))
	b.waitForElement(`#copies a[href="#/node/node-5"]`)
	assert.False(t, evaluateScript[bool](b, `document.getElementById("move-form").checkValidity()`), "the selected copy has moved")
}

func TestBucketPageShowsUnreachableCopiesAndQueuedSplits(t *testing.T) {
	cluster, b := openPage(t, "#/bucket/clips", "#copies")
	cluster.modifyPartition.Store(new(func(partition *adminapi.Partition) {
		partition.Health, partition.IsCountUnknown, partition.QueuedSplitCount = adminapi.HealthWaiting, true, 2
		for index := range partition.Sources {
			partition.Sources[index].Copy = &adminapi.Copy{Error: "connection refused"}
		}
	}))
	b.waitForElement("h1 .waiting")
	assert.Zero(t, b.countElements("#copies .active, .window.active"))
	assert.Contains(t, b.getText(".figures"), "Objectsunknown")
	require.Contains(t, b.getText("#split"), "Queued splits: 2")
	b.clickElement("#queued-splits button")
	require.Eventually(t, func() bool { return len(cluster.listRequests()) == 1 }, time.Minute, 10*time.Millisecond)
	assert.Equal(t, []any{adminapi.BucketRequest{Name: "clips"}}, cluster.listRequests())
}

func TestBucketPageShowsOtherPartitionsMoveInLocalTime(t *testing.T) {
	cluster, b := openPage(t, "#/bucket/clips", "#move-form")
	evaluateScript[bool](b, `window.confirm = (text) => (window.question = text, false),
		document.querySelector("[name=from]").selectedIndex = 1, document.querySelector("[name=at]").value = "2020-01-02T03:04",
		document.getElementById("move-form").requestSubmit(), true`)
	assert.Contains(t, evaluateScript[string](b, "window.question"), "is in the past")
	assert.Empty(t, cluster.listRequests())

	cluster.modifyPartition.Store(new(func(partition *adminapi.Partition) {
		if partition.Reason = "scheduled to switch at 2030-06-15T12:00:00Z"; partition.Start != "" {
			partition.Move = &adminapi.Move{From: "node-1", To: "node-9", Transfer: adminapi.Transfer{State: adminapi.MoveRunning}}
		}
	}))
	_, err := cluster.StartSplit(t.Context(), adminapi.SplitRequest{Name: "clips", Key: "m"})
	require.NoError(t, err)
	b.waitForText("#move-progress", `["m", end): From node-1 to node-9`)
	assert.Contains(t, b.getText("#selected-partition"), "switch at "+time.Date(2030, 6, 15, 12, 0, 0, 0, time.UTC).Local().Format(time.DateTime))

	cluster.isPaused.Store(true)
	defer cluster.isPaused.Store(false)
	evaluateScript[bool](b, `document.body.style.height = "5000px", scrollTo(0, 4000), location.hash = "#/", true`)
	b.waitForElement("#refresh-error")
	assert.True(t, evaluateScript[bool](b, `scrollTo(0, 4000), document.getElementById("refresh-error").getBoundingClientRect().top >= 0`))
}

func TestClusterPageReportsUnlistedMovesAndPausedNode(t *testing.T) {
	cluster, b := openPage(t, "", "#moves")
	assert.NotContains(t, b.getText("#moves"), "Nothing is moving")
	cluster.isPaused.Store(true)
	assert.Contains(t, b.getText("#refresh-error"), "out of date", "the mark precedes the request's timeout")
	cluster.isPaused.Store(false)
	b.waitForElement("#page:not(.stale)")
}

func TestMoveWaitsForSplitBeyondRequestTimeout(t *testing.T) {
	cluster, b := openPage(t, "#/bucket/clips", "#move-form")
	evaluateScript[bool](b, "window.expiry = new AbortController(), AbortSignal.timeout = () => expiry.signal, true")
	cluster.isPaused.Store(true)
	defer cluster.isPaused.Store(false)
	evaluateScript[bool](b, `document.querySelector("[name=from]").selectedIndex = 1, document.getElementById("move-form").requestSubmit(), true`)
	require.Eventually(t, func() bool { return cluster.waitingMoveCount.Load() == 1 }, time.Minute, time.Millisecond)
	evaluateScript[bool](b, "expiry.abort(), true")
	require.Eventually(t, func() bool {
		return evaluateScript[bool](b, `document.body.innerText.includes("Cannot load this page")`)
	}, time.Minute, 10*time.Millisecond)
	cluster.isPaused.Store(false)
	require.Eventually(t, func() bool { return cluster.waitingMoveCount.Load() == 0 }, time.Minute, time.Millisecond)
	require.Len(t, cluster.listRequests(), 1)
	b.waitForChanges()
}

func TestMoveOutlastsTimeoutsOfServer(t *testing.T) {
	const timeout = time.Second
	cluster, b := openPageWithTimeout(t, "#/bucket/clips", "#move-form", timeout)
	cluster.isPaused.Store(true)
	defer cluster.isPaused.Store(false)
	evaluateScript[bool](b, `document.querySelector("[name=from]").selectedIndex = 1, document.getElementById("move-form").requestSubmit(), true`)
	require.Eventually(t, func() bool { return cluster.waitingMoveCount.Load() == 1 }, time.Minute, time.Millisecond)
	assert.Zero(t, b.countElements("#action-progress[hidden]"))
	time.Sleep(timeout + timeout/4)
	cluster.isPaused.Store(false)
	b.waitForChanges()
	assert.Equal(t, 1, b.countElements("#action-error[hidden]"))
	assert.Len(t, cluster.listRequests(), 1, "a browser repeats a request whose reply is lost")
}
