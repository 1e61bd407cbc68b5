package s3test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runProgram runs a client that knows only this cluster, whatever the user's configuration says.
func runProgram(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	file := cluster.GetFile()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + file.AccessKey, "AWS_SECRET_ACCESS_KEY=" + file.SecretKey, "AWS_DEFAULT_REGION=" + region,
		"AWS_ENDPOINT_URL=" + gateway.S3Endpoint, "RCLONE_S3_ENDPOINT=" + gateway.S3Endpoint, "RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true"}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s %v: %s%s", program, arguments, output, &stderr)
	return strings.TrimSpace(string(output))
}

// createFiles returns a directory and the contents of its files, by relative path.
func createFiles(t *testing.T) (directory string, files map[string][]byte) {
	directory, files = t.TempDir(), map[string][]byte{"clip.mp4": createData(17 << 20), "empty": {}, "a b+é%20/c&d=.txt": createData(300_000)}
	for index := range 30 {
		files[fmt.Sprintf("thumbnails/%d.jpg", index)] = createData(1000 + index)
	}
	for name, data := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
	return directory, files
}

func TestAWSCLIDuringFaults(t *testing.T) {
	if os.Getenv("CI") != "" {
		_, err := exec.LookPath("aws")
		require.NoError(t, err, "CI must install the AWS CLI")
	}
	program := findProgram(t, "aws")
	runAWS := func(arguments ...string) string {
		return runProgram(t, program, append([]string{"--endpoint-url", gateway.S3Endpoint, "s3"}, arguments...)...)
	}
	runAWS("mb", "s3://aws-cli")
	t.Run("transfers", func(t *testing.T) {
		startFaults(t, "aws-cli")
		input, files := createFiles(t)
		output := t.TempDir()
		runAWS("sync", input, "s3://aws-cli/original")
		runAWS("mv", "--recursive", "s3://aws-cli/original", "s3://aws-cli/renamed")
		runAWS("sync", "s3://aws-cli/renamed", output)
		for name, expected := range files {
			actual, err := os.ReadFile(filepath.Join(output, name))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), name)
		}
		_, body := sendRequest(t, http.MethodGet, runAWS("presign", "s3://aws-cli/renamed/thumbnails/0.jpg"), "")
		require.Equal(t, string(files["thumbnails/0.jpg"]), body)
	})
	runAWS("rb", "--force", "s3://aws-cli")
	require.NotContains(t, runAWS("ls"), "aws-cli")
}

func TestRcloneDuringFaults(t *testing.T) {
	program, bucket := findProgram(t, "rclone"), createBucket(t)
	startFaults(t, bucket)
	directory, _ := createFiles(t)
	for range 2 {
		runProgram(t, program, "sync", "--s3-upload-cutoff", "8M", "--retries", "1", directory, ":s3:"+bucket)
		runProgram(t, program, "check", directory, ":s3:"+bucket)
		runProgram(t, program, "check", "--download", directory, ":s3:"+bucket)
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "thumbnails")))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "empty"), []byte("changed"), 0o600))
	}
}

func TestBoto3DuringFaults(t *testing.T) {
	program := findProgram(t, "python3")
	if exec.Command(program, "-c", "import boto3").Run() != nil {
		skipOutsideCI(t, "python3 has no boto3")
	}
	bucket := createBucket(t)
	startFaults(t, bucket)
	require.Equal(t, "passed", runProgram(t, program, "testdata/boto3_client.py", gateway.S3Endpoint, bucket))
}
