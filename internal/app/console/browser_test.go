package console_test

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives a screenshot of each page")

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.DisableGPU, chromedp.WindowSize(1280, 900), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	return &browser{t, ctx}
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func evaluateScript[Result any](b *browser, format string, arguments ...any) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](fmt.Sprintf(format, arguments...)))
	require.NoError(b.t, err)
	return result
}

func (b *browser) waitForElement(selector string) {
	b.t.Helper()
	b.runSteps(chromedp.WaitVisible(chromedp.CSS(selector)))
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.runSteps(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) typeText(fieldName, text string) {
	b.t.Helper()
	selector := chromedp.CSS("[name=" + fieldName + "]")
	b.runSteps(chromedp.SetValue(selector, ""), chromedp.SendKeys(selector, text))
}

func (b *browser) getText(selector string) string {
	b.t.Helper()
	b.waitForElement(selector)
	return evaluateScript[string](b, "document.querySelector(%q).textContent", selector)
}

func (b *browser) countElements(selector string) int {
	b.t.Helper()
	return evaluateScript[int](b, "document.querySelectorAll(%q).length", selector)
}

// waitForScript waits until the expression is true.
func (b *browser) waitForScript(format string, arguments ...any) {
	b.t.Helper()
	for !evaluateScript[bool](b, "Boolean("+format+")", arguments...) { // It fails once the browser's timeout has passed.
		time.Sleep(10 * time.Millisecond)
	}
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitForScript("document.querySelector(%q)?.textContent.includes(%q)", selector, text)
}

func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

func (b *browser) submitLogin(secretKey string) {
	b.t.Helper()
	b.typeText("access_key", adminAccessKey)
	b.typeText("secret_key", secretKey)
	b.clickElement("#login button")
}

func TestClusterPageRanksNodesAndCountsDrains(t *testing.T) {
	cluster, consoleURL := startConsole(t)
	cluster.hasFinishedDrain.Store(true)
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(consoleURL))
	b.submitLogin(adminSecretKey)
	require.Equal(t, []string{"node-7", "node-8"}, []string{b.getText("#slowest-nodes a"), b.getText("#fullest-nodes a")})
	require.Contains(t, b.getText("#summary"), "497.5 GiBof 996.0 GiB")
	require.Contains(t, b.getText("#summary"), "0 draining")
	require.Equal(t, 1, b.countElements(`.node.drained[href="#/node/node-9"][title$="265/s"]`))
	evaluateScript[string](b, `location.hash = "#/node/node-9"`)
	b.waitForText(".figures", "Requests per second265")
}

func TestOperatorWorksInBrowser(t *testing.T) {
	cluster, consoleURL := startConsole(t)
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(consoleURL))
	evaluateScript[bool](b, "(window.confirm = () => true)()")

	b.submitLogin("wrong")
	require.Contains(t, b.getText("#action-error"), "wrong key")
	b.saveScreenshot("login")
	b.submitLogin(adminSecretKey)

	require.Contains(t, b.getText("#summary"), "996 of 1,000")
	require.Equal(t, 1000, b.countElements("#node-map .node"))
	require.Equal(t, 4, b.countElements("#node-map .node.down"))
	require.Contains(t, b.getText("#rates"), "reads 249,000")
	require.Contains(t, b.getText("#latency"), "p99 9.00 ms")
	require.Contains(t, b.getText("#problems"), markupText)
	require.Contains(t, b.getText("#standbys"), "12.3 s")
	require.Zero(t, b.countElements("#injected"))
	b.saveScreenshot("cluster")

	b.clickElement(`.node[href="#/node/node-777"]`)
	b.clickElement("#drain-form button")
	b.waitForElement("#drain-progress")
	b.saveScreenshot("node")
	b.clickElement("#drain-progress button")
	b.waitForElement("#drain-form")

	b.clickElement(`nav a[href="#/buckets"]`)
	b.clickElement(`#buckets a[href="#/bucket/clips"]`)
	require.Contains(t, b.getText("#copies"), markupText)
	switchTime := time.Now().Add(2 * time.Hour).Truncate(time.Minute)
	b.typeText("to", "node-9")
	b.runSteps(chromedp.SetValue(chromedp.CSS("[name=from]"), "node-2"), chromedp.SetValue(chromedp.CSS("[name=at]"), switchTime.Format("2006-01-02T15:04")),
		chromedp.Sleep(1500*time.Millisecond)) // A refresh must not clear the form.
	b.clickElement("#move-form button")
	b.waitForElement(".window.pending")
	b.saveScreenshot("bucket")
	edges := evaluateScript[[]float64](b, `[document.querySelector(".now").getBoundingClientRect().left,
		document.querySelectorAll(".window")[1].getBoundingClientRect().right, document.querySelector(".window.pending").getBoundingClientRect().left]`)
	require.Less(t, edges[0], edges[1], "the outgoing window ends after now")
	require.InDelta(t, edges[1], edges[2], 1, "the incoming window starts where the outgoing one ends")
	b.clickElement("#move-progress button")
	b.waitForElement("#move-form")

	b.typeText("key", markupText)
	b.clickElement("#split-form button")
	b.clickElement("#partitions a")
	require.Contains(t, b.getText("#split-progress"), `from "z" on`)
	require.Equal(t, 2, b.countElements("#partitions tbody tr"))
	require.Zero(t, b.countElements("#injected"))
	b.saveScreenshot("partitions")

	require.Equal(t, []any{
		adminapi.DrainRequest{NodeID: "node-777"},
		adminapi.DrainRequest{NodeID: "node-777", ShouldCancel: true},
		adminapi.MoveRequest{Name: "clips", From: "node-2", To: "node-9", At: switchTime.UTC()},
		adminapi.BucketRequest{Name: "clips"},
		adminapi.SplitRequest{Name: "clips", Key: markupText},
	}, cluster.listRequests())

	evaluateScript[string](b, "location.hash = %q", "#/bucket/"+url.PathEscape(markupText))
	require.Contains(t, b.getText("#refresh-error"), "no such bucket: "+markupText)
	require.Zero(t, b.countElements("#injected"))

	cluster.isKeyRevoked.Store(true)
	b.waitForElement("#login")
}
