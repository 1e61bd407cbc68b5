package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// endpoint is how the load generator reaches a peer. All peers listen on loopback only.
type endpoint struct {
	urls                 []string
	accessKey, secretKey string
}

const seaweedMasterURL = "http://127.0.0.1:19333"

var seaweedVolumeURLs = []string{"http://127.0.0.1:18081", "http://127.0.0.1:18082", "http://127.0.0.1:18083"}

func generateHex(byteCount int) string {
	random := make([]byte, byteCount)
	rand.Read(random)
	return hex.EncodeToString(random)
}

func newEndpoint(urls ...string) endpoint {
	return endpoint{urls: urls, accessKey: "GK" + generateHex(12), secretKey: generateHex(32)} // The form that Garage requires.
}

// startSeaweedFS starts a master, three volume servers that replicate each write, and a filer with the S3 API.
func startSeaweedFS(ctx context.Context, group *processGroup) (endpoint, error) {
	result := newEndpoint("http://127.0.0.1:18333")
	start := func(environment []string, role, directoryFlag string, arguments ...string) error {
		directory, err := group.makeDirectory(fmt.Sprintf("%s-%d", role, len(group.processes)))
		if err != nil {
			return err
		}
		return group.startServer(environment, "weed", append([]string{role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", directoryFlag + "=" + directory}, arguments...)...)
	}
	tuned := []string{"GOGC=1000"}
	if err := start(tuned, "master", "-mdir", "-port=19333", "-peers=none", "-defaultReplication=002", "-volumeSizeLimitMB=4096", "-telemetry=false"); err != nil {
		return result, err
	}
	for index := range 3 {
		if err := start(append(tuned, "GOMAXPROCS=2"), "volume", "-dir", fmt.Sprintf("-port=%d", 18081+index), "-max=100", "-master=127.0.0.1:19333", "-dataCenter=dc1", "-rack=r1"); err != nil {
			return result, err
		}
	}
	identities := fmt.Sprintf(`{"identities":[{"name":"bench","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`,
		result.accessKey, result.secretKey)
	if err := os.WriteFile(filepath.Join(group.directory, "s3.json"), []byte(identities), 0o600); err != nil {
		return result, err
	}
	if err := start(tuned, "filer", "-defaultStoreDir", "-port=18888", "-master=127.0.0.1:19333", "-defaultReplicaPlacement=002", "-localSocket=filer.sock",
		"-s3", "-s3.port=18333", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.config=s3.json", "-s3.localSocket=s3.sock"); err != nil {
		return result, err
	}
	if err := waitForURL(ctx, seaweedMasterURL+"/dir/assign", http.StatusMultipleChoices); err != nil {
		return result, err
	}
	return result, waitForURL(ctx, result.urls[0], http.StatusInternalServerError)
}

// startMinIO starts one process with four drives.
func startMinIO(ctx context.Context, group *processGroup) (endpoint, error) {
	result := newEndpoint("http://127.0.0.1:19001")
	err := group.startServer([]string{"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_CI_CD=on",
		"MINIO_ROOT_USER=" + result.accessKey, "MINIO_ROOT_PASSWORD=" + result.secretKey},
		"minio", "server", "--config-dir", group.directory, "--address", "127.0.0.1:19001", filepath.Join(group.directory, "drive{1...4}"))
	if err != nil {
		return result, err
	}
	return result, waitForURL(ctx, result.urls[0]+"/minio/health/cluster", http.StatusMultipleChoices)
}

const garageConfig = `metadata_dir = "%[1]s/meta"
data_dir = "%[1]s/data"
metadata_fsync = true
data_fsync = true
replication_factor = 3
compression_level = "none"
rpc_bind_addr = "127.0.0.1:%[2]d"
rpc_public_addr = "127.0.0.1:%[2]d"
rpc_secret = "%[4]s"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "127.0.0.1:%[3]d"
`

// startGarage starts three nodes with fsync on.
func startGarage(ctx context.Context, group *processGroup) (endpoint, error) {
	result, rpcSecret := newEndpoint(), generateHex(32)
	var configPaths []string
	for index := range 3 {
		directory, err := group.makeDirectory(fmt.Sprintf("node-%d", index))
		if err != nil {
			return result, err
		}
		configPaths = append(configPaths, filepath.Join(directory, "garage.toml"))
		if err := os.WriteFile(configPaths[index], fmt.Appendf(nil, garageConfig, directory, 13901+index, 13911+index, rpcSecret), 0o600); err != nil {
			return result, err
		}
		if err := group.startServer([]string{"RUST_LOG=warn"}, "garage", "-c", configPaths[index], "server"); err != nil {
			return result, err
		}
		result.urls = append(result.urls, fmt.Sprintf("http://127.0.0.1:%d", 13911+index))
	}
	var commands [][]string
	for index, configPath := range configPaths {
		var identity string
		if err := retryUntilReady(ctx, func() (err error) {
			identity, err = group.runCommand(ctx, "garage", "-c", configPath, "node", "id", "-q")
			return err
		}); err != nil {
			return result, err
		}
		if index > 0 {
			commands = append(commands, []string{"node", "connect", identity})
		}
		nodeID, _, _ := strings.Cut(identity, "@")
		commands = append(commands, []string{"layout", "assign", "-z", fmt.Sprint("zone-", index), "-c", "100G", nodeID})
	}
	commands = append(commands, []string{"layout", "apply", "--version", "1"},
		[]string{"key", "import", "--yes", result.accessKey, result.secretKey}, []string{"key", "allow", "--create-bucket", result.accessKey})
	for _, command := range commands {
		if err := retryUntilReady(ctx, func() error {
			_, err := group.runCommand(ctx, "garage", append([]string{"-c", configPaths[0]}, command...)...)
			return err
		}); err != nil {
			return result, err
		}
	}
	return result, nil
}
