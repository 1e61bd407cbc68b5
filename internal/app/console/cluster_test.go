package console_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

func TestConsoleOfRealCluster(t *testing.T) {
	const awkwardKey, scriptText = "a/b c?#&+%2F é.html", `<script>document.title = "injected"</script>` + markupText
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 3})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	ctx, file, consoleURL := t.Context(), cluster.File, cluster.File.Nodes[0].AdminEndpoint
	store, err := client.Open(cluster.FilePath)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.CreateBucket(ctx, "other"))
	require.NoError(t, store.CreateBucket(ctx, "my-clips"))
	require.NoError(t, store.SetVersioning(ctx, "my-clips", client.VersioningEnabled))
	putObject := func(key, contentType string, body []byte) {
		_, err := store.Put(ctx, "my-clips", key, bytes.NewReader(body), &client.PutOptions{ContentType: contentType})
		require.NoError(t, err)
	}
	var picture bytes.Buffer
	require.NoError(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 31, 7))))
	large := make([]byte, 2*object.ChunkSize+5)
	rand.Read(large)
	putObject(awkwardKey, "text/plain", []byte("the first version"))
	putObject(awkwardKey, "text/html", []byte(scriptText))
	putObject("large", "video/mp4", large)
	putObject("picture", "image/png", picture.Bytes())

	t.Run("browser", func(t *testing.T) {
		b := startBrowser(t)
		// A script clicks, because a refresh can move an element between the steps of a pointer's click.
		clickElement := func(selector string) {
			b.waitForScript("(element => element && (element.click(), true))(document.querySelector(%q))", selector)
		}
		submitField := func(name, value string) {
			b.waitForScript("(field => field && (field.value = %q, field.form.requestSubmit(), true))(document.querySelector('[name=%s]'))", value, name)
		}
		b.runSteps(chromedp.Navigate(consoleURL))
		evaluateScript[bool](b, "(window.confirm = () => true)()")
		b.typeText("access_key", file.AccessKey)
		submitField("secret_key", file.SecretKey)
		b.waitForText("#busiest-buckets", "my-clips")
		b.saveScreenshot("real-cluster")
		clickElement("#slowest-nodes a")
		clickElement("#node-buckets")
		b.waitForText("#buckets", "other")
		submitField("contains", "clip")
		b.waitForScript(`document.querySelectorAll("#buckets tbody tr").length === 1`)
		clickElement("#buckets tbody a")
		clickElement("#browse")
		b.waitForText("#objects tbody a", "a/")
		clickElement("#objects tbody a")
		b.waitForText("#objects tbody a", strings.TrimPrefix(awkwardKey, "a/"))
		clickElement("#objects tbody a")
		b.waitForText("#preview pre", scriptText)
		require.Zero(t, b.countElements("#injected"))
		b.saveScreenshot("object")
		clickElement("#download + a")
		b.waitForText("#objects", "latest")
		b.saveScreenshot("versions")
		clickElement("#objects tbody tr:nth-child(2) a")
		b.waitForText("#preview pre", "the first version")
		clickElement("h1 a")
		submitField("prefix", "pic")
		b.waitForText("#objects tbody a", "picture")
		clickElement("#objects tbody a")
		b.waitForScript(`document.querySelector("#preview img")?.naturalWidth === 31`)

		clickElement(`nav a[href="#/keys"]`)
		submitField("buckets", "other, my-clips")
		createdKey := b.getText("#created-key code")
		b.waitForText("#keys", "my-clips: read, other: read")
		b.saveScreenshot("keys")
		clickElement(fmt.Sprintf("#keys button[data-subject=%q]", createdKey))
		b.waitForScript(`document.querySelectorAll("#keys tbody tr").length === 1`)
	})

	t.Run("downloads", func(t *testing.T) {
		var session struct{ Token string }
		_, body := sendRequest(t, consoleURL+"/api/login", formatLogin(file.AccessKey, file.SecretKey))
		require.NoError(t, json.Unmarshal(body, &session))
		getDownloadURL := func(key string) string {
			var details struct {
				DownloadURL string `json:"download_url"`
			}
			_, body := sendRequest(t, consoleURL+"/api/object?bucket=my-clips&key="+url.QueryEscape(key), "", sessionHeader, session.Token)
			require.NoError(t, json.Unmarshal(body, &details))
			return consoleURL + "/" + details.DownloadURL
		}
		largeURL := getDownloadURL("large")
		_, body = sendRequest(t, largeURL, "")
		require.True(t, bytes.Equal(large, body))
		_, body = sendRequest(t, largeURL, "", "Range", fmt.Sprintf("bytes=%d-%d", object.ChunkSize-2, object.ChunkSize+2))
		require.Equal(t, large[object.ChunkSize-2:object.ChunkSize+3], body)

		request, err := http.NewRequestWithContext(ctx, http.MethodHead, getDownloadURL(awkwardKey), nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, "application/octet-stream", response.Header.Get("Content-Type"))
		require.Contains(t, response.Header.Get("Content-Disposition"), "attachment")

		requireStatus(t, http.StatusUnauthorized, strings.Replace(largeURL, "key=large", "key=picture", 1), "")
		for _, query := range []string{"objects?bucket=_system", "object?bucket=_system&key=a", "objects?bucket=my-clips&prefix=" + url.QueryEscape(object.HiddenPrefix),
			"object?bucket=my-clips&key=" + url.QueryEscape(object.HistoryPrefix), "object?bucket=my-clips&key=large&version_id=x"} {
			requireStatus(t, http.StatusBadRequest, consoleURL+"/api/"+query, "", sessionHeader, session.Token)
		}
		requireStatus(t, http.StatusOK, consoleURL+"/api/logout", "{}", sessionHeader, session.Token)
		requireStatus(t, http.StatusUnauthorized, largeURL, "")
	})
}
