package s3test

import (
	"context"
	"fmt"
	"html"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// videoPage seeks to each time in turn, and shows the dominant channel of the decoded frame there.
const videoPage = `<video crossorigin preload="metadata" src="%s"></video><script>
const video = document.querySelector("video"), canvas = document.createElement("canvas").getContext("2d");
const waitForEvent = name => new Promise(resolve => video.addEventListener(name, resolve, {once: true}));
const showResult = text => document.body.insertAdjacentHTML("beforeend", "<output>" + text + "</output>");
video.onerror = () => showResult(video.error.message);
waitForEvent("loadedmetadata").then(async () => {
	const channels = [];
	for (const seconds of [25, 5, 15]) {
		video.currentTime = seconds;
		await Promise.all([waitForEvent("seeked"), new Promise(resolve => {
			const checkFrame = (_, frame) => Math.abs(frame.mediaTime - seconds) < 1 ? resolve() : video.requestVideoFrameCallback(checkFrame);
			video.requestVideoFrameCallback(checkFrame);
		})]);
		canvas.drawImage(video, 0, 0, 1, 1);
		const pixel = [...canvas.getImageData(0, 0, 1, 1).data.slice(0, 3)];
		channels.push("RGB"[pixel.indexOf(Math.max(...pixel))]);
	}
	showResult(channels.join(""));
});
</script>`

// createVideo returns an H.264 MP4 with 10 s each of red, green and blue. Noise makes it larger than a player prefetches.
func createVideo(t *testing.T) []byte {
	path := filepath.Join(t.TempDir(), "clip.mp4")
	const format = ":s=640x360:r=10:d=10"
	runProgram(t, findProgram(t, "ffmpeg"), "-filter_complex", "color=red"+format+"[r];color=green"+format+"[g];color=blue"+format+
		"[b];[r][g][b]concat=n=3,noise=alls=30:allf=t", "-c:v", "libx264", "-preset", "ultrafast", "-g", "10", "-pix_fmt", "yuv420p", path)
	video, err := os.ReadFile(path)
	require.NoError(t, err)
	return video
}

func TestVideoSeeksInChromiumDuringFaults(t *testing.T) {
	video := createVideo(t)
	client, bucket, key := newSDKClient(), createBucket(t), "clip.mp4"
	_, err := client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}}}})
	require.NoError(t, err)
	startFaults(t, bucket)
	_, err = client.CompleteMultipartUpload(t.Context(), uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key, ContentType: new("video/mp4")}, video))
	require.NoError(t, err)

	// The proxy only counts the responses that start within the file.
	backend, err := url.Parse(gateway.S3Endpoint)
	require.NoError(t, err)
	var seekCount atomic.Int64
	counter := httputil.NewSingleHostReverseProxy(backend)
	counter.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPartialContent && !strings.HasPrefix(response.Header.Get("Content-Range"), "bytes 0-") {
			seekCount.Add(1)
		}
		return nil
	}
	proxy := httptest.NewServer(counter)
	defer proxy.Close()
	signed, err := s3.NewPresignClient(newSDKClient(func(options *s3.Options) { options.BaseEndpoint = &proxy.URL })).
		PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	page := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, "<!doctype html>"+videoPage, html.EscapeString(signed.URL))
	}))
	defer page.Close()

	require.Equal(t, "BRG", readPageOutput(t, page.URL))
	require.Positive(t, seekCount.Load())
	t.Logf("the video has %d bytes; %d responses started within it", len(video), seekCount.Load())
}

// readPageOutput opens pageURL in Chromium, and waits for the text of its output element.
func readPageOutput(t *testing.T, pageURL string) string {
	ctx, cancelTimeout := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancelTimeout()
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findProgram(t, "chromium")), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer cancelAllocator()
	ctx, cancelTab := chromedp.NewContext(ctx)
	defer cancelTab()
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(pageURL), chromedp.WaitVisible(chromedp.CSS("output"))))
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("output").textContent`))
	require.NoError(t, err)
	return text
}

// uploadPage overwrites an object twice. The proxy tells it to abandon the first request, before or after its redirect.
const uploadPage = `<!doctype html><script>
const url = %q, controller = new AbortController();
fetch("/held").then(() => controller.abort());
fetch(url, {method: "PUT", body: "abandoned", signal: controller.signal}).catch(async () => {
	const response = await fetch(url, {method: "PUT", body: "last"});
	document.body.insertAdjacentHTML("beforeend", "<output>" + response.status + "</output>");
});
</script><body>`

func TestAbandonedUploadOfChromiumDoesNotUndoLaterOne(t *testing.T) {
	backend, err := url.Parse(gateway.S3Endpoint)
	require.NoError(t, err)
	for name, heldNumber := range map[string]int32{"before the redirect": 1, "after the redirect": 2} {
		t.Run(name, func(t *testing.T) {
			bucket, key, forwarder := createBucket(t), "key", httputil.NewSingleHostReverseProxy(backend)
			require.NoError(t, putText(t, newSDKClient(), bucket, key, "first"))
			var putCount atomic.Int32
			var signedURL string
			isHeld, held := make(chan struct{}), make(chan []byte, 1)
			proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				switch {
				case request.URL.Path == "/held":
					<-isHeld
				case request.Method != http.MethodPut:
					fmt.Fprintf(response, uploadPage, signedURL)
				case putCount.Add(1) == heldNumber:
					dump, _ := httputil.DumpRequest(request, true)
					held <- dump
					close(isHeld)
					<-request.Context().Done()
				default:
					forwarder.ServeHTTP(response, request)
				}
			}))
			defer proxy.Close()
			signed, err := s3.NewPresignClient(newSDKClient(func(options *s3.Options) { options.BaseEndpoint = &proxy.URL })).
				PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key})
			require.NoError(t, err)
			signedURL = signed.URL
			require.Equal(t, "200", readPageOutput(t, proxy.URL))

			connection, err := net.Dial("tcp", backend.Host)
			require.NoError(t, err)
			defer connection.Close()
			_, err = connection.Write(<-held)
			require.NoError(t, err)
			require.Equal(t, http.StatusTemporaryRedirect, readStatus(t, connection))
			require.Equal(t, "last", readTextOrAbsent(t, bucket, key))
		})
	}
}
