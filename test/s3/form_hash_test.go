package s3test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestFormVerifiesPayloadHashHeader(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		bucket, requireUnchanged := createOriginal(t)
		signed, err := s3.NewPresignClient(newSDKClient()).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("key")})
		require.NoError(t, err)
		var body bytes.Buffer
		form, content := multipart.NewWriter(&body), strings.Repeat("a", size)
		for name, value := range signed.Values {
			require.NoError(t, form.WriteField(name, value))
		}
		require.NoError(t, form.WriteField("file", content))
		require.NoError(t, form.WriteField("ignored", content))
		require.NoError(t, form.Close())
		sendForm := func(payloadHash string) string {
			_, text := sendRequest(t, http.MethodPost, signed.URL, body.String(), "Content-Type", form.FormDataContentType(), "X-Amz-Content-Sha256", payloadHash)
			return text
		}
		require.Contains(t, sendForm(strings.Repeat("0", 2*sha256.Size)), "XAmzContentSHA256Mismatch")
		requireUnchanged(t)
		require.Empty(t, sendForm(fmt.Sprintf("%x", sha256.Sum256(body.Bytes()))))
		requireObject(t, newSDKClient(), s3.GetObjectInput{Bucket: &bucket, Key: new("key")}, []byte(content))
		require.Empty(t, sendForm("UNSIGNED-PAYLOAD"))
	}
}
